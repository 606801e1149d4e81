//! The cluster's side of one telephone call.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use quayvox_audio::{AudioSource, FrameSamples};
use quayvox_headset::{CallState, CallStatus, Event, TalkMode};
use quayvox_protocol::machine::Timed;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Line, LineCall, UserId};

use super::{EvacuationRepeater, Lines, SlotHeadset};

/// A call that cannot hear or talk for this long from its start ends.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// One that loses every relay, or its channel, for this long ends too, so that the caller does not talk to nobody.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(15);
/// A new call whose slot the routes give to another waits this long, because they may lag.
const TAKEN_SLOT_TIMEOUT: Duration = Duration::from_secs(1);
/// An incoming call waits this long for the routes to name its caller, which needs a majority.
const NAMING_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LineState {
    /// An outgoing call to a person stays here until the far end answers.
    Connecting,
    /// The person has not answered yet.
    Ringing,
    Connected,
    Ended(EndReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndReason {
    /// By a dispatcher.
    Dropped,
    /// By the person.
    HungUp,
    /// The person is in another call, or another bridge has taken the slot.
    Busy,
    NoAnswer,
    /// No relay answers or, for a call to a person, no control majority.
    Unreachable,
    LineRemoved,
}

/// One call's headset. Audio is mono, at 48 kHz, in blocks of steady length and rate, silence
/// included. Dropping it ends the call, and frees its slot.
pub struct LineHeadset {
    lines: Arc<Lines>,
    /// `None` only during the drop.
    headset: Option<SlotHeadset>,
    line: Line,
    call: LineCall,
    state: LineState,
    generation: u64,
    /// The person's name, once the routes have recorded the call.
    callee: Option<String>,
    is_answered: bool,
    has_called_person: bool,
    private_call: Option<CallStatus>,
    /// The routes give the slot to no other call.
    owns_slot: bool,
    started_at: LocalTime,
    /// The call ends at this time, unless it makes progress.
    deadline: LocalTime,
    close_reason: Option<String>,
    evacuation: EvacuationRepeater,
}

impl LineHeadset {
    /// `user` must be reserved. An error releases it.
    pub(super) fn start(lines: &Arc<Lines>, user: UserId) -> anyhow::Result<Self> {
        let state = lines.lock_state();
        let line = state.find_slot(user).map(|(line, _)| line.line.clone());
        let found = line.zip(state.calls.get(&user).cloned());
        drop(state);
        let ((line, call), headset) = found
            .context("the line has been removed")
            .and_then(|found| Ok((found, SlotHeadset::start(lines, user)?)))
            .inspect_err(|error| lines.release_slot(user, &format!("{error:#}")))?;
        tracing::info!(line = line.name, caller = call.describe_caller(), "call started");
        let now = lines.clock.now();
        Ok(Self {
            lines: lines.clone(),
            headset: Some(headset),
            line,
            is_answered: !call.is_outgoing,
            call,
            state: LineState::Connecting,
            generation: 0,
            callee: None,
            has_called_person: false,
            private_call: None,
            owns_slot: false,
            started_at: now,
            deadline: now + CONNECT_TIMEOUT,
            close_reason: None,
            evacuation: EvacuationRepeater::default(),
        })
    }

    fn get_headset(&self) -> &SlotHeadset {
        self.headset.as_ref().expect("present until the drop")
    }

    fn get_headset_mut(&mut self) -> &mut SlotHeadset {
        self.headset.as_mut().expect("present until the drop")
    }

    pub fn get_line(&self) -> &Line {
        &self.line
    }

    pub fn get_state(&self) -> LineState {
        self.state
    }

    /// For an outgoing call whose far end has answered. Returns whether that is new.
    pub fn mark_answered(&mut self) -> bool {
        let is_new = !std::mem::replace(&mut self.is_answered, true);
        if is_new {
            self.lines.record_answer(self.get_headset().user);
        }
        is_new
    }

    /// Returns whether an escalated emergency has caused the call.
    pub fn is_emergency(&self) -> bool {
        self.call.is_emergency
    }

    /// Like a drop. If an outgoing call was never answered, the list of lines shows `reason`.
    pub fn close(mut self, reason: &str) {
        self.close_reason = Some(reason.into());
    }

    /// Returns when `exchange_datagrams` is next due.
    pub fn get_deadline(&self) -> Option<LocalTime> {
        self.get_headset().stack.poll_timeout()
    }

    /// Call it when the socket is readable, at `get_deadline`, and after `capture_audio`.
    pub fn exchange_datagrams(&mut self) {
        let (mut private_call, mut failure) = (self.private_call, None);
        self.get_headset_mut().exchange_datagrams(|event| match event {
            Event::CallChanged(status) => private_call = status,
            Event::RequestRefused { reason, .. } if reason.contains("another call") => {
                failure = Some(EndReason::Busy)
            }
            Event::RequestRefused { .. } | Event::RequestUnconfirmed { .. } => {
                failure = Some(EndReason::Unreachable)
            }
            _ => {}
        });
        self.private_call = private_call;
        if !matches!(self.state, LineState::Ended(_)) {
            let failure = failure.filter(|_| self.has_called_person && private_call.is_none());
            self.state =
                failure.map_or_else(|| self.advance_state(), Err).unwrap_or_else(LineState::Ended);
        }
    }

    fn check_directory(&mut self) -> Result<(), EndReason> {
        let lines = self.lines.clone();
        let generation = lines.get_generation();
        if std::mem::replace(&mut self.generation, generation) == generation {
            return Ok(());
        }
        let state = lines.lock_state();
        self.get_headset_mut().adopt_state(&state);
        let (line, slot) =
            state.find_slot(self.get_headset().user).ok_or(EndReason::LineRemoved)?;
        self.line = line.line.clone();
        match slot.call.as_ref().filter(|call| call.id == self.call.id) {
            Some(call) if call.is_dropped => return Err(EndReason::Dropped),
            Some(call) => (self.call, self.callee) = (call.clone(), slot.callee.clone()),
            None => {}
        }
        Ok(())
    }

    fn advance_state(&mut self) -> Result<LineState, EndReason> {
        self.check_directory()?;
        let now = self.lines.clock.now();
        let engine = &mut self.headset.as_mut().expect("present until the drop").stack.engine;
        let slot = engine.get_view().and_then(|view| view.user.line.as_deref());
        let recorded = slot.and_then(|slot| slot.call.as_ref());
        let is_recorded = recorded.is_some_and(|call| call.id == self.call.id);
        if is_recorded && recorded.is_some_and(|call| call.is_dropped) {
            return Err(EndReason::Dropped);
        }
        let is_taken = recorded.is_some() && !is_recorded;
        // Until the routes have an outgoing call, the slot may be in another channel.
        self.owns_slot = is_recorded || slot.is_some() && !is_taken && !self.call.is_outgoing;
        let has_channel = engine.get_view().is_some_and(|view| !view.channels.is_empty());
        let is_up = self.owns_slot
            && engine.is_link_up(now)
            && (has_channel || self.call.target.user.is_some());
        let state = match (self.call.target.user, self.private_call, self.state) {
            (None, _, LineState::Connecting) => {
                let is_ready = is_up && now - self.started_at > NAMING_TIMEOUT
                    || is_up && is_recorded && engine.is_ready();
                if is_ready { LineState::Connected } else { LineState::Connecting }
            }
            (None, _, state) => state,
            (Some(_), None, LineState::Ringing) => return Err(EndReason::NoAnswer),
            (Some(_), None, LineState::Connected) => return Err(EndReason::HungUp),
            (Some(_), Some(status), _) if self.has_called_person => match status.state {
                CallState::Active => LineState::Connected,
                _ => LineState::Ringing,
            },
            (Some(_), _, state) => {
                if let Some(callee) = self.callee.as_ref().filter(|_| is_up && is_recorded)
                    && self.is_answered
                    && !std::mem::replace(&mut self.has_called_person, true)
                {
                    engine.call_user(now, callee).map_err(|_| EndReason::Unreachable)?;
                }
                state
            }
        };
        // Someone has called the slot, as if it were a person.
        if !self.has_called_person && self.private_call.take().is_some() {
            engine.hang_up(now);
        }
        if is_up && (state != LineState::Connecting || !self.is_answered) {
            self.deadline = now + OUTAGE_TIMEOUT;
        } else if is_taken && state == LineState::Connecting && !self.call.is_outgoing {
            self.deadline = self.deadline.min(now + TAKEN_SLOT_TIMEOUT);
        } else if is_taken {
            self.deadline = self.deadline.min(now + CONNECT_TIMEOUT);
        }
        if now >= self.deadline {
            return Err(if is_taken { EndReason::Busy } else { EndReason::Unreachable });
        }
        Ok(state)
    }

    fn carries_speech(&self) -> bool {
        self.owns_slot && self.is_answered && self.state == LineState::Connected
    }

    pub fn capture_audio(&mut self, samples: &[f32]) {
        if self.carries_speech() {
            return self.get_headset_mut().capture_audio(samples);
        }
        self.set_talking(false);
        self.get_headset_mut().capture_audio(&vec![0.0; samples.len()]);
    }

    /// Fills `samples` with the talkers, and with an evacuation that yields to them and to the caller.
    pub fn render_audio(&mut self, samples: &mut FrameSamples) {
        let headset = self.headset.as_mut().expect("present until the drop");
        let has_speech = headset.render_audio(samples, &mut self.evacuation)
            || headset.stack.engine.is_talking();
        if self.carries_speech() {
            self.evacuation.mix_block(samples, has_speech);
        } else {
            samples.fill(0.0);
        }
    }

    pub fn set_audio_source(&mut self, source: AudioSource) {
        self.get_headset_mut().stack.engine.set_audio_source(source);
    }

    /// The default is push-to-talk.
    pub fn set_talk_mode(&mut self, mode: TalkMode) {
        let now = self.lines.clock.now();
        self.get_headset_mut().stack.engine.set_talk_mode(now, mode);
    }

    /// Holds or releases the talk button. Call it before each `capture_audio`, so that speech resumes
    /// after an unmute.
    pub fn set_talking(&mut self, is_talking: bool) {
        let is_talking = is_talking && self.carries_speech();
        self.get_headset_mut().set_talking(is_talking);
    }

    pub fn has_talker(&self) -> bool {
        self.get_headset().has_talker()
    }
}

impl AsFd for LineHeadset {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.get_headset().socket.as_fd()
    }
}

impl Drop for LineHeadset {
    fn drop(&mut self) {
        let Some(headset) = self.headset.take() else { return };
        let reason = match (self.close_reason.take(), self.state) {
            (Some(reason), _) => reason,
            (None, LineState::Ended(reason)) => format!("{reason:?}"),
            (None, _) => "the far end hung up".into(),
        };
        self.lines.release_slot(headset.user, &reason);
        self.lines.close_headset(headset);
    }
}
