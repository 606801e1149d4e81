//! Chooses a talker's playout delay from the ages at which its frames arrive.

use std::time::Duration;

use crate::AudioTime;

/// No frame plays more than 300 ms after capture. The rest is for devices and clock error.
const MAX_DELAY: Duration = Duration::from_millis(270);
/// Added to the peak arrival age.
const JITTER_MARGIN: Duration = Duration::from_millis(2);
/// Added instead on a path that loses frames, or has no history yet, for the repair rounds.
const REPAIR_MARGIN: Duration = Duration::from_millis(25);
/// A path counts as lossy for this many frames after a repair.
const LOSSY_FRAME_COUNT: u16 = 250;
const WARM_UP_FRAME_COUNT: u16 = 50;
/// The peak arrival age decays toward the mean with this time constant, in frames.
const PEAK_DECAY_FRAME_COUNT: u32 = 500;
/// After warm-up, the peak rises by at most this much per window, so one burst barely moves it.
const MAX_PEAK_INCREASE: Duration = Duration::from_millis(2);

/// Four windows make the 2 s for which frames must be late before the deadline is passed.
const WINDOW_COUNT: usize = 4;
const WINDOW_DURATION: Duration = Duration::from_millis(500);
const MIN_WINDOW_FRAME_COUNT: u32 = 20;
const EXTEND_LATE_PERCENT: u32 = 15;
const RESTORE_LATE_PERCENT: u32 = 8;

/// The constraints on a talker's delay, which runs from capture until the sample leaves the mixer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DelayBudget {
    /// 60 or 150 ms, less the device delay and the clock error.
    pub deadline: Duration,
    /// How long before its play time a frame must arrive: the pipeline delay plus one block.
    pub lead_time: Duration,
}

/// Delays from capture until the sample leaves the mixer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DelayTarget {
    /// The delay that playout steers to; at most `limit`.
    pub target: Duration,
    /// A frame that cannot play within this delay is dropped.
    pub limit: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
struct Window {
    frame_count: u32,
    late_count: u32,
    max_age: Duration,
}

/// The arrival statistics of one path. Seed a new talker with a clone of the link's estimator.
#[derive(Clone, Debug, Default)]
pub struct DelayEstimator {
    peak_age: Duration,
    /// The most that `peak_age` may reach in the current window.
    peak_age_ceiling: Duration,
    frame_count: u16,
    remaining_lossy_frames: u16,
    window: Window,
    window_end: AudioTime,
    closed_windows: [Window; WINDOW_COUNT],
    /// The arrival age to allow for while the deadline is passed.
    extended_age: Option<Duration>,
}

impl DelayEstimator {
    /// Records the first copy of a frame, late or not. `age` runs from the capture of its first
    /// sample. `is_repair` is true for a retransmission or a redundant copy, whose age is ignored.
    pub fn record_arrival(
        &mut self,
        now: AudioTime,
        age: Duration,
        is_repair: bool,
        budget: DelayBudget,
    ) {
        if now >= self.window_end && self.window.frame_count >= MIN_WINDOW_FRAME_COUNT {
            self.close_window();
        }
        if self.window.frame_count == 0 {
            self.window_end = now + WINDOW_DURATION;
        }
        self.window.frame_count += 1;
        if is_repair {
            self.remaining_lossy_frames = LOSSY_FRAME_COUNT;
            return;
        }
        self.remaining_lossy_frames = self.remaining_lossy_frames.saturating_sub(1);
        self.frame_count = self.frame_count.saturating_add(1);
        self.window.max_age = self.window.max_age.max(age);
        if age + budget.lead_time > budget.deadline {
            self.window.late_count += 1;
        } else if age <= self.peak_age {
            self.peak_age -= (self.peak_age - age) / PEAK_DECAY_FRAME_COUNT;
        } else if self.frame_count < WARM_UP_FRAME_COUNT {
            self.peak_age = age;
        } else {
            self.peak_age = self.peak_age.max(age.min(self.peak_age_ceiling));
        }
    }

    pub fn get_target(&self, budget: DelayBudget) -> DelayTarget {
        if let Some(age) = self.extended_age {
            let target =
                (age + budget.lead_time + JITTER_MARGIN).max(budget.deadline).min(MAX_DELAY);
            return DelayTarget { target, limit: target };
        }
        let expects_repairs =
            self.remaining_lossy_frames > 0 || self.frame_count < WARM_UP_FRAME_COUNT;
        let margin = if expects_repairs { REPAIR_MARGIN } else { JITTER_MARGIN };
        let limit = budget.deadline.min(MAX_DELAY);
        DelayTarget { target: (self.peak_age + budget.lead_time + margin).min(limit), limit }
    }

    /// Returns whether the target is past the deadline because too many frames arrive late.
    pub fn is_extended(&self) -> bool {
        self.extended_age.is_some()
    }

    fn close_window(&mut self) {
        self.peak_age_ceiling = self.peak_age + MAX_PEAK_INCREASE;
        self.closed_windows.rotate_left(1);
        self.closed_windows[WINDOW_COUNT - 1] = std::mem::take(&mut self.window);
        let windows = &self.closed_windows;
        let is_extended = if self.is_extended() {
            let late_count: u32 = windows.iter().map(|window| window.late_count).sum();
            let frame_count: u32 = windows.iter().map(|window| window.frame_count).sum();
            late_count * 100 > frame_count * RESTORE_LATE_PERCENT
        } else {
            windows
                .iter()
                .all(|window| window.late_count * 100 > window.frame_count * EXTEND_LATE_PERCENT)
        };
        // The second greatest maximum ignores a single stall.
        let mut max_ages = windows.map(|window| window.max_age);
        max_ages.sort_unstable();
        self.extended_age = is_extended.then_some(max_ages[WINDOW_COUNT - 2]);
    }
}
