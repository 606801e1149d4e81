//! Keeps a step of the cluster's time out of running bursts, where it would look like a pause.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use quayvox_protocol::recording::{ClockOffset, Evidence, FrameRun, Span};

use super::feed_clock::MAX_SKEW_MS;

/// A burst without frames for this long has ended.
const BURST_TIMEOUT_MS: i64 = 5000;

#[derive(Clone, Copy)]
struct BurstOffset {
    first_sequence: u32,
    offset: ClockOffset,
    /// On the relay's monotonic clock.
    end_ms: i64,
}

#[derive(Default)]
pub(super) struct BurstOffsets {
    /// The newest burst of each talker and stream.
    bursts: BTreeMap<(u32, u32), BurstOffset>,
}

impl BurstOffsets {
    /// Shifts the runs of `encoded`, to which recorders add `offset`, so that each burst keeps the offset
    /// of its first run. A step above [`MAX_SKEW_MS`] corrects a wrong time, and applies at once.
    pub fn adjust_runs(&mut self, encoded: &mut Bytes, offset: ClockOffset) {
        let mut evidence = Evidence::decode(&encoded[..]).expect("this relay encoded the batch");
        let mut has_changed = false;
        for FrameRun { span, .. } in &mut evidence.runs {
            let first_sequence = span.first_sequence.wrapping_sub(span.burst_index);
            let current = BurstOffset { first_sequence, offset, end_ms: span.get_end_ms() };
            let key = (span.source.talker, span.source.stream);
            let burst = self.bursts.entry(key).or_insert(current);
            let is_new_burst =
                span.burst_index < Span::MAX_BURST_INDEX && burst.first_sequence != first_sequence;
            if is_new_burst || burst.offset.0.abs_diff(offset.0) > MAX_SKEW_MS {
                *burst = current;
            }
            burst.end_ms = burst.end_ms.max(current.end_ms);
            span.time_ms += burst.offset.0 - offset.0;
            has_changed |= burst.offset != offset;
        }
        for coverage in &evidence.coverage {
            self.bursts.retain(|_, burst| coverage.until_ms < burst.end_ms + BURST_TIMEOUT_MS);
        }
        if has_changed {
            *encoded = evidence.encode_to_vec().into();
        }
    }
}
