//! The current burst: its route, and the frames that are sent on it.

use std::sync::Arc;

use quayvox_audio::{CodecMode, EchoFilter, Payload};
use quayvox_protocol::datagram::FRAME_DURATION;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, RightId, Route, View};

use super::TalkContext;
use super::emergency_microphone::CUE_DURATION;
use super::microphone::{Microphone, PcmFrame};
use super::radio_check::RadioCheck;
use crate::{BurstEndReason, Event};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trigger {
    Button,
    HandsFree,
    RadioCheck,
    Emergency,
}

struct Burst {
    /// Fixed for the whole burst, except for its lineage and grant.
    route: Route,
    /// The result of `identify_right` at the start.
    right: Option<(RightId, Arc<str>)>,
    /// Earlier audio is not sent: it may predate a mute, or the cue of an open microphone.
    valid_from: LocalTime,
    trigger: Trigger,
}

/// Returns the speak right's id and the channel's name. In another cluster's backup, equal ids can
/// belong to another crew.
fn identify_right(view: &View, route: &Route) -> Option<(RightId, Arc<str>)> {
    let channel = view.get_channel(route.channel)?;
    Some((channel.speakers.get(&route.talker)?.right_id, channel.name.clone()))
}

pub(super) struct BurstSender {
    burst: Option<Burst>,
    /// Allocated at the first `capture`.
    microphone: Option<Box<Microphone>>,
    has_gain_control: bool,
    pub echo_filter: Option<Box<dyn EchoFilter>>,
    /// After a release, how many samples of the burst `echo_filter` still holds, and their deadline.
    pub release_tail: Option<(usize, LocalTime)>,
    pub radio_check: Option<RadioCheck>,
}

impl BurstSender {
    pub fn new(has_gain_control: bool) -> Self {
        Self {
            burst: None,
            microphone: None,
            has_gain_control,
            echo_filter: None,
            release_tail: None,
            radio_check: None,
        }
    }

    pub fn get_route(&self) -> Option<Route> {
        self.burst.as_ref().map(|burst| burst.route)
    }

    pub fn get_channel(&self) -> Option<ChannelId> {
        self.get_route().map(|route| route.channel)
    }

    pub fn get_trigger(&self) -> Option<Trigger> {
        self.burst.as_ref().map(|burst| burst.trigger)
    }

    pub fn set_trigger(&mut self, trigger: Trigger) {
        self.burst.iter_mut().for_each(|burst| burst.trigger = trigger);
    }

    pub fn get_microphone(&mut self) -> &mut Microphone {
        self.microphone.get_or_insert_with(|| Box::new(Microphone::new(self.has_gain_control)))
    }

    pub fn get_buffered_sample_count(&self) -> usize {
        self.microphone.as_ref().map_or(0, |microphone| microphone.get_sample_count())
            + self.echo_filter.as_ref().map_or(0, |filter| filter.get_pending_sample_count())
    }

    pub fn discard_audio(&mut self) {
        self.microphone.iter_mut().for_each(|microphone| microphone.discard_audio());
        self.echo_filter.iter_mut().for_each(|filter| filter.discard_input());
    }

    pub fn start_burst(&mut self, route: Route, trigger: Trigger, context: &mut TalkContext) {
        if trigger == Trigger::Button {
            self.microphone.iter_mut().for_each(|microphone| microphone.handle_press());
            self.echo_filter.iter_mut().for_each(|filter| filter.discard_input());
        }
        let valid_from = if trigger == Trigger::Emergency {
            context.input_at - CUE_DURATION
        } else {
            LocalTime::default()
        };
        let right = context.routes.and_then(|view| identify_right(view, &route));
        self.burst = Some(Burst { route, right, valid_from, trigger });
        context.outputs.emit_event(Event::BurstStarted { channel: route.channel });
    }

    pub fn send_pcm_frame(
        &mut self,
        mut frame: PcmFrame,
        is_last: bool,
        context: &mut TalkContext,
    ) {
        if let Some(burst) = &self.burst {
            if frame.captured_at < burst.valid_from {
                // The encoder's lookahead would carry this audio into the next frame.
                frame = PcmFrame::create_silence(frame.captured_at);
            }
            context.uplink.level = frame.level;
            // In gusts the detector can miss a first word, which on a lift may be "Stop".
            let channel = context.routes.and_then(|view| view.get_channel(burst.route.channel));
            let may_lower = burst.trigger == Trigger::HandsFree
                && context.is_playing_speech
                && channel.is_some_and(|channel| !channel.safety_critical);
            let mode = context.connections.get_plan().transits.codec_mode;
            let payload = self.get_microphone().encode_frame(&mut frame, may_lower, mode);
            self.send_frame(frame.captured_at, payload, is_last, context);
        }
    }

    pub fn send_frame(
        &mut self,
        captured_at: LocalTime,
        payload: Payload,
        is_last: bool,
        context: &mut TalkContext,
    ) {
        let Some(burst) = &self.burst else { return };
        if captured_at >= burst.valid_from {
            let TalkContext { uplink, connections, outputs, .. } = context;
            let stamp = uplink.send_frame(burst.route, captured_at, payload, is_last, connections);
            outputs.counters.captured_frame_count += 1;
            outputs.record_speech(&stamp);
            if context.reports_frames {
                outputs.emit_event(Event::FrameCaptured { stamp, captured_at });
            }
            context.call.record_speech(captured_at, &stamp);
            context.not_heard.record_sent(&stamp);
            context.outputs.receipts.record_frame(captured_at, &stamp, Default::default());
            context.supervision.record_sent(captured_at, &stamp);
            self.radio_check.iter_mut().for_each(|check| check.record_sent(&stamp));
        }
        if is_last {
            self.end_burst(BurstEndReason::Released, context);
        }
    }

    /// Sends the audio that the microphone and the encoder still hold, and ends the burst.
    pub fn flush_burst(&mut self, context: &mut TalkContext) {
        let microphone =
            self.microphone.as_mut().filter(|microphone| microphone.has_unsent_audio());
        if let (Some(microphone), Some(_)) = (microphone, &self.burst) {
            let (frame, padding_length) = microphone.flush_frame();
            let is_last = padding_length >= CodecMode::default().get_lookahead_sample_count();
            self.send_pcm_frame(frame, is_last, context);
            let silence = PcmFrame::create_silence(frame.captured_at + FRAME_DURATION);
            self.send_pcm_frame(silence, true, context);
        }
        self.end_burst(BurstEndReason::Released, context);
    }

    /// Also discards the audio that waits for a burst.
    pub fn end_burst(&mut self, reason: BurstEndReason, context: &mut TalkContext) {
        self.discard_audio();
        self.release_tail = None;
        if let Some(burst) = self.burst.take() {
            context.uplink.send_end(context.connections);
            context.outputs.emit_event(Event::BurstEnded { channel: burst.route.channel, reason });
        }
    }

    /// Continues a burst whose right is the same in a new lineage, or a safety-critical one whose
    /// right was ended and restored in skipped views. Returns whether it applies.
    pub fn renew_grant(
        &mut self,
        (previous, view): (Option<&View>, &View),
        context: &mut TalkContext,
    ) -> bool {
        let Some(burst) = &mut self.burst else { return false };
        let Some(route) = view.get_talk_route(burst.route.channel) else { return false };
        let is_critical = |view: &View| {
            view.get_channel(route.channel).is_some_and(|channel| channel.safety_critical)
        };
        let has_right = if route.lineage == burst.route.lineage {
            route.grant > burst.route.grant && is_critical(view)
        } else {
            // A lift must not lose its supervision unnoticed.
            identify_right(view, &route) == burst.right
                && (is_critical(view) || !previous.is_some_and(is_critical))
        };
        let is_renewed = has_right && route.talker == burst.route.talker;
        if is_renewed {
            (burst.route, burst.valid_from) = (route, context.input_at);
            self.discard_audio();
            context.uplink.send_end(context.connections);
        }
        is_renewed
    }
}
