//! The receiving half of the engine: one jitter buffer per talker, loss repair and the mixer.

mod arrivals;
mod evacuation_levels;
mod gate;
mod missed_frames;
mod mix;
mod nack;
mod talker;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use quayvox_audio::{Bus, CodecMode, Mixer};
use quayvox_protocol::datagram::{
    CaptureTime, Deadline, FRAME_DURATION, Frame, FrameId, MAX_FRAME_AGE, MAX_MIXED_TALKERS, Stamp,
    TalkerLimiter,
};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{UserId, Verdict, View};

use crate::connection::Connections;
use crate::outputs::Outputs;
use crate::repair::TransitBudget;
use crate::volume::Volume;
use crate::{Event, HeadsetConfig, TalkerStatus};
use arrivals::{ArrivalEstimator, Budget};
use gate::select_bus;
use missed_frames::MissedFrameCounter;
use talker::Talker;

/// The bound on the clock error is far above the usual error, so the margin for it is capped.
const ON_SITE_CLOCK_MARGIN: Duration = Duration::from_millis(2);
const CROSS_SITE_CLOCK_MARGIN: Duration = Duration::from_millis(4);
/// Playout approaches its target from either side, so even an exact clock needs a margin.
const MIN_CLOCK_MARGIN: Duration = Duration::from_millis(1);
/// Slack below `MAX_FRAME_AGE`, for error in the sound devices' timestamps.
const AGE_MARGIN: Duration = Duration::from_millis(5);
/// A talker's buffer is freed this long after its latest frame arrived.
const IDLE_TIMEOUT: Duration = Duration::from_millis(450);
/// Far beyond `MAX_FRAME_AGE`, so no frame of a forgotten stream can be accepted again.
const HISTORY_LIFETIME: Duration = Duration::from_secs(600);
/// An earpiece with at most this delay is never the reason why speech expires.
const MAX_USUAL_DEVICE_DELAY: Duration = Duration::from_millis(40);
/// Outlasts a short burst, so that the crew's alarm sounds too.
const EXCESSIVE_DELAY_HOLD_TIME: Duration = Duration::from_secs(5);
/// The repair plan allows for a talker's microphone and codec for this long after the talker's latest frame.
const TALKER_TRANSIT_LIFETIME: Duration = Duration::from_secs(30);
/// Further ordinary talkers are not buffered.
const MAX_BUFFERED_TALKERS: usize = 64;

pub(crate) struct Listener {
    /// In the order in which they started.
    active: Vec<Talker>,
    idle: BTreeMap<TalkerKey, Box<Talker>>,
    limiter: TalkerLimiter,
    /// The latest frame that `limiter` has refused, or that a slow earpiece leaves no time for.
    pub left_out_frame: Option<FrameId>,
    mixer: Mixer,
    pub phrase_player: quayvox_audio::PhrasePlayer,
    pub evacuation_player: Option<Box<quayvox_audio::EvacuationPlayer>>,
    pub evacuation_levels: evacuation_levels::EvacuationLevels,
    pub volume: Volume,
    is_decoding: bool,
    reports_frames: bool,
    pub device_delay: Duration,
    /// See `Headset::is_device_delay_excessive`.
    pub excessive_delay_until: LocalTime,
    min_deadline: Duration,
    block_duration: Duration,
    /// The end of the latest rendered block.
    rendered_until: LocalTime,
    /// When the speech that has been rendered will have left the earpiece.
    pub speech_ends_at: LocalTime,
    /// The time of the engine's latest input, before which no later block can be output.
    pub input_at: LocalTime,
    pub output_level: f32,
    pub missed_frames: MissedFrameCounter,
    /// The on-site frames that were played, and concealed, since the latest pong.
    pub recent_counts: [u64; 2],
}

/// A user and a device tag, so that two headsets of one user are both heard.
type TalkerKey = (UserId, u8);

fn get_talker_key(stamp: &Stamp) -> TalkerKey {
    (stamp.route.talker, stamp.stream.get_device_tag())
}

fn report_silence(talker: &mut Talker, outputs: &mut Outputs) {
    if talker.played_delay.take().is_some() {
        outputs.emit_event(Event::TalkerStopped { talker: talker.stamp.route.talker });
    }
}

impl Listener {
    pub fn new(config: &HeadsetConfig, volume: Volume, now: LocalTime) -> Self {
        Self {
            active: Vec::new(),
            idle: BTreeMap::new(),
            limiter: TalkerLimiter::default(),
            left_out_frame: None,
            mixer: Mixer::default(),
            phrase_player: Default::default(),
            evacuation_player: None,
            evacuation_levels: Default::default(),
            volume,
            is_decoding: config.is_decoding,
            reports_frames: config.reports_frames,
            device_delay: config.device_delay,
            excessive_delay_until: LocalTime::default(),
            min_deadline: config.min_deadline,
            block_duration: Duration::ZERO,
            rendered_until: now,
            speech_ends_at: now,
            input_at: now,
            output_level: 0.0,
            missed_frames: MissedFrameCounter::default(),
            recent_counts: [0; 2],
        }
    }

    pub fn handle_frame(
        &mut self,
        now: LocalTime,
        frame: &Frame<'_>,
        capture: CaptureTime,
        view: Option<&View>,
        connections: &Connections,
    ) {
        let stamp = frame.stamp;
        if view.is_some_and(|view| !self.admit_frame(now, &stamp, capture, view)) {
            let is_sender = |talker: &&mut Talker| talker.stamp.stream == stamp.stream;
            self.active.iter_mut().filter(is_sender).for_each(|talker| talker.is_left_out = true);
            self.left_out_frame = Some(stamp.get_id());
            return;
        }
        let budget = self.compute_budget(
            now,
            Deadline::from_sites(stamp.site, connections.get_local_site()),
            (CodecMode::from_payload(frame.payload), capture),
        );
        let Some(talker) = self.activate_talker(now, stamp, capture, budget, view) else { return };
        // Otherwise the frame may be a copy, or belong to a stream that preceded the current one.
        let is_newest = capture.get_earliest() > talker.received_at;
        let is_other_stream = talker.stamp.stream != stamp.stream;
        if is_other_stream && !is_newest {
            talker.other_stream.take_if(|(stream, _)| *stream != stamp.stream);
            talker.other_stream.get_or_insert((stamp.stream, now));
            return;
        }
        if is_other_stream || is_newest && talker.has_jumped_past(stamp.sequence) {
            let replacement = Talker::new(now, stamp, capture, talker.arrivals.clone());
            talker.played_delay = std::mem::replace(talker, replacement).played_delay;
        }
        talker.is_left_out = false;
        let is_routed = talker.gate.is_open(view, &stamp.route);
        let is_audible = talker.played_delay.is_some();
        let insert_frame = |talker: &mut Talker| {
            talker.insert_frame(now, (frame, capture), budget, connections.get_plan(), is_routed)
        };
        if talker.confine_panic(insert_frame) == Some(true) {
            self.missed_frames.record_received_frame();
            if !is_routed || self.device_delay <= MAX_USUAL_DEVICE_DELAY {
                return;
            }
            if !budget.covers_transit() {
                self.excessive_delay_until = now + EXCESSIVE_DELAY_HOLD_TIME;
            }
            if !is_audible && !budget.covers_age(now - capture.estimate) {
                self.left_out_frame = Some(stamp.get_id());
            }
        }
    }

    /// Applies the talker limit across channels. Talkers on priority and safety-critical channels
    /// and in calls always pass, and displace ordinary ones while they speak. An unrouted talker
    /// displaces no one.
    fn admit_frame(
        &mut self,
        now: LocalTime,
        stamp: &Stamp,
        capture: CaptureTime,
        view: &View,
    ) -> bool {
        if self.active.len() < MAX_MIXED_TALKERS
            || stamp.route.channel.is_call()
            || select_bus(view, &stamp.route) != Bus::Normal
            || view.check_gate(&stamp.route) != Verdict::Pass
        {
            return true;
        }
        let is_reserved = |talker: &&Talker| {
            (talker.gate.bus != Bus::Normal || talker.stamp.route.channel.is_call())
                && talker.is_speaking(now)
        };
        let capacity =
            MAX_MIXED_TALKERS.saturating_sub(self.active.iter().filter(is_reserved).count());
        self.limiter.set_capacity(capacity);
        self.limiter.admit_frame(now, stamp, capture.estimate)
    }

    /// Returns whether a talker on a priority or safety-critical channel is speaking.
    pub fn hears_priority_speech(&self, now: LocalTime) -> bool {
        self.active.iter().any(|talker| talker.gate.bus != Bus::Normal && talker.is_speaking(now))
    }

    /// Returns the earpiece's delay, with a frame's mean wait for the next block.
    pub fn get_output_delay(&self) -> Duration {
        self.device_delay + self.block_duration / 2
    }

    /// Returns the time that the on-site deadline leaves for the network and the jitter buffer.
    /// `capture_delay` is that of this headset's microphone.
    pub fn compute_transit_budget(&self, now: LocalTime, capture_delay: Duration) -> TransitBudget {
        let fixed_delay = FRAME_DURATION
            + CodecMode::default().get_pipeline_delay()
            + self.get_output_delay()
            + ON_SITE_CLOCK_MARGIN;
        let deadline = Deadline::OnSite.get_duration().max(self.min_deadline);
        let talkers = self.active.iter().chain(self.idle.values().map(Box::as_ref));
        let talker_transit = talkers
            .filter(|talker| now - talker.received_at < TALKER_TRANSIT_LIFETIME)
            .filter_map(|talker| talker.transit)
            .min();
        TransitBudget {
            max_transit: deadline.saturating_sub(fixed_delay),
            capture_delay,
            talker_transit,
        }
    }

    /// Returns the time from `now` until the start of the next block that can be rendered.
    fn compute_block_wait(&self, now: LocalTime) -> Duration {
        let offset = self.rendered_until.signed_micros_since(now);
        let phase = offset.checked_rem_euclid(self.block_duration.as_micros() as i64);
        Duration::from_micros(offset.max(phase.unwrap_or(0)) as u64)
    }

    fn compute_budget(
        &self,
        now: LocalTime,
        deadline: Deadline,
        (mode, capture): (CodecMode, CaptureTime),
    ) -> Budget {
        let clock_error = Duration::from_micros(capture.error_micros.into());
        let max_clock_margin = if deadline == Deadline::OnSite {
            ON_SITE_CLOCK_MARGIN
        } else {
            CROSS_SITE_CLOCK_MARGIN
        };
        let clock_margin = clock_error.clamp(MIN_CLOCK_MARGIN, max_clock_margin);
        let lead_time = mode.get_pipeline_delay() + self.block_duration / 2;
        let subtract_margin =
            |delay: Duration, margin| delay.saturating_sub(self.device_delay + margin);
        Budget {
            kind: deadline,
            is_waived: false,
            deadline: subtract_margin(deadline.get_duration().max(self.min_deadline), clock_margin),
            max_delay: subtract_margin(MAX_FRAME_AGE, clock_error + AGE_MARGIN),
            lead_time,
            tolerance: (clock_margin - MIN_CLOCK_MARGIN).min(MIN_CLOCK_MARGIN),
            excess_wait: self.compute_block_wait(now).saturating_sub(self.block_duration / 2),
        }
    }

    fn activate_talker(
        &mut self,
        now: LocalTime,
        stamp: Stamp,
        capture: CaptureTime,
        budget: Budget,
        view: Option<&View>,
    ) -> Option<&mut Talker> {
        let key = get_talker_key(&stamp);
        let has_key = |talker: &Talker| get_talker_key(&talker.stamp) == key;
        let is_same = |talker: &Talker| has_key(talker) && talker.stamp.stream == stamp.stream;
        let is_predecessor =
            |talker: &Talker| has_key(talker) && !talker.is_concurrent(stamp.stream, capture);
        if let Some(index) = self
            .active
            .iter()
            .position(is_same)
            .or_else(|| self.active.iter().position(is_predecessor))
        {
            return Some(&mut self.active[index]);
        }
        if self.active.len() >= MAX_BUFFERED_TALKERS
            && view.is_none_or(|view| select_bus(view, &stamp.route) == Bus::Normal)
        {
            return None;
        }
        // The latest stream from the talker's site shows the link's present state best.
        let talkers = self.active.iter().chain(self.idle.values().map(Box::as_ref));
        let arrivals = talkers
            .filter(|talker| talker.stamp.site == stamp.site && talker.arrivals.has_history())
            .max_by_key(|talker| talker.received_at)
            .filter(|talker| !talker.arrivals.is_outdated(now - capture.estimate, budget))
            .map_or_else(ArrivalEstimator::default, |talker| talker.arrivals.clone());
        self.active.push(match self.idle.remove(&key) {
            Some(mut talker) => {
                talker.arrivals = arrivals;
                talker.gate.invalidate_verdict();
                *talker
            }
            None => Talker::new(now, stamp, capture, arrivals),
        });
        self.active.last_mut()
    }

    pub fn handle_end(&mut self, id: FrameId) {
        let is_stream = |talker: &&mut Talker| {
            (talker.stamp.route.talker, talker.stamp.stream) == (id.talker, id.stream)
        };
        if let Some(talker) = self.active.iter_mut().find(is_stream) {
            talker.nacks.record_end(id.sequence);
        }
    }

    pub fn apply_view(&mut self, view: &View, outputs: &mut Outputs) {
        self.active.iter_mut().for_each(|talker| talker.gate.invalidate_verdict());
        self.discard_audio(
            |stamp| matches!(view.check_gate(&stamp.route), Verdict::Deny(_)),
            outputs,
        );
    }

    /// Clears the frames, samples and concealment state whose stamp satisfies `is_denied`.
    pub fn discard_audio(&mut self, is_denied: impl Fn(&Stamp) -> bool, outputs: &mut Outputs) {
        for talker in &mut self.active {
            if talker.playout.retain_frames(|stamp| !is_denied(stamp)) {
                self.mixer.mark_discontinuity();
                report_silence(talker, outputs);
            }
            if is_denied(&talker.stamp) {
                talker.nacks.cancel_timers();
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let get_timeout = |talker: &Talker| {
            talker.nacks.poll_timeout().unwrap_or(talker.received_at + IDLE_TIMEOUT)
        };
        self.active.iter().map(get_timeout).min()
    }

    pub fn handle_timeout(
        &mut self,
        now: LocalTime,
        connections: &mut Connections,
        outputs: &mut Outputs,
    ) {
        for talker in &mut self.active {
            if talker.nacks.poll_timeout().is_none_or(|time| time > now) {
                continue;
            }
            let id = talker.stamp.get_id();
            let send_nack = |sequence, recipient| {
                let is_sent =
                    connections.try_enqueue_nack(now, recipient, FrameId { sequence, ..id });
                outputs.counters.sent_nack_count += u64::from(is_sent);
            };
            let run_timers = |talker: &mut Talker| {
                talker.nacks.handle_timeout(now, talker.nack_schedule, send_nack)
            };
            if talker.confine_panic(run_timers) == Some(true) {
                connections.check_primary(now);
            }
        }
        for mut talker in
            self.active.extract_if(.., |talker| talker.received_at + IDLE_TIMEOUT <= now)
        {
            report_silence(&mut talker, outputs);
            talker.release_buffer();
            self.idle.retain(|_, talker| now - talker.received_at < HISTORY_LIFETIME);
            self.idle.insert(get_talker_key(&talker.stamp), Box::new(talker));
        }
    }

    pub fn iter_talkers(&self) -> impl Iterator<Item = TalkerStatus> {
        self.active.iter().filter_map(|talker| {
            let route = talker.stamp.route;
            Some(TalkerStatus {
                talker: route.talker,
                channel: route.channel,
                delay: talker.played_delay?,
            })
        })
    }
}
