//! This headset's part in its user's private call. See `journal/headset-requests.md`.

use std::time::Duration;

use quayvox_audio::Cue;
use quayvox_protocol::datagram::{SpeechLevel, Stamp};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, ChannelSlice, UserId, Version, View};
use serde::Serialize;

use crate::Event;
use crate::outputs::Outputs;
use crate::talk::{DiversionRecord, STUCK_BUTTON_TIMEOUT};

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const RING_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CallState {
    /// The other party has not answered.
    Calling,
    /// This user has not answered.
    Ringing,
    Active,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct CallStatus {
    pub channel: ChannelId,
    pub partner: UserId,
    pub state: CallState,
    /// The next bursts of this headset go to the call.
    pub has_talk_button: bool,
}

/// Returns the call of `previous` and that of `view`, if the latter continues the former between the
/// same parties. The control group gives a call a new id when a party's pooled device changes holder.
pub(crate) fn find_continuation(previous: &View, view: &View) -> Option<[ChannelId; 2]> {
    let (old, new) = (previous.call.as_ref()?, view.call.as_ref()?);
    (old.id != new.id && old.call == new.call && is_unchanged(new)).then_some([old.id, new.id])
}

/// Returns the call of `view` if it was answered in the version that started it, as only a
/// continuation is.
pub(crate) fn find_answered_continuation(view: &View) -> Option<ChannelId> {
    let slice = view.call.as_ref()?;
    (slice.call?.is_answered && is_unchanged(slice)).then_some(slice.id)
}

fn is_unchanged(call: &ChannelSlice) -> bool {
    call.speakers.values().all(|speaker| speaker.speak_since == call.changed_at)
}

#[derive(Default)]
pub(crate) struct PrivateCall {
    status: Option<CallStatus>,
    /// The version that started this headset's latest outgoing call; 0 after a restart.
    pub started_at: Option<Version>,
    /// The call or alert that had the talk button before the restart, until the first view.
    pub restored_channel: Option<ChannelId>,
    /// The version that started a call whose request was cancelled or had timed out.
    pub abandoned_at: Option<Version>,
    unanswered_callee: Option<UserId>,
    burst_started_at: LocalTime,
    ring_at: Option<LocalTime>,
    idle_at: Option<LocalTime>,
}

impl PrivateCall {
    pub fn new(diversion: Option<DiversionRecord>) -> Self {
        Self {
            started_at: diversion.map(|_| Version(0)),
            restored_channel: diversion.and_then(|record| record.channel).map(ChannelId),
            ..Self::default()
        }
    }

    pub fn get_status(&self) -> Option<CallStatus> {
        self.status
    }

    /// Returns the call of `view`, if it is the late result of an abandoned request.
    pub fn take_abandoned_call(&mut self, view: &View) -> Option<ChannelId> {
        let version = self.abandoned_at.take_if(|version| *version <= view.revision.version)?;
        let slice = view.call.as_ref()?;
        // A request to call the user's own caller answers the earlier call.
        let is_answered = slice.changed_at >= version
            && slice.call.is_some_and(|call| call.is_answered && call.callee == view.user.id);
        let mut start_versions = slice.speakers.values().map(|speaker| speaker.speak_since);
        start_versions
            .any(|start| start == version || is_answered && start < version)
            .then_some(slice.id)
    }

    /// Returns the callee of the user's latest call, unless that user has answered.
    pub fn get_unanswered_callee(&self) -> Option<UserId> {
        self.unanswered_callee
    }

    pub fn is_idle(&self) -> bool {
        self.status.is_some() && self.idle_at.is_none()
    }

    pub fn restart_idle_timer(&mut self, now: LocalTime) {
        self.idle_at = Some(now + IDLE_TIMEOUT);
    }

    /// Takes each sent or played frame. Any sound counts, except in a burst that is longer than a
    /// button allows: that is an open microphone, whose noise would keep the call open.
    pub fn record_speech(&mut self, time: LocalTime, stamp: &Stamp) {
        if !stamp.route.channel.is_call() {
            return;
        } else if stamp.burst_index < u8::MAX {
            self.burst_started_at = time;
        }
        let is_sound = stamp.level != SpeechLevel::SILENT
            && time - self.burst_started_at < STUCK_BUTTON_TIMEOUT;
        if is_sound || stamp.level.may_be_speech() {
            self.restart_idle_timer(time);
        }
    }

    pub fn stop_ringing(&mut self) {
        self.ring_at = None;
    }

    /// Announces a change of the call in `routes`. `has_button` is whether it has the talk button.
    pub fn update_status(
        &mut self,
        now: LocalTime,
        routes: &View,
        has_button: bool,
        outputs: &mut Outputs,
    ) {
        let status = routes.call.as_ref().and_then(|slice| {
            let (call, channel) = (slice.call?, slice.id);
            let (partner, state) = match call.caller == routes.user.id {
                true => (call.callee, CallState::Calling),
                false if has_button => (call.caller, CallState::Active),
                false => (call.caller, CallState::Ringing),
            };
            Some(CallStatus {
                channel,
                partner,
                has_talk_button: has_button,
                state: if call.is_answered { CallState::Active } else { state },
            })
        });
        let previous = std::mem::replace(&mut self.status, status);
        if previous == status {
            return;
        }
        outputs.emit_event(Event::CallChanged(status));
        if let Some(call) = status {
            self.unanswered_callee = (call.state == CallState::Calling).then_some(call.partner);
        }
        let [previous_state, state] = [previous, status].map(|status| Some(status?.state));
        if (previous_state, state) == (Some(CallState::Calling), Some(CallState::Active))
            && has_button
        {
            outputs.play_cue(Cue::CallStarted);
        }
        self.ring_at = (state == Some(CallState::Ringing)).then_some(now);
        let without_button = previous.map(|call| CallStatus { has_talk_button: false, ..call });
        // An idle call stays idle when it gives up the talk button.
        if status.is_some() && !(self.is_idle() && status == without_button) {
            self.restart_idle_timer(now);
        }
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.ring_at.into_iter().chain(self.idle_at).min()
    }

    /// Returns whether the call has become idle.
    pub fn handle_timeout(&mut self, now: LocalTime, outputs: &mut Outputs) -> bool {
        let is_idle = self.idle_at.take_if(|time| *time <= now).is_some();
        if self.ring_at.take_if(|time| is_idle || *time <= now).is_some() && !is_idle {
            self.ring_at = Some(now + RING_INTERVAL);
            outputs.play_cue(Cue::IncomingCall);
        }
        is_idle
    }
}
