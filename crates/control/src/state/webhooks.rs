//! The receivers of webhooks. What each has received is not replicated, because delivery must go on
//! with no majority. See `journal/webhooks.md`.

use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use prost::Message;

use super::validation::reject_as_invalid;
use crate::{Rejection, RejectionKind, Request};

const MAX_WEBHOOK_COUNT: usize = 16;

#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub struct Webhook {
    #[prost(string, tag = 1)]
    pub id: String,
    /// It may hold a credential.
    #[prost(string, tag = 2)]
    pub url: String,
    /// The scheme, host and port of `url`, for logs.
    #[prost(string, tag = 3)]
    pub origin: String,
    /// The key of the signatures.
    #[prost(bytes = "bytes", tag = 4)]
    pub secret: Bytes,
    /// From the request. The receiver gets no earlier event.
    #[prost(int64, tag = 5)]
    pub added_at_ms: i64,
}

impl std::fmt::Display for Webhook {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "webhook {} to {}", self.id, self.origin)
    }
}

impl std::fmt::Debug for Webhook {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        std::fmt::Display::fmt(self, formatter)
    }
}

/// By id.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Webhooks(pub(super) OrdMap<String, Arc<Webhook>>);

impl FromIterator<Webhook> for Webhooks {
    fn from_iter<I: IntoIterator<Item = Webhook>>(webhooks: I) -> Self {
        Self(webhooks.into_iter().map(|webhook| (webhook.id.clone(), Arc::new(webhook))).collect())
    }
}

impl Webhooks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `reference` is an id or a URL.
    pub fn find_webhook(&self, reference: &str) -> Option<&Arc<Webhook>> {
        self.0.get(reference).or_else(|| self.0.values().find(|webhook| webhook.url == reference))
    }

    pub fn iter_webhooks(&self) -> impl Iterator<Item = &Arc<Webhook>> {
        self.0.values()
    }

    /// Returns a summary for the administration log.
    pub(super) fn add_webhook(
        &mut self,
        request: &Request,
        webhook: &Webhook,
    ) -> Result<String, Rejection> {
        if let Some(other) = self.find_webhook(&webhook.url).or(self.find_webhook(&webhook.id)) {
            return Err(RejectionKind::Conflict.with_message(format!("{other} has this URL")));
        }
        if self.0.len() >= MAX_WEBHOOK_COUNT {
            return Err(reject_as_invalid(format!(
                "at most {MAX_WEBHOOK_COUNT} webhooks can exist"
            )));
        }
        let stored = Webhook { added_at_ms: request.time_ms, ..webhook.clone() };
        self.0.insert(webhook.id.clone(), Arc::new(stored));
        Ok(format!("add {webhook}"))
    }

    /// Returns a summary for the administration log.
    pub(super) fn remove_webhook(&mut self, reference: &str) -> Result<String, Rejection> {
        let webhook = self
            .find_webhook(reference)
            .cloned()
            .ok_or_else(|| RejectionKind::NotFound.with_message("no webhook has this id or URL"))?;
        self.0.remove(&webhook.id);
        Ok(format!("remove {webhook}"))
    }
}
