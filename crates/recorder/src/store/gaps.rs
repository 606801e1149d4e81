//! Finds the batches that relays did not deliver to this recorder, so that partners are asked for them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use quayvox_node::files::{parse_file, write_private_file};
use quayvox_protocol::recording::{Coverage, GapRequest};
use quayvox_routing::NodeId;
use serde::{Deserialize, Serialize};

use super::Store;
use super::layout::MINUTE_MS;

const FILE_NAME: &str = "gaps.json";
/// A batch has frames and receipts that are dated up to this long before it.
pub(super) const MAX_RECORD_AGE_MS: i64 = MINUTE_MS;
/// A partner that is in contact with a relay has each of its batches within this time.
const MAX_DELIVERY_DELAY_MS: i64 = 5000;
/// Past it, a new gap is merged with an earlier one.
const MAX_GAP_COUNT: usize = 1000;

/// Returns [`Coverage::late_minutes`] for a batch that ends at `until_ms`, and has reports of `times_ms`.
pub fn collect_late_minutes(times_ms: impl Iterator<Item = i64>, until_ms: i64) -> Vec<i64> {
    let late = times_ms
        .filter(|time_ms| (0..until_ms.saturating_sub(MAX_RECORD_AGE_MS)).contains(time_ms));
    BTreeSet::from_iter(late.map(|time_ms| time_ms / MINUTE_MS)).into_iter().collect()
}

/// The nodes that the present topology assigns to this recorder.
#[derive(Default)]
pub struct RecordSources {
    pub partners: Vec<NodeId>,
    /// Whether each sending relay is silent.
    pub relays: BTreeMap<NodeId, bool>,
}

/// What is left to copy from `partner`. The other fields are those of [`GapRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    pub partner: u32,
    relay: u32,
    from_ms: i64,
    until_ms: i64,
    position_ms: i64,
}

impl Gap {
    pub fn to_request(self) -> GapRequest {
        let Self { relay, from_ms, until_ms, position_ms, .. } = self;
        GapRequest { relay, from_ms, until_ms, position_ms }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct LastBatch {
    incarnation: u64,
    number: u64,
    until_ms: i64,
    /// The end of the last gap that was added for the relay's silence since this batch.
    silent_until_ms: Option<i64>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct GapTracker {
    last_batches: BTreeMap<u32, LastBatch>,
    pub gaps: Vec<Gap>,
    /// See `BackfillPage::former_relays`.
    #[serde(default)]
    pub former_relays: BTreeMap<u32, i64>,
}

impl GapTracker {
    pub fn read_file(directory: &Path) -> Self {
        let path = directory.join(FILE_NAME);
        if !path.exists() {
            return Self::default();
        }
        parse_file(&path, "gap list", |text| serde_json::from_str(text))
            .inspect_err(|error| tracing::warn!(%error, "earlier gaps will not be copied"))
            .unwrap_or_default()
    }

    /// Moves the gap of `request` to `position_ms`, or removes it. Returns false if there is none.
    pub fn set_position(
        &mut self,
        partner: NodeId,
        request: GapRequest,
        position_ms: Option<i64>,
    ) -> bool {
        let mut is_found = false;
        self.gaps.retain_mut(|gap| {
            if gap.partner == partner.0 && gap.to_request() == request {
                (is_found, gap.position_ms) = (true, position_ms.unwrap_or(i64::MIN));
            }
            gap.position_ms > gap.from_ms.saturating_sub(MAX_RECORD_AGE_MS)
        });
        is_found
    }

    /// Adds a gap for each minute under which the missed batches in `coverage` had late reports.
    pub fn add_late_minutes(
        &mut self,
        partner: NodeId,
        request: GapRequest,
        coverage: &[Coverage],
    ) {
        let missed = coverage.iter().filter(|batch| {
            batch.relay == request.relay
                && (request.from_ms..=request.until_ms).contains(&batch.until_ms)
        });
        for minute in missed.flat_map(|batch| &batch.late_minutes) {
            let from_ms = minute.saturating_mul(MINUTE_MS);
            self.add_gap(
                &[partner],
                GapRequest::LATE_REPORTS,
                from_ms,
                from_ms.saturating_add(MINUTE_MS),
            );
        }
    }

    fn add_gap(&mut self, partners: &[NodeId], relay: u32, from_ms: i64, until_ms: i64) {
        for &NodeId(partner) in partners.iter().filter(|_| from_ms < until_ms) {
            let is_full = self.gaps.len() >= MAX_GAP_COUNT;
            let is_mergeable = |gap: &mut Gap| {
                let is_adjacent = from_ms <= gap.until_ms && gap.from_ms <= until_ms;
                (gap.partner, gap.relay) == (partner, relay)
                    && (is_full || is_adjacent && gap.position_ms > gap.until_ms)
            };
            let (from_ms, until_ms) = (self.gaps.extract_if(.., is_mergeable))
                .fold((from_ms, until_ms), |(from_ms, until_ms), gap| {
                    (from_ms.min(gap.from_ms), until_ms.max(gap.until_ms))
                });
            let position_ms = until_ms.saturating_add(1);
            self.gaps.push(Gap { partner, relay, from_ms, until_ms, position_ms });
        }
    }

    fn add_coverage(&mut self, partners: &[NodeId], coverage: &Coverage) {
        let &Coverage { relay, incarnation, last_number: number, until_ms, .. } = coverage;
        let from_ms = match self.last_batches.get(&relay) {
            Some(last) if last.incarnation != incarnation => Some(last.until_ms),
            Some(last) if number <= last.number => return,
            Some(last) => (coverage.first_number > last.number + 1).then_some(last.until_ms),
            // The relay may have been added during an outage of this recorder.
            None => (self.last_batches.values().map(|last| last.until_ms))
                .chain(self.gaps.iter().map(|gap| gap.from_ms))
                .min(),
        };
        if let Some(from_ms) = from_ms {
            self.add_gap(partners, relay, from_ms, coverage.from_ms);
        }
        self.last_batches
            .insert(relay, LastBatch { incarnation, number, until_ms, silent_until_ms: None });
    }

    /// A relay that never returns sends no later batch that would show a gap.
    fn add_silent_relays(&mut self, sources: &RecordSources, until_ms: i64) {
        for (relay, mut last) in std::mem::take(&mut self.last_batches) {
            let is_silent = sources.relays.get(&NodeId(relay));
            let is_due = last.silent_until_ms.is_none_or(|time_ms| until_ms >= time_ms + MINUTE_MS);
            if is_silent.is_none_or(|is_silent| *is_silent && is_due) {
                let from_ms = last.silent_until_ms.replace(until_ms).unwrap_or(last.until_ms);
                self.add_gap(&sources.partners, relay, from_ms, until_ms);
            }
            match is_silent {
                Some(_) => _ = self.last_batches.insert(relay, last),
                None => _ = self.former_relays.insert(relay, last.until_ms),
            }
        }
    }

    /// Any present partner may have the `data_dir` of a replaced one.
    fn reassign_gaps(&mut self, partners: &[NodeId]) {
        let is_replaced =
            |gap: &mut Gap| !partners.is_empty() && !partners.contains(&NodeId(gap.partner));
        for gap in Vec::from_iter(self.gaps.extract_if(.., is_replaced)) {
            self.add_gap(partners, gap.relay, gap.from_ms, gap.until_ms);
        }
    }
}

impl Store {
    /// Call it with the relays' `coverage` of each write, before that write.
    pub fn update_gaps(
        &mut self,
        coverage: &[Coverage],
        sources: &RecordSources,
        confirmed_time_ms: Option<i64>,
    ) {
        let (retention_ms, tracker) = (self.get_retention_ms(), &mut self.gap_tracker);
        coverage.iter().for_each(|coverage| tracker.add_coverage(&sources.partners, coverage));
        if let Some(time_ms) = confirmed_time_ms {
            tracker.add_silent_relays(sources, time_ms - MAX_DELIVERY_DELAY_MS);
            tracker.reassign_gaps(&sources.partners);
            tracker.gaps.retain(|gap| gap.position_ms > time_ms - retention_ms);
            tracker.former_relays.retain(|_, until_ms| *until_ms > time_ms - retention_ms);
        }
    }

    /// Call it only after the queued records are synced. A stale `LastBatch` only widens the gap after
    /// a restart, so that is stored once a minute.
    pub(super) fn store_gaps(&mut self) -> io::Result<()> {
        let (current, stored) = (&self.gap_tracker, &self.stored_gap_tracker);
        let get_minute = |(relay, last): (&u32, &LastBatch)| (*relay, last.until_ms / MINUTE_MS);
        let [minutes, stored_minutes] =
            [current, stored].map(|tracker| tracker.last_batches.iter().map(get_minute));
        if current.gaps != stored.gaps || minutes.ne(stored_minutes) {
            write_private_file(&self.directory.join(FILE_NAME), &serde_json::to_vec(current)?)
                .map_err(io::Error::other)?;
            self.stored_gap_tracker = current.clone();
        }
        Ok(())
    }
}
