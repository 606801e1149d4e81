//! This headset's requests to the control group. They are sent one at a time, so they apply in order.
//! A sign-in, sign-out or call is prepared before it is committed, so that a refusal is final.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::access::{
    HeadsetRequest, RequestAction, RequestKind, RequestOutcome, RequestPhase, RequestReply,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Revision, Version};

/// Long enough for an election.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// The least time for the commit of a request that was prepared late.
const MIN_COMMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval doubles from this value. A repeat also exposes a lost packet to the transport.
const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_millis(400);
/// The pause before a sign-out or hang-up that has only applied locally is requested again.
const RECONCILIATION_INTERVAL: Duration = Duration::from_secs(5);
/// The longest time for which a sign-out or an emergency delays a power-off.
const POWER_OFF_TIMEOUT: Duration = Duration::from_secs(1);
const NO_REPLY_REASON: &str = "no control node answered; existing routes keep carrying voice";

pub(crate) enum RequestResult {
    Accepted(Version),
    Rejected(String),
    /// No commit was requested, so it cannot apply.
    TimedOut(String),
    /// The request may have applied, or may still apply.
    Unconfirmed(String),
}

struct PendingRequest {
    nonce: u64,
    action: RequestAction,
    created_at: LocalTime,
    expires_at: LocalTime,
    phase: RequestPhase,
    prepared_version: Version,
    /// Fixed at the first attempt, unless a preparation's reply has a `sign_out_version`.
    device_version: Option<Version>,
    sign_out_version: Option<Version>,
    send_at: LocalTime,
    interval: Duration,
    last_reason: Option<String>,
}

#[derive(Default)]
pub(crate) struct RequestQueue {
    queue: VecDeque<PendingRequest>,
    reconcile_at: Option<LocalTime>,
    /// That of the latest call whose outcome is unknown.
    unconfirmed_call_nonce: Option<u64>,
    power_off_deadline: Option<LocalTime>,
}

impl RequestQueue {
    /// Replaces an unsent request of the same kind, which bounds the queue.
    pub fn push_request(&mut self, now: LocalTime, nonce: u64, action: RequestAction) {
        self.cancel_unsent(action.get_kind());
        let phase = match action.get_kind() {
            RequestKind::SignIn | RequestKind::SignOut | RequestKind::StartCall => {
                RequestPhase::Prepare
            }
            _ => RequestPhase::Single,
        };
        self.queue.push_back(PendingRequest {
            nonce,
            action,
            created_at: now,
            expires_at: now + REQUEST_TIMEOUT,
            phase,
            prepared_version: Version(0),
            device_version: None,
            sign_out_version: None,
            send_at: now,
            interval: MIN_REPEAT_INTERVAL,
            last_reason: None,
        });
    }

    pub fn cancel_unsent(&mut self, kind: RequestKind) {
        self.queue.retain(|pending| {
            pending.device_version.is_some() || pending.action.get_kind() != kind
        });
    }

    pub fn has_request(&self, kind: RequestKind) -> bool {
        self.queue.iter().any(|pending| pending.action.get_kind() == kind)
    }

    /// Returns whether a request that no user waits for may start.
    pub fn may_reconcile(&mut self, now: LocalTime) -> bool {
        self.reconcile_at.take_if(|time| *time <= now);
        self.queue.is_empty() && self.reconcile_at.is_none()
    }

    /// `device_version` is `None` while the headset has no view, and nothing is then sent.
    pub fn poll_request(
        &mut self,
        now: LocalTime,
        device_version: Option<Version>,
    ) -> Option<HeadsetRequest> {
        let pending = self.queue.front_mut()?;
        if pending.sign_out_version.take_if(|version| Some(*version) == device_version).is_some() {
            pending.device_version = device_version;
        } else if now < pending.send_at {
            return None;
        }
        pending.send_at = now + pending.interval;
        let device_version = *pending.device_version.get_or_insert(device_version?);
        pending.interval = (pending.interval * 2).min(MAX_REPEAT_INTERVAL);
        Some(HeadsetRequest {
            nonce: pending.nonce,
            age_ms: (now - pending.created_at).as_millis() as u32,
            device_version: device_version.0,
            phase: pending.phase.into(),
            prepared_version: pending.prepared_version.0,
            action: Some(pending.action.clone()),
        })
    }

    /// Returns the version that started a call, if `reply` accepts it after its timeout.
    pub fn take_late_call(&mut self, reply: &RequestReply) -> Option<Version> {
        let is_accepted = reply.outcome() == RequestOutcome::Accepted;
        self.unconfirmed_call_nonce.take_if(|nonce| is_accepted && *nonce == reply.nonce)?;
        Some(Revision::from(reply.revision).version)
    }

    pub fn start_power_off(&mut self, now: LocalTime) {
        self.power_off_deadline.get_or_insert(now + POWER_OFF_TIMEOUT);
    }

    pub fn is_power_off_complete(&self, now: LocalTime, has_unanswered_alert: bool) -> bool {
        !(has_unanswered_alert || self.has_request(RequestKind::SignOut))
            || self.power_off_deadline.is_none_or(|deadline| deadline <= now)
    }

    pub fn handle_reply(
        &mut self,
        now: LocalTime,
        reply: RequestReply,
    ) -> Option<(RequestAction, RequestResult)> {
        let pending = self.queue.front_mut().filter(|pending| pending.nonce == reply.nonce)?;
        let result = match reply.outcome() {
            // It says nothing about the commit that is under way.
            _ if reply.is_preparation && pending.phase != RequestPhase::Prepare => return None,
            RequestOutcome::Prepared => {
                (pending.phase, pending.sign_out_version) = (RequestPhase::Commit, None);
                pending.prepared_version = Revision::from(reply.revision).version;
                pending.expires_at = pending.expires_at.max(now + MIN_COMMIT_TIMEOUT);
                (pending.send_at, pending.interval) = (now, MIN_REPEAT_INTERVAL);
                return None;
            }
            RequestOutcome::Accepted => {
                RequestResult::Accepted(Revision::from(reply.revision).version)
            }
            RequestOutcome::Rejected => RequestResult::Rejected(reply.reason),
            RequestOutcome::Unavailable => {
                pending.last_reason = Some(reply.reason);
                pending.sign_out_version = (reply.sign_out_version.map(Version))
                    .filter(|version| Some(*version) != pending.device_version);
                return None;
            }
        };
        self.reconcile_at = Some(now + RECONCILIATION_INTERVAL);
        Some((self.queue.pop_front()?.action, result))
    }

    pub fn take_expired(&mut self, now: LocalTime) -> Option<(RequestAction, RequestResult)> {
        self.power_off_deadline.take_if(|deadline| *deadline <= now);
        let pending = self.queue.pop_front_if(|pending| pending.expires_at <= now)?;
        self.reconcile_at = Some(now + RECONCILIATION_INTERVAL);
        let reason = pending.last_reason.clone().unwrap_or_else(|| NO_REPLY_REASON.into());
        if pending.phase == RequestPhase::Prepare {
            return Some((pending.action, RequestResult::TimedOut(reason)));
        } else if pending.action.get_kind() == RequestKind::StartCall {
            self.unconfirmed_call_nonce = Some(pending.nonce);
        }
        Some((pending.action, RequestResult::Unconfirmed(reason)))
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let get_timeout = |pending: &PendingRequest| pending.send_at.min(pending.expires_at);
        let timeout = self.queue.front().map(get_timeout).or(self.reconcile_at);
        timeout.into_iter().chain(self.power_off_deadline).min()
    }
}
