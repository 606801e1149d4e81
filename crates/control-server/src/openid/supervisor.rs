//! Records each session from the provider, and asks the provider whether it may continue. Only the
//! provider's refusal ends one: a failed check changes nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quayvox_api::generate_key;
use quayvox_control::{Command, ProviderSession, Request};

use super::ProviderError;
use super::findings::{Findings, ProviderSessions};
use super::groups::map_groups;
use super::session::{decrypt_grant, encrypt_grant, format_identity};
use crate::Server;
use crate::http::{HttpResult, check_session};
use crate::state::NodeState;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The time in which a previous leader passes on a refresh token that it has just received.
const HANDOVER_DELAY: Duration = Duration::from_secs(5);
const ACTOR: &str = "identity provider";

/// Includes the sessions whose tokens this node never sees.
pub async fn supervise_recorded_sessions(server: Arc<Server>) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let state = server.control.get_state();
        for (id, session) in &state.sessions.records {
            if let Some(record) = state.find_provider_session(id)
                && check_session(&state, session, server.control.get_time()).is_ok()
            {
                supervise_session(&server, &record);
            }
        }
    }
}

/// Starts the supervision of `record`, unless it is running.
pub fn supervise_session(server: &Arc<Server>, record: &ProviderSession) {
    let sessions = server.control.get_state().provider_sessions.clone();
    let id = &record.session.id;
    let mut findings = sessions.lock_findings();
    if !findings.contains_key(id) {
        findings.insert(id.clone(), Findings::default());
        let (server, sessions, now) = (server.clone(), sessions.clone(), Instant::now());
        let supervisor = Supervisor {
            server,
            sessions,
            record: record.clone(),
            next_check: now,
            next_probe: now,
            leader_since: None,
        };
        tokio::spawn(supervisor.run_until_end());
    }
}

struct Supervisor {
    server: Arc<Server>,
    sessions: ProviderSessions,
    /// The newest that this node knows.
    record: ProviderSession,
    next_check: Instant,
    next_probe: Instant,
    leader_since: Option<Instant>,
}

impl Supervisor {
    async fn run_until_end(mut self) {
        loop {
            let state = self.server.control.get_state();
            if check_session(&state, &self.record.session, self.server.control.get_time()).is_err()
            {
                self.sessions.lock_findings().remove(&self.record.session.id);
                return;
            }
            if self.run_step(state).await {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Returns whether to wait before the next step.
    async fn run_step(&mut self, state: Arc<NodeState>) -> bool {
        if self.edit_findings(|findings| findings.denial.is_some()) {
            if state.accepts_requests {
                let session = self.record.session.clone().into_revoked();
                let _ = self.submit_command(Command::PutSession(session)).await;
            }
            return true;
        }
        let stored = state.find_provider_session(&self.record.session.id);
        let stored = stored.filter(|stored| {
            stored.session.grant_generation >= self.record.session.grant_generation
        });
        let is_recorded = stored.is_some();
        if let Some(stored) = stored {
            self.record = stored;
            self.edit_findings(|findings| findings.unrecorded_account = None);
        } else if state.accepts_requests
            && let Err(error) =
                self.submit_command(Command::PutProviderSession(self.record.clone().into())).await
            && error.0.committed
        {
            self.deny_session(error.0.message);
            return false;
        }
        let is_leader = state.accepts_requests && state.status.is_leader();
        self.leader_since = is_leader.then(|| self.leader_since.unwrap_or_else(Instant::now));
        let is_due = Instant::now() >= self.next_check && state.has_current_credentials();
        !(is_due && self.check_with_provider(state, is_recorded).await)
    }

    /// Lets a node that cannot check report an outage too, because a console may follow any node.
    async fn probe_provider(&mut self) {
        let Some(provider) = &self.server.openid else { return };
        if Instant::now() >= self.next_probe {
            self.next_probe =
                Instant::now() + Duration::from_secs(provider.config.check_interval_s);
            let failure = provider.probe_endpoints().await.err().map(|error| error.to_string());
            self.edit_findings(|findings| findings.failure = failure);
        }
    }

    /// Returns whether the provider was asked.
    async fn check_with_provider(&mut self, state: Arc<NodeState>, is_recorded: bool) -> bool {
        let server = self.server.clone();
        let secret = &server.authorities.get_local().secret;
        let grant = decrypt_grant(secret, &self.record.session);
        let (Some(provider), Some(mut grant)) = (&server.openid, grant) else {
            if self.leader_since.is_some() {
                self.deny_session(
                    "the leader has no [control.openid], or the CA was rotated".into(),
                );
            }
            return false;
        };
        if self.record.account.provider_identity != Some(format_identity(provider, &grant)) {
            if self.leader_since.is_some() {
                self.deny_session("control.openid.issuer has changed".into());
            }
            return false;
        }
        let interval = Duration::from_secs(provider.config.check_interval_s);
        // A provider may revoke a grant whose token is used twice, so only one node may use it.
        if grant.is_rotating {
            let delay = HANDOVER_DELAY.min(interval);
            let is_owner =
                is_recorded && self.leader_since.is_some_and(|start| start.elapsed() >= delay);
            if self.leader_since.is_none() {
                drop(state);
                self.probe_provider().await;
                return false;
            }
            if !is_owner || !self.confirm_newest_grant().await {
                return false;
            }
        }
        // Nodes rarely check together, in case the provider starts to rotate this token.
        self.next_check = Instant::now() + interval.mul_f64(rand::random_range(0.5..1.0));
        let (previous_grant, mut account) = (grant.clone(), self.record.account.clone());
        let topology = state.snapshot.topology.clone();
        drop(state);
        let result = provider.refresh_grant(&mut grant).await.and_then(|groups| {
            let Some(groups) = groups else { return Ok(()) };
            let rights = map_groups(&provider.config.groups, &groups, &topology)
                .ok_or_else(|| ProviderError::Denied("no group has a role any more".into()))?;
            (account.role, account.sites) = (rights.role.into(), rights.sites);
            Ok(())
        });
        if grant != previous_grant || account != self.record.account {
            self.record.session.encrypted_grant = encrypt_grant(secret, &grant);
            self.record.session.grant_generation += 1;
            self.record.account = account.clone();
            self.edit_findings(|findings| findings.unrecorded_account = Some(account));
        }
        match result {
            Ok(()) => self.edit_findings(|findings| findings.failure = None),
            Err(ProviderError::Denied(cause)) => self.deny_session(cause),
            Err(ProviderError::Failed(cause)) => {
                if self.edit_findings(|findings| findings.failure.replace(cause.clone()).is_none())
                {
                    let account = &self.record.account.name;
                    tracing::warn!(account, cause, "cannot check a session; it continues");
                }
            }
        }
        true
    }

    /// Returns whether a majority confirms that this node leads, and has the newest refresh token.
    async fn confirm_newest_grant(&self) -> bool {
        self.server.control.read_state().await.is_ok_and(|state| {
            let stored = state.sessions.records.get(&self.record.session.id);
            state.status.is_leader() && stored.is_some_and(|stored| **stored == self.record.session)
        })
    }

    fn deny_session(&self, cause: String) {
        tracing::info!(account = self.record.account.name, cause, "ending an OpenID session");
        self.edit_findings(|findings| {
            *findings = Findings { denial: Some(cause), ..Findings::default() }
        });
    }

    fn edit_findings<T>(&self, edit: impl FnOnce(&mut Findings) -> T) -> T {
        edit(self.sessions.lock_findings().entry(self.record.session.id.clone()).or_default())
    }

    async fn submit_command(&self, command: Command) -> HttpResult<()> {
        let request = Request { actor: ACTOR.into(), ..Request::new(generate_key(), command) };
        self.server.control.submit_request(request).await.map(drop)
    }
}
