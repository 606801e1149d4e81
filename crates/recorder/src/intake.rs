//! The records that have arrived since the last write.

use quayvox_protocol::recording::{Evidence, RunBuilder};
use quayvox_routing::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::store::collect_late_minutes;

/// About 10 s of 100 talkers. A later copy of a frame is stored again, and removed by its reader.
const GENERATION_SIZE: usize = 50_000;
const MAX_CUE_LENGTH: usize = 32;

#[derive(Default)]
pub(crate) struct Intake {
    runs: RunBuilder,
    evidence: Evidence,
    /// The talker, stream, sequence and presence of a payload of recent frames; newest first.
    seen_frames: [FxHashSet<(u32, u32, u32, bool)>; 2],
    /// The end of the last coverage from each relay, which sends its backlog in order.
    pub covered_until_ms: FxHashMap<NodeId, i64>,
}

impl Intake {
    /// Converts the relay's times to the cluster's, and drops the other relay's copy of each frame.
    pub fn add_batch(&mut self, relay: NodeId, clock_offset_ms: i64, mut evidence: Evidence) {
        let convert_time = |time_ms: &mut i64| *time_ms = time_ms.saturating_add(clock_offset_ms);
        for mut run in evidence.runs.drain(..) {
            convert_time(&mut run.span.time_ms);
            if !run.span.is_valid() {
                continue;
            }
            if self.seen_frames[0].len() >= GENERATION_SIZE {
                self.seen_frames.swap(0, 1);
                self.seen_frames[0].clear();
            }
            for (span, payload) in run.iter_frames() {
                let source = span.source;
                let key = (source.talker, source.stream, span.first_sequence, payload.is_empty());
                if !self.seen_frames[1].contains(&key) && self.seen_frames[0].insert(key) {
                    self.runs.push_delayed_frame(span, payload, run.delay_ms);
                }
            }
        }
        for coverage in &mut evidence.coverage {
            coverage.relay = relay.0;
            let presence_times = coverage.presence.iter_mut().map(|record| &mut record.since_ms);
            presence_times
                .chain(coverage.revisions.iter_mut().map(|record| &mut record.since_ms))
                .chain([&mut coverage.from_ms, &mut coverage.until_ms])
                .for_each(convert_time);
            let times = evidence.receipts.iter().map(|receipt| receipt.span.time_ms);
            let times = times.chain(evidence.alarms.iter().map(|alarm| alarm.time_ms));
            coverage.late_minutes = collect_late_minutes(times, coverage.until_ms);
            self.covered_until_ms.insert(relay, coverage.until_ms);
        }
        evidence.receipts.retain(|receipt| {
            receipt.span.is_valid()
                && receipt.played_count <= receipt.span.frame_count
                && receipt.late_count.max(receipt.inaudible_count) <= receipt.played_count
        });
        evidence.alarms.retain(|alarm| {
            alarm.cue.len() <= MAX_CUE_LENGTH
                && alarm.cue.bytes().all(|byte| byte.is_ascii_alphanumeric())
        });
        self.evidence.append_records(evidence);
    }

    pub fn take_evidence(&mut self) -> Evidence {
        Evidence { runs: self.runs.take_runs(), ..std::mem::take(&mut self.evidence) }
    }
}
