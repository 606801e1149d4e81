//! Authentication and roles. A handler states the role that it needs by its extractor: [`Caller`]
//! for any, [`Dispatcher`] or [`Admin`]. Site limits, and the token again, are checked at apply.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use quayvox_api::types::ErrorCode;
use quayvox_control::{
    AccessRole, Account, Command, Credential, Request, SignInSession, SiteLimit, State, Status,
    TOKEN_ACTOR_PREFIX, Token,
};
use quayvox_routing::{Operation, Revision, Role, SiteId, Snapshot};

use super::extract::Authenticated;
use super::session::{VerifySessionError, get_session_id, verify_session_token};
use super::{HttpError, HttpResult, Peer};
use crate::analysis::audit_format::RUN_KEY_PREFIX;
use crate::secrets::{ClusterSecret, RequestSecret};
use crate::state::NodeState;
use crate::{Server, openid};

const RECORD_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Caller {
    pub server: Arc<Server>,
    /// The name in the audit log: an account's, or `token:NAME`.
    pub actor: String,
    /// The caller's name, role, sites and expiry.
    pub permissions: Arc<Token>,
    /// `None` for an API token.
    pub session: Option<SignInSession>,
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

/// Accepts an API token or a session token.
pub fn authenticate_token(
    server: &Arc<Server>,
    state: &NodeState,
    text: &str,
) -> HttpResult<Caller> {
    let provider_sessions = &state.provider_sessions;
    let (is_preview, state) = (state.revocation_preview.is_some(), state.get_credential_state());
    let (server, now, bearer_token) = (server.clone(), server.control.get_time(), text.into());
    if let Some(token) = state.find_token(text, now.as_millisecond()) {
        let (actor, permissions) = (format!("{TOKEN_ACTOR_PREFIX}{}", token.name), token.clone());
        let credential = Credential::Token(Token::clone(token).into());
        return Ok(Caller { server, actor, permissions, session: None, credential, bearer_token });
    }
    let secret = &server.authorities.get_local().secret;
    let verify_token = || {
        let (session, account) = if text.starts_with(openid::TOKEN_PREFIX) {
            let record = openid::verify_token(secret, state, text, now)?;
            let account = provider_sessions.resolve_account(state, &record)?;
            openid::supervise_session(&server, &record);
            (record.session, account)
        } else {
            let session = verify_session_token(secret, state, text, now)?;
            let account = state.find_account(&session.account).expect("a valid session has one");
            (session, Account::clone(account))
        };
        match is_preview && state.lists_session_end(&session.id) {
            true => Err(VerifySessionError::Ended),
            false => Ok((session, account)),
        }
    };
    let (session, account) =
        verify_token().map_err(|error| HttpError::new(ErrorCode::Unauthenticated, error))?;
    let Account { name, role, sites, .. } = account.clone();
    let (actor, expires_at_ms) = (name.clone(), Some(session.expires_at_ms));
    let rights = Token { can_play_recordings: account.can_play_recordings, ..Token::default() };
    let permissions = Arc::new(Token { name, role, sites, expires_at_ms, ..rights });
    let credential = Credential::Account(account.into());
    Ok(Caller { server, actor, permissions, session: Some(session), credential, bearer_token })
}

impl NodeState {
    /// Returns the state with each revocation that this node or its relays know.
    pub fn get_credential_state(&self) -> &State {
        self.revocation_preview.as_ref().unwrap_or(&self.replicated)
    }

    /// Returns whether the node may authenticate with no majority. Each revocation takes a version, so
    /// a disk that may be old knows every revocation that its relays know, unless one is ahead of it.
    pub fn has_current_credentials(&self) -> bool {
        !self.status.may_be_rolled_back()
            || self
                .evidence
                .find_newest_revision()
                .is_some_and(|newest| newest <= self.snapshot.revision)
            || self.is_confirmed_by_majority()
    }

    /// After a reboot of every node, no relay is current while a voter or a relay is missing. A
    /// majority of voters and a relay that kept its disk must then answer, or else two such relays, so
    /// that one old host revives no token. None that answers may be ahead.
    fn is_confirmed_by_majority(&self) -> bool {
        let Status { peers, voters, .. } = &self.status;
        let peers = peers.iter().filter(|peer| voters.contains(&peer.node));
        let revisions = peers.filter_map(|peer| peer.revision);
        let mut revisions =
            Vec::from_iter(revisions.filter(|revision| *revision != Revision::default()));
        let has_majority = 2 * (revisions.len() + 1) > voters.len();
        let relays = self.snapshot.topology.iter_nodes(Role::Relay);
        let reports =
            Vec::from_iter(relays.filter_map(|relay| self.soft.get_relay_report(relay.id)));
        revisions.extend(reports.iter().filter_map(|report| report.revision).map(Revision::from));
        let kept_count =
            reports.iter().filter(|report| report.administration_time_ms.is_some()).count();
        (has_majority && kept_count > 0 || kept_count > 1)
            && revisions.iter().max() <= Some(&self.get_credential_state().snapshot.revision)
    }
}

/// Lists `session` in the replicated state, and returns whether that was decided.
pub async fn record_session(server: Arc<Server>, session: SignInSession) -> bool {
    let key = format!("session {} {}", session.id, server.control.get_state().snapshot.revision);
    let (actor, command) = (session.account.clone(), Command::PutSession(session));
    let result =
        server.control.submit_request(Request { actor, ..Request::new(key, command) }).await;
    result.err().is_none_or(|error| error.0.committed)
}

/// Waits briefly for the record of the session `id`, whose changes need its account in the state.
pub async fn wait_for_provider_session(server: &Server, id: &str) {
    let record = (server.control)
        .wait_until(|state| !state.accepts_requests || state.find_provider_session(id).is_some());
    let _ = tokio::time::timeout(RECORD_TIMEOUT, record).await;
}

impl FromRequestParts<Arc<Server>> for Caller {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> HttpResult<Self> {
        let bearer_token = get_bearer_token(parts)?.to_owned();
        // A recovering node's disk may hold revoked tokens, and a follower may lack a new one.
        let state = server.control.get_state();
        let mut caller = match authenticate_token(server, &state, &bearer_token) {
            Ok(caller) if state.has_current_credentials() => caller,
            // No newer state overrules the provider, and a majority may be missing.
            Err(error) if state.provider_sessions.is_denied(&get_session_id(&bearer_token)) => {
                return Err(error);
            }
            _ => authenticate_token(
                server,
                &*server.control.read_state_anonymously().await?,
                &bearer_token,
            )?,
        };
        if let Some(session) = caller.session.as_ref().filter(|session| session.is_from_provider())
        {
            if state.find_provider_session(&session.id).is_none() {
                wait_for_provider_session(server, &session.id).await;
                caller = authenticate_token(server, &server.control.get_state(), &bearer_token)?;
            }
        } else if let (Some(session), Some(peer)) =
            (&mut caller.session, parts.extensions.get::<Peer>())
        {
            session.address = peer.address.to_string();
            if state.accepts_requests && !state.sessions.records.contains_key(&session.id) {
                tokio::spawn(record_session(server.clone(), session.clone()));
            }
        }
        parts.extensions.insert(Authenticated);
        Ok(caller)
    }
}

impl Caller {
    /// Returns this node's state, which may be old.
    pub fn get_state(&self) -> Arc<NodeState> {
        self.server.control.get_state()
    }

    /// A linearizable read. It fails if the caller's rights were revoked or changed before it.
    pub async fn read_state(&self) -> HttpResult<Arc<NodeState>> {
        let state = self.server.control.read_state().await?;
        self.check_token(&state)?;
        if !state.principals.is_current(&self.credential) {
            let message = format!("the rights of {:?} have just changed; try again", self.actor);
            return Err(HttpError::new(ErrorCode::Forbidden, message));
        }
        Ok(state)
    }

    pub async fn read_state_allowing_stale(&self, is_allowed: bool) -> HttpResult<Arc<NodeState>> {
        if is_allowed { Ok(self.get_state()) } else { self.read_state().await }
    }

    pub fn check_token(&self, state: &NodeState) -> HttpResult<()> {
        authenticate_token(&self.server, state, &self.bearer_token).map(drop)
    }

    /// `Ok` means acknowledged, and included in `get_state`.
    pub async fn submit_command(
        &self,
        key: &str,
        command: impl Into<Command>,
    ) -> HttpResult<Revision> {
        self.submit_request(Request::new(key, command)).await
    }

    /// Submits `request` with this caller's identity and site limit.
    pub async fn submit_request(&self, request: Request) -> HttpResult<Revision> {
        if request.key.starts_with(RUN_KEY_PREFIX) {
            let message =
                format!("key must not start with {RUN_KEY_PREFIX:?}, got {:?}", request.key);
            return Err(HttpError::invalid(message));
        }
        let (actor, sites) = (self.actor.clone(), self.permissions.sites.clone());
        let credential = Some(self.credential.clone());
        let session_id = self.session.as_ref().map(|session| session.id.clone());
        let session_start =
            self.session.as_ref().map(|session| session.start_revision.unwrap_or_default());
        let request = Request { actor, sites, credential, session_id, session_start, ..request };
        self.server.control.submit_request(request).await
    }

    /// Submits a command that depends on the cluster's secret, and returns the value that came with
    /// it. A rotation of the CA changes that secret, so a retry takes the one of its first attempt.
    pub async fn submit_derived_command<T>(
        &self,
        key: &str,
        build_command: impl Fn(RequestSecret) -> HttpResult<(Command, T)>,
    ) -> HttpResult<(Revision, T)> {
        let build_attempt = |secret: &ClusterSecret| {
            build_command(RequestSecret { secret, actor: &self.actor, key })
        };
        let has_conflict = |command: &Command| {
            let request =
                Request { actor: self.actor.clone(), ..Request::new(key, command.clone()) };
            self.get_state().has_key_conflict(&request)
        };
        let (command, value) = build_attempt(&self.server.authorities.get_local().secret)?;
        let result = self.submit_command(key, command.clone()).await;
        if result.is_err() && has_conflict(&command) {
            for secret in self.server.authorities.collect_secrets() {
                let (command, value) = build_attempt(&secret)?;
                if !has_conflict(&command) {
                    return Ok((self.submit_command(key, command).await?, value));
                }
            }
        }
        Ok((result?, value))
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

    pub fn authorize_operations(&self, operations: &[Operation]) -> HttpResult<()> {
        let needs_admin = operations.iter().any(Operation::needs_admin);
        self.require_role(if needs_admin { AccessRole::Admin } else { AccessRole::Dispatcher })
    }

    pub fn get_site_limit(&self) -> SiteLimit<'_> {
        SiteLimit { actor: &self.actor, sites: &self.permissions.sites }
    }

    /// For operations that the state machine does not check now: a schedule's, and a retry's, which
    /// gets the stored result.
    pub fn authorize_sites(&self, snapshot: &Snapshot, operations: &[Operation]) -> HttpResult<()> {
        let limit = self.get_site_limit();
        let result =
            operations.iter().try_for_each(|operation| limit.check_operation(snapshot, operation));
        result.map_err(|rejection| HttpError::new(ErrorCode::Forbidden, rejection))
    }

    /// Like [`Self::authorize_sites`], for any change to the user called `name`.
    pub fn authorize_user(&self, snapshot: &Snapshot, name: &str) -> HttpResult<()> {
        let update =
            quayvox_routing::operation::UpdateUser { user: name.into(), ..Default::default() };
        self.authorize_sites(snapshot, &[update.into()])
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
