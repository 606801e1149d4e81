//! The delay target under clean, lossy, stalled and slow paths.

use std::time::Duration;

use quayvox_audio::{AudioTime, DelayBudget, DelayEstimator, FRAME_DURATION};

const BUDGET: DelayBudget =
    DelayBudget { deadline: Duration::from_millis(54), lead_time: Duration::from_millis(9) };

#[derive(Default)]
struct Path {
    estimator: DelayEstimator,
    now: AudioTime,
}

impl Path {
    /// Records `frame_count` arrivals, and returns the target and the limit in milliseconds.
    fn receive_frames(&mut self, frame_count: usize, age_ms: u64, is_repair: bool) -> (u128, u128) {
        for _ in 0..frame_count {
            self.now = self.now + FRAME_DURATION;
            self.estimator.record_arrival(
                self.now,
                Duration::from_millis(age_ms),
                is_repair,
                BUDGET,
            );
        }
        let delay = self.estimator.get_target(BUDGET);
        (delay.target.as_millis(), delay.limit.as_millis())
    }
}

#[test]
fn reserves_time_for_repairs_only_on_a_lossy_path() {
    let mut path = Path::default();
    assert_eq!(path.receive_frames(100, 25, false), (36, 54));
    assert_eq!(path.receive_frames(200, 90, true), (54, 54));
    assert_eq!(path.receive_frames(300, 25, false), (36, 54));
}

#[test]
fn ignores_one_stall() {
    let mut path = Path::default();
    let steady_delay = path.receive_frames(100, 25, false);
    assert_eq!(path.receive_frames(15, 250, false), steady_delay);
    assert_eq!(path.receive_frames(50, 25, false), steady_delay);
}

#[test]
fn passes_the_deadline_only_while_frames_keep_arriving_late() {
    let mut path = Path::default();
    path.receive_frames(100, 25, false);
    assert_eq!(path.receive_frames(90, 100, false), (36, 54));
    assert_eq!(path.receive_frames(20, 100, false), (111, 111));
    assert_eq!(path.receive_frames(110, 290, false), (270, 270));
    assert_eq!(path.receive_frames(125, 25, false), (36, 54));
}
