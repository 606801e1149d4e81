//! Asks a control node whether each change is in effect, as `ctl --wait` does.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_control::{Control, EffectTracker};
use quayvox_harness::HarnessTime;
use quayvox_harness::history::EffectRecord;
use quayvox_routing::{Revision, Snapshot, Version};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Bounds the cost of a run in which a relay stays down.
const MAX_PENDING_COUNT: usize = 32;

#[derive(Default)]
pub struct EffectPoller {
    /// The snapshot after the last change that has a tracker.
    snapshot: Snapshot,
    pending: VecDeque<(Revision, EffectTracker)>,
    next_poll_at: HarnessTime,
}

impl EffectPoller {
    pub fn poll_effects(
        &mut self,
        now: HarnessTime,
        control: &Control,
        effects: &mut Vec<EffectRecord>,
    ) {
        if now < self.next_poll_at || control.is_recovering() {
            return;
        }
        self.next_poll_at = now + POLL_INTERVAL;
        let (state, evidence) = (control.get_state(), control.capture_evidence());
        while self.snapshot.revision != state.snapshot.revision {
            let record = state.find_audit_record(Version(self.snapshot.revision.version.0 + 1));
            let Some(applied) =
                record.and_then(|record| self.snapshot.apply_delta(&record.delta).ok())
            else {
                self.snapshot = state.snapshot.clone();
                break;
            };
            let change = applied.delta.decode_change().expect("the delta has applied");
            let tracker = EffectTracker::new(&self.snapshot, &applied.snapshot, &change, &evidence);
            self.pending.push_front((applied.snapshot.revision, tracker));
            self.pending.truncate(MAX_PENDING_COUNT);
            self.snapshot = applied.snapshot;
        }
        self.pending.retain_mut(|(revision, tracker)| {
            let is_in_effect = tracker.check_effect(&evidence, &state.snapshot.topology);
            effects.extend(
                is_in_effect.then_some(EffectRecord { revision: *revision, reported_at: now }),
            );
            !is_in_effect
        });
    }
}
