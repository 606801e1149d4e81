//! Authentication and roles. A handler states the role that it needs by its extractor: [`Caller`]
//! for any, [`Dispatcher`] or [`Admin`]. Site limits, and the token again, are checked at apply.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use jiff::Timestamp;
use quayvox_api::types::ErrorCode;
use quayvox_control::{AccessRole, Account, Command, Credential, Request, State, Token};
use quayvox_routing::{Operation, Revision, SiteId};

use super::extract::Authenticated;
use super::session::{get_session_id, verify_session_token};
use super::{HttpError, HttpResult};
use crate::Server;
use crate::state::NodeState;

pub struct Caller {
    pub server: Arc<Server>,
    /// The name in the audit log: an account's, or `token:NAME`.
    pub actor: String,
    /// The caller's name, role, sites and expiry.
    pub permissions: Arc<Token>,
    credential: Credential,
    bearer_token: String,
}

pub fn get_bearer_token(parts: &Parts) -> HttpResult<&str> {
    let header = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    match header.and_then(|header| header.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => {
            let message = "the header `Authorization: Bearer TOKEN` is missing; ctl takes --token";
            Err(HttpError::new(ErrorCode::Unauthenticated, message))
        }
    }
}

/// Returns the actor's name, permissions and credential for an API token or a session token.
pub fn authenticate_token(
    server: &Server,
    state: &State,
    text: &str,
) -> HttpResult<(String, Arc<Token>, Credential)> {
    let now = Timestamp::now();
    if let Some(token) = state.find_token(text, now.as_millisecond()) {
        return Ok((
            format!("token:{}", token.name),
            token.clone(),
            Credential::Token(Token::clone(token).into()),
        ));
    }
    let session = verify_session_token(&server.secret, state, text, now).ok_or_else(|| {
        let message = "the token is unknown, expired or revoked; sign in, or ask for a new token";
        HttpError::new(ErrorCode::Unauthenticated, message)
    })?;
    let account = state.find_account(&session.name).expect("a valid session has an account");
    Ok((
        session.name.clone(),
        Arc::new(session),
        Credential::Account(Account::clone(account).into()),
    ))
}

impl FromRequestParts<Arc<Server>> for Caller {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> HttpResult<Self> {
        let bearer_token = get_bearer_token(parts)?.to_owned();
        // A recovering node's disk may hold revoked tokens, and a follower may lack a new one.
        let state = server.control.get_state();
        let (actor, permissions, credential) =
            match authenticate_token(server, &state, &bearer_token) {
                Ok(authenticated) if !state.status.may_be_rolled_back() => authenticated,
                _ => authenticate_token(
                    server,
                    &*server.control.read_state_anonymously().await?,
                    &bearer_token,
                )?,
            };
        parts.extensions.insert(Authenticated);
        Ok(Self { server: server.clone(), actor, permissions, credential, bearer_token })
    }
}

impl Caller {
    /// Returns this node's state, which may be old.
    pub fn get_state(&self) -> Arc<NodeState> {
        self.server.control.get_state()
    }

    /// A linearizable read. It fails if the caller's token was revoked before it.
    pub async fn read_state(&self) -> HttpResult<Arc<NodeState>> {
        let state = self.server.control.read_state().await?;
        self.check_token(&state)?;
        Ok(state)
    }

    pub async fn read_state_allowing_stale(&self, is_allowed: bool) -> HttpResult<Arc<NodeState>> {
        if is_allowed { Ok(self.get_state()) } else { self.read_state().await }
    }

    /// Returns `None` for an API token.
    pub fn get_session_id(&self) -> Option<String> {
        matches!(self.credential, Credential::Account(_))
            .then(|| get_session_id(&self.bearer_token))
    }

    pub fn check_token(&self, state: &State) -> HttpResult<()> {
        authenticate_token(&self.server, state, &self.bearer_token).map(drop)
    }

    /// `Ok` means acknowledged, and included in `get_state`.
    pub async fn submit_command(
        &self,
        key: &str,
        command: impl Into<Command>,
    ) -> HttpResult<Revision> {
        let (actor, sites) = (self.actor.clone(), self.permissions.sites.clone());
        let credential = Some(self.credential.clone());
        let session_id = self.get_session_id();
        let request =
            Request { actor, sites, credential, session_id, ..Request::new(key, command) };
        self.server.control.submit_request(request).await
    }

    /// Returns unpredictable bytes that are the same for each attempt with this caller's `key`.
    pub fn derive_bytes<const N: usize>(&self, purpose: &str, key: &str) -> [u8; N] {
        self.server.secret.derive_bytes(purpose, &[self.actor.as_bytes(), key.as_bytes()])
    }

    pub fn require_role(&self, required: AccessRole) -> HttpResult<()> {
        let role = self.permissions.role();
        if role < required {
            let roles = format!("the {required:?} role, but has the {role:?} role").to_lowercase();
            let message = format!("{:?} needs {roles}; ask an admin", self.actor);
            return Err(HttpError::new(ErrorCode::Forbidden, message));
        }
        Ok(())
    }

    /// Only an admin may change sites and nodes.
    pub fn authorize_operations(&self, operations: &[Operation]) -> HttpResult<()> {
        use Operation::{AddNode, AddSite, RemoveNode, RemoveSite, UpdateNode};
        let changes_topology = operations.iter().any(|operation| {
            matches!(
                operation,
                AddSite(_) | RemoveSite(_) | AddNode(_) | UpdateNode(_) | RemoveNode(_)
            )
        });
        self.require_role(if changes_topology { AccessRole::Admin } else { AccessRole::Dispatcher })
    }

    pub fn may_change_site(&self, site: SiteId) -> bool {
        self.permissions.sites.is_empty() || self.permissions.sites.contains(&site.0)
    }
}

/// A caller whose role is at least `ROLE`.
pub struct WithRole<const ROLE: i32>(Caller);

pub type Dispatcher = WithRole<{ AccessRole::Dispatcher as i32 }>;
pub type Admin = WithRole<{ AccessRole::Admin as i32 }>;

impl<const ROLE: i32> FromRequestParts<Arc<Server>> for WithRole<ROLE> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> HttpResult<Self> {
        let caller = Caller::from_request_parts(parts, server).await?;
        caller.require_role(AccessRole::try_from(ROLE).expect("ROLE is an AccessRole"))?;
        Ok(Self(caller))
    }
}

impl<const ROLE: i32> std::ops::Deref for WithRole<ROLE> {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.0
    }
}
