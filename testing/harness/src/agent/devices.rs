//! Failures of the microphone, the earpiece and the talk button, and the client's detection of them.

use std::time::Duration;

use quayvox_headset::DeviceFaults;
use rand::RngExt;

use crate::history::{DeviceFailure, DeviceKind};
use crate::random::SeededRng;
use crate::time::HarnessTime;

/// The time within which `Headset::set_device_faults` requires a client to report a failure.
const MAX_DETECTION_US: u64 = 1_200_000;
/// The same for `Headset::set_suspected_faults`.
const SUSPICION_TIME: Duration = Duration::from_millis(100);

pub(super) struct Devices {
    /// Each failure that is not over, with the time of its detection.
    failures: Vec<(DeviceFailure, HarnessTime)>,
    /// When `detect_faults` is due.
    pub deadline: HarnessTime,
}

impl Devices {
    pub fn new() -> Self {
        Self { failures: Vec::new(), deadline: HarnessTime::NEVER }
    }

    pub fn add_failure(&mut self, failure: DeviceFailure, rng: &mut SeededRng) {
        let detected_at =
            HarnessTime(failure.interval.start.0 + rng.random_range(0..MAX_DETECTION_US));
        self.failures.push((failure, detected_at));
        self.deadline = self.deadline.min(detected_at).min(failure.interval.start + SUSPICION_TIME);
    }

    #[inline]
    pub fn is_working(&self, now: HarnessTime, device: DeviceKind) -> bool {
        !self
            .failures
            .iter()
            .any(|(failure, _)| failure.device == device && failure.interval.contains(now))
    }

    /// Returns the failures that the client suspects at `now`, and those that it has detected.
    pub fn detect_faults(&mut self, now: HarnessTime) -> [DeviceFaults; 2] {
        self.failures.retain(|(failure, _)| failure.interval.end > now);
        let changes = self.failures.iter().flat_map(|(failure, detected_at)| {
            [failure.interval.start + SUSPICION_TIME, *detected_at, failure.interval.end]
        });
        self.deadline = changes.filter(|&time| time > now).min().unwrap_or(HarnessTime::NEVER);
        [true, false].map(|includes_suspected| {
            let is_lost = |device| {
                self.failures.iter().any(|(failure, detected_at)| {
                    let is_suspected = failure.interval.start + SUSPICION_TIME <= now;
                    failure.device == device
                        && (*detected_at <= now || includes_suspected && is_suspected)
                })
            };
            DeviceFaults {
                is_microphone_lost: is_lost(DeviceKind::Microphone),
                is_earpiece_lost: is_lost(DeviceKind::Earpiece),
                is_talk_control_lost: is_lost(DeviceKind::TalkButton),
            }
        })
    }
}
