//! Submits the requests that relays forward from headsets, and answers them.

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_protocol::access::{
    ForwardedReply, ForwardedRequest, RequestAction, RequestOutcome, RequestPhase, RequestReply,
    Requester,
};
use quayvox_protocol::distribution::RelayToControl;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, HeadsetId, NodeId, Revision, UserId, Version};

use crate::dispatch_calls::rank_dispatchers;
use crate::{
    Control, HeadsetAction, HeadsetRequest, Outcome, Rejection, RejectionCause, Request, RequestId,
    Response,
};

/// Each node applies these limits to each headset.
const RATE_WINDOW: Duration = Duration::from_secs(30);
const MAX_WRONG_BADGE_COUNT: u32 = 5;
const MAX_REQUEST_COUNT: u32 = 100;

#[derive(Default)]
struct RequesterState {
    window_ends_at: LocalTime,
    request_count: u32,
    wrong_badge_count: u32,
    last_nonce: Option<u64>,
    /// The final reply to `last_nonce`, or to its preparation.
    last_reply: Option<RequestReply>,
    /// Further attempts are dropped meanwhile, so parallel guesses cannot pass the limit.
    is_pending: bool,
}

struct Attempt {
    relay: NodeId,
    request: HeadsetRequest,
    phase: RequestPhase,
    /// A read barrier is pending: for a preparation, or because this node's state rejected the
    /// request and may be old.
    is_reading: bool,
}

/// The shell passes it each relay message and response. Each `time_ms` is the Unix time.
#[derive(Default)]
pub struct HeadsetRequests {
    requesters: BTreeMap<Requester, RequesterState>,
    attempts: BTreeMap<RequestId, Attempt>,
    next_sweep_at: LocalTime,
}

impl HeadsetRequests {
    pub fn handle_relay_message(
        &mut self,
        control: &mut Control,
        (now, time_ms): (LocalTime, i64),
        relay: NodeId,
        message: &RelayToControl,
    ) {
        let RelayToControl::Request(forwarded) = message else { return };
        let Some(request) = convert_request(control, forwarded, time_ms) else { return };
        if self.next_sweep_at <= now {
            self.next_sweep_at = now + RATE_WINDOW;
            self.requesters.retain(|_, state| state.is_pending || now < state.window_ends_at);
        }
        let (requester, nonce) = (forwarded.requester, request.nonce);
        let (state, phase) =
            (self.requesters.entry(requester).or_default(), forwarded.request.phase());
        if state.is_pending {
            return;
        } else if let Some(reply) = state.check_limits(now, &request, phase) {
            return control.send_request_reply(
                relay,
                ForwardedReply { requester, reply: RequestReply { nonce, ..reply } },
            );
        }
        state.is_pending = true;
        let submitted = match phase {
            RequestPhase::Prepare => None,
            _ => submit_request(control, (now, time_ms), &request, phase).ok(),
        };
        let id = submitted.unwrap_or_else(|| control.submit_read(now));
        self.attempts
            .insert(id, Attempt { relay, request, phase, is_reading: submitted.is_none() });
    }

    /// Returns whether `response` belongs to a headset's request.
    pub fn handle_response(
        &mut self,
        control: &mut Control,
        times: (LocalTime, i64),
        response: &Response,
    ) -> bool {
        let Some(attempt) = self.attempts.remove(&response.id) else { return false };
        let mut outcome = response.outcome.clone();
        let is_preparation = attempt.phase == RequestPhase::Prepare;
        let mut unseen_sign_out = None;
        if is_preparation && matches!(outcome, Outcome::Acknowledged(_)) {
            let state = control.get_state();
            unseen_sign_out = attempt.request.find_unseen_sign_out(state);
            outcome = match state.build_headset_request(&attempt.request) {
                Ok(_) => Outcome::Acknowledged(state.snapshot.revision),
                Err(rejection) => Outcome::Rejected(rejection),
            };
        } else if attempt.is_reading && matches!(outcome, Outcome::Acknowledged(_)) {
            match submit_request(control, times, &attempt.request, attempt.phase) {
                Ok(id) => {
                    self.attempts.insert(id, Attempt { is_reading: false, ..attempt });
                    return true;
                }
                Err(rejection) => outcome = Outcome::Rejected(rejection),
            }
        }
        let HeadsetRequest { user, headset, nonce, .. } = attempt.request;
        let requester = Requester { user: user.0, headset: headset.0 };
        let state = self.requesters.entry(requester).or_default();
        let mut reply = state.record_outcome(outcome, is_preparation);
        if let Some(version) = unseen_sign_out {
            reply.set_outcome(RequestOutcome::Unavailable);
            (reply.sign_out_version, state.last_reply) = (Some(version.0), None);
        }
        control.send_request_reply(
            attempt.relay,
            ForwardedReply { requester, reply: RequestReply { nonce, ..reply } },
        );
        true
    }
}

impl RequesterState {
    /// Returns the reply to a request that must not be submitted.
    fn check_limits(
        &mut self,
        now: LocalTime,
        request: &HeadsetRequest,
        phase: RequestPhase,
    ) -> Option<RequestReply> {
        if self.window_ends_at <= now {
            (self.window_ends_at, self.request_count, self.wrong_badge_count) =
                (now + RATE_WINDOW, 0, 0);
        }
        if self.last_nonce.replace(request.nonce) != Some(request.nonce) {
            (self.last_reply, self.request_count) = (None, self.request_count + 1);
        }
        self.last_reply.take_if(|reply| reply.is_preparation && phase != RequestPhase::Prepare);
        let is_sign_in = matches!(request.action, HeadsetAction::SignIn { .. });
        let excess = if self.last_reply.is_some() {
            return self.last_reply.clone();
        } else if is_sign_in && self.wrong_badge_count >= MAX_WRONG_BADGE_COUNT {
            "wrong badges"
        } else if self.request_count > MAX_REQUEST_COUNT {
            "requests"
        } else {
            return None;
        };
        let seconds = (self.window_ends_at - now).as_secs() + 1;
        // Not final, because another node may accept the same request.
        Some(build_reply(
            RequestOutcome::Unavailable,
            format!("too many {excess} on this headset; wait {seconds} s"),
        ))
    }

    fn record_outcome(&mut self, outcome: Outcome, is_preparation: bool) -> RequestReply {
        let success =
            if is_preparation { RequestOutcome::Prepared } else { RequestOutcome::Accepted };
        let mut reply = match outcome {
            Outcome::Acknowledged(revision) => {
                RequestReply { revision: revision.into(), ..build_reply(success, "") }
            }
            Outcome::Rejected(rejection) => {
                self.wrong_badge_count +=
                    u32::from(rejection.cause() == RejectionCause::UnknownBadge);
                build_reply(RequestOutcome::Rejected, rejection)
            }
            Outcome::Refused(refusal) => build_reply(RequestOutcome::Unavailable, refusal),
            Outcome::Unknown => {
                build_reply(RequestOutcome::Unavailable, "the commit has timed out")
            }
        };
        (self.is_pending, reply.is_preparation) = (false, is_preparation);
        self.last_reply = (reply.outcome() != RequestOutcome::Unavailable).then(|| reply.clone());
        reply
    }
}

fn build_reply(outcome: RequestOutcome, reason: impl ToString) -> RequestReply {
    RequestReply { outcome: outcome.into(), reason: reason.to_string(), ..RequestReply::default() }
}

fn submit_request(
    control: &mut Control,
    (now, time_ms): (LocalTime, i64),
    request: &HeadsetRequest,
    phase: RequestPhase,
) -> Result<RequestId, Rejection> {
    let request =
        request.build_checked_request(control.get_state(), phase == RequestPhase::Commit)?;
    Ok(control.submit(now, Request { time_ms, ..request }))
}

fn convert_request(
    control: &Control,
    forwarded: &ForwardedRequest,
    time_ms: i64,
) -> Option<HeadsetRequest> {
    let ForwardedRequest { requester, request, relay_revision } = forwarded;
    Some(HeadsetRequest {
        user: UserId(requester.user),
        headset: HeadsetId(requester.headset),
        nonce: request.nonce,
        holding_version: Version(request.device_version),
        base_version: match request.phase() {
            RequestPhase::Commit => Version(request.prepared_version),
            _ => Revision::from(*relay_revision).version,
        },
        created_at_ms: time_ms - i64::from(request.age_ms),
        action: match request.action.clone()? {
            RequestAction::SignIn(badge) => HeadsetAction::SignIn { badge },
            RequestAction::ResumeHolding(owner) => HeadsetAction::ResumeHolding(owner),
            RequestAction::SignOut(()) => HeadsetAction::SignOut,
            RequestAction::StartCall(callee) => HeadsetAction::StartCall { callee },
            RequestAction::CallDispatch(call) => HeadsetAction::CallDispatch {
                candidates: rank_dispatchers(
                    &control.get_state().snapshot,
                    &control.capture_evidence(),
                    UserId(requester.user),
                    call,
                ),
            },
            RequestAction::AnswerCall(channel) => HeadsetAction::AnswerCall(ChannelId(channel)),
            RequestAction::EndCall(channel) => HeadsetAction::EndCall(ChannelId(channel)),
        },
    })
}
