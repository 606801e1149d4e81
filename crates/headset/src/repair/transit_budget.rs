//! The time that the sound devices leave for the network on site, and the Opus layer that follows
//! from it. See `journal/slow-devices.md`.

use std::time::Duration;

use quayvox_audio::CodecMode;
use quayvox_protocol::datagram::{Deadline, FRAME_DURATION};

/// The least time for the network on any link, for the scheduling of three processes.
const MIN_TRANSIT: Duration = Duration::from_millis(6);
/// The same in a crowded cell, whose queue and shared datagrams need it.
const CROWDED_TRANSIT: Duration = Duration::from_millis(14);
/// The same for a frame that arrives with its successor, in a batch or as a redundant copy.
pub(crate) const PERIOD_TRANSIT: Duration = Duration::from_millis(21);
/// CELT's lower quality costs as much as concealing about this share of the frames.
const MAX_MISSED_SHARE: f32 = 0.01;
/// The frames over which that share is averaged.
const MISS_WINDOW: f32 = 500.0;

#[derive(Clone, Copy, Debug)]
pub(crate) struct TransitBudget {
    /// From the last sample of a SILK frame until it must arrive, with this headset's earpiece. A
    /// talker assumes the same earpiece for its listeners.
    pub max_transit: Duration,
    /// The part of that time that this headset's microphone takes.
    pub capture_delay: Duration,
    /// The least time that the network has for a recent talker who can meet the deadline.
    pub talker_transit: Option<Duration>,
}

impl Default for TransitBudget {
    fn default() -> Self {
        let max_transit = Deadline::OnSite.get_max_transit();
        Self { max_transit, capture_delay: Duration::ZERO, talker_transit: None }
    }
}

/// What a link needs of that time.
#[derive(Clone, Copy)]
pub(super) struct TransitNeeds {
    /// The median, which is about one frame's transit over both legs.
    pub round_trip: Duration,
    /// The cell has no airtime for more copies, NACKs or bytes.
    pub is_crowded: bool,
    /// See `PERIOD_TRANSIT`.
    pub needs_period: bool,
    pub has_outages: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Transits {
    /// With less time for the network, a listener gives up the deadline, and allows the usual time.
    pub min_transit: Duration,
    /// For this headset's speech.
    pub codec_mode: CodecMode,
    /// The network's time for frames from this headset, and for frames to it.
    pub uplink: Duration,
    pub downlink: Duration,
    /// `downlink` with the talker's microphone delay, as a relay's hold counts it.
    pub max_transit: Duration,
    /// The link's jitter alone makes a single copy late.
    pub is_short: bool,
    /// Lengthens the relay's hold by a microphone's delay, once the deadline is given up.
    pub hold_offset: Duration,
}

impl Transits {
    /// Returns how long this headset may delay its frames before a listener gives up the deadline.
    pub fn get_spare_time(&self) -> Duration {
        self.uplink.saturating_sub(CROWDED_TRANSIT)
    }
}

impl TransitBudget {
    /// Returns the network's time for a frame that this headset encodes in `mode`.
    fn compute_own_transit(&self, mode: CodecMode) -> Duration {
        (self.max_transit + CodecMode::Silk.get_pipeline_delay())
            .saturating_sub(self.capture_delay + mode.get_pipeline_delay())
    }

    pub(super) fn plan_transits(mut self, needs: TransitNeeds, allows_celt: bool) -> Transits {
        let limit_transit = |transit: Duration| transit.min(CROWDED_TRANSIT);
        let min_transit = if needs.is_crowded {
            CROWDED_TRANSIT
        } else {
            limit_transit(needs.round_trip * 3 / 2).max(MIN_TRANSIT)
        };
        // With such an earpiece, no talker meets the deadline, in either mode.
        let earpiece_transit = if needs.needs_period {
            self.max_transit
        } else {
            Self { capture_delay: Duration::ZERO, ..self }.compute_own_transit(CodecMode::Celt)
        };
        let mut hold_offset = Duration::ZERO;
        if earpiece_transit < min_transit.max(PERIOD_TRANSIT * needs.needs_period.into()) {
            (hold_offset, self) = (self.capture_delay.min(FRAME_DURATION), Self::default());
        }
        // Three round trips leave time for a NACK on one leg.
        let is_short = self.compute_own_transit(CodecMode::Silk)
            < limit_transit(needs.round_trip * 3)
            && self.compute_own_transit(CodecMode::Celt) >= min_transit;
        let uses_celt = allows_celt && !needs.is_crowded && (is_short || needs.has_outages);
        let codec_mode = if uses_celt { CodecMode::Celt } else { CodecMode::Silk };
        let uplink = Some(self.compute_own_transit(codec_mode))
            .filter(|transit| *transit >= min_transit)
            .unwrap_or(Deadline::OnSite.get_max_transit());
        // The next talker's microphone is probably like this headset's.
        let downlink = self.talker_transit.map_or(uplink, |transit| transit.min(uplink));
        let max_transit = self.max_transit.max(downlink);
        Transits {
            min_transit,
            codec_mode,
            uplink,
            downlink,
            max_transit,
            is_short: downlink < limit_transit(needs.round_trip * 3),
            hold_offset,
        }
    }
}

/// The share of recent frames, sent or received, that repair did not deliver in time.
#[derive(Default)]
pub(crate) struct MissEstimator {
    share: f32,
    is_high: bool,
}

impl MissEstimator {
    pub fn record_frames(&mut self, timely_count: u64, missed_count: u64) {
        let decay = (-((timely_count + missed_count) as f32) / MISS_WINDOW).exp();
        self.share = self.share * decay + missed_count as f32 / MISS_WINDOW;
        self.is_high = self.share > MAX_MISSED_SHARE / if self.is_high { 2.0 } else { 1.0 };
    }

    pub(super) fn is_high(&self) -> bool {
        self.is_high
    }
}
