//! Keeps a step of the cluster's time out of running bursts, where it would look like a pause, and
//! measures their real pauses.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use quayvox_protocol::recording::{ClockOffset, Evidence, FRAME_MS, FrameRun, MAX_SKEW_MS, Span};

/// A burst without frames for this long has ended.
const BURST_TIMEOUT_MS: i64 = 5000;
/// A relay that lacks more of a burst's first frames may have missed a pause.
const MAX_FIRST_INDEX: u32 = 5;

#[derive(Clone, Copy)]
struct BurstOffset {
    first_sequence: u32,
    offset: ClockOffset,
    /// On the relay's monotonic clock.
    end_ms: i64,
    /// On the same clock; `None` if this relay missed the start.
    start_ms: Option<i64>,
}

#[derive(Default)]
pub(super) struct BurstOffsets {
    /// The newest burst of each talker and stream.
    bursts: BTreeMap<(u32, u32), BurstOffset>,
}

impl BurstOffsets {
    /// Shifts the runs of `encoded`, to which recorders add `offset`, so that each burst keeps the offset
    /// of its first run. A step above [`MAX_SKEW_MS`] corrects a wrong time, and applies at once.
    /// Also sets [`FrameRun::delay_ms`].
    pub fn adjust_runs(&mut self, encoded: &mut Bytes, offset: ClockOffset) {
        let mut evidence = Evidence::decode(&encoded[..]).expect("this relay encoded the batch");
        for FrameRun { span, delay_ms, .. } in &mut evidence.runs {
            let first_sequence = span.first_sequence.wrapping_sub(span.burst_index);
            let start_ms = (span.burst_index <= MAX_FIRST_INDEX)
                .then(|| span.time_ms - i64::from(span.burst_index) * FRAME_MS);
            let current =
                BurstOffset { first_sequence, offset, end_ms: span.get_end_ms(), start_ms };
            let key = (span.source.talker, span.source.stream);
            let burst = self.bursts.entry(key).or_insert(current);
            let is_new_burst =
                span.burst_index < Span::MAX_BURST_INDEX && burst.first_sequence != first_sequence;
            if is_new_burst {
                *burst = current;
            } else if burst.offset.0.abs_diff(offset.0) > MAX_SKEW_MS {
                burst.offset = offset;
            }
            let index = span.first_sequence.wrapping_sub(burst.first_sequence);
            *delay_ms = burst
                .start_ms
                .map(|start_ms| span.time_ms - start_ms - i64::from(index) * FRAME_MS);
            burst.end_ms = burst.end_ms.max(current.end_ms);
            span.time_ms += burst.offset.0 - offset.0;
        }
        for coverage in &evidence.coverage {
            self.bursts.retain(|_, burst| coverage.until_ms < burst.end_ms + BURST_TIMEOUT_MS);
        }
        if !evidence.runs.is_empty() {
            *encoded = evidence.encode_to_vec().into();
        }
    }
}
