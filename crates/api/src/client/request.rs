//! One HTTP request that can be sent to several nodes.

use bytes::Bytes;
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestKind {
    /// Any running node can answer.
    StaleRead,
    Read,
    Write,
    /// Any running node can accept it, and its outcome can be unknown.
    MinorityWrite,
}

/// For endpoints that have no method on [`crate::Client`].
#[derive(Clone)]
pub struct Request {
    pub(super) kind: RequestKind,
    pub(super) path: String,
    /// The content type and the body of a POST.
    pub(super) body: Option<(&'static str, Bytes)>,
}

impl Request {
    pub fn get(path: &str) -> Self {
        Self { kind: RequestKind::Read, path: path.into(), body: None }
    }

    /// `body` may be sent more than once, so it must be idempotent or hold an idempotency key.
    pub fn post_json(path: &str, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("API types serialize to JSON");
        Self::post_bytes(path, "application/json", body.into())
    }

    pub fn post_bytes(path: &str, content_type: &'static str, body: Bytes) -> Self {
        Self { kind: RequestKind::Write, path: path.into(), body: Some((content_type, body)) }
    }

    /// `query` must be a struct of scalars or a list of pairs.
    pub fn with_query(mut self, query: &impl Serialize) -> Self {
        self.path.push('?');
        self.path += &serde_urlencoded::to_string(query).expect("query holds only scalars");
        self
    }

    /// Declares that a POST changes nothing, so that its outcome is never unknown.
    pub fn mark_read_only(self) -> Self {
        Self { kind: RequestKind::Read, ..self }
    }

    /// Like `allow_stale`, for a POST that changes something.
    pub fn allow_minority(self) -> Self {
        Self { kind: RequestKind::MinorityWrite, ..self }
    }

    /// Lets the client ask a node that has no majority, if `is_allowed`.
    pub fn allow_stale(self, is_allowed: bool) -> Self {
        Self { kind: if is_allowed { RequestKind::StaleRead } else { self.kind }, ..self }
    }
}
