//! Detects that a fast link has become slower and lossy, as after a roam to a distant access point.
//! See `journal/bugs/loss-with-jitter-misses-target.md`.

use std::time::Duration;

use quayvox_protocol::datagram::FRAME_DURATION;
use quayvox_protocol::datagram::estimator::LinkEstimator;
use quayvox_protocol::time::LocalTime;

use super::Observation;
use super::congestion::MAX_CLEAN_DELAY;
use super::plan::get_max_fast_round_trip;

/// A busy cell answers some of this many pings with no wait, and a slower link answers none.
const STEP_SAMPLE_COUNT: u32 = 6;
/// A longer round trip is a queue, a stall or a late datagram.
const MAX_ROUND_TRIP: Duration = FRAME_DURATION.saturating_mul(2);
/// The headset counts as a listener for this long after a frame arrived.
const LISTENING_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct DelayStepDetector {
    /// The consecutive round trips that were well above the unloaded one, from an outlier on.
    raised_count: u32,
    /// A datagram was lost since the latest round trip that was not raised.
    has_loss: bool,
    pub needs_sample: bool,
    pub frame_received_at: LocalTime,
}

impl DelayStepDetector {
    pub(super) fn record_observation(
        &mut self,
        now: LocalTime,
        observation: Observation,
        link: &LinkEstimator,
    ) {
        let (is_uplink_loss, is_downlink_loss) = match observation {
            Observation::FrameLost => (true, false),
            Observation::Counts([uplink, downlink]) => (uplink.lost > 0, downlink.lost > 0),
            // In a busy cell, such datagrams pass between the access point's bursts.
            Observation::Delay if link.get_latest_excess_delay() < MAX_CLEAN_DELAY => {
                return self.raised_count = 0;
            }
            _ => return,
        };
        // Speech for a large channel also delays each listener's pongs, and their pings collide.
        self.has_loss |=
            is_downlink_loss || is_uplink_loss && now - self.frame_received_at > LISTENING_TIMEOUT;
    }

    /// Call it before `link` records `round_trip`. Returns whether the sample confirms a step.
    pub(super) fn record_round_trip(
        &mut self,
        now: LocalTime,
        round_trip: Duration,
        link: &LinkEstimator,
    ) -> bool {
        let Some(quantiles) = link.get_round_trip() else { return false };
        let unloaded = link.get_unloaded_round_trip();
        let max_unraised = (unloaded * 3 / 2).max(get_max_fast_round_trip() / 2);
        // In a loaded cell, most round trips are raised anyway.
        let is_outlier = quantiles.p50 <= max_unraised
            && round_trip > get_max_fast_round_trip().max(quantiles.p90 * 2);
        let is_sample = round_trip < MAX_ROUND_TRIP;
        if round_trip <= max_unraised || unloaded >= get_max_fast_round_trip() {
            (self.raised_count, self.has_loss) = (0, false);
        } else if is_sample
            && (self.raised_count > 0
                || is_outlier
                || quantiles.p10 > get_max_fast_round_trip().max(unloaded * 3))
        {
            self.raised_count += u32::from(round_trip > get_max_fast_round_trip());
        }
        let is_suspected =
            self.raised_count > 0 && self.has_loss && !link.has_recent_long_queue(now);
        let is_step = is_suspected && self.raised_count >= STEP_SAMPLE_COUNT;
        self.needs_sample = is_suspected && is_sample && !is_step;
        if is_step {
            (self.raised_count, self.has_loss) = (0, false);
        }
        is_step
    }
}
