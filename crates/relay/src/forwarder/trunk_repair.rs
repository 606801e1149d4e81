//! Requests the frames that a trunk between sites has lost. See `journal/loss-repair.md`.

use std::time::Duration;

use quayvox_protocol::datagram::{Deadline, FrameId, Record, Stamp};

use super::Forwarder;
use super::trunk_table::get_recipient;
use crate::DropReason;

impl Forwarder {
    /// Queues one NACK for each missing frame that directly precedes `stamp`. `repair_age` is the
    /// age of `stamp`'s frame one round trip from now.
    pub(super) fn request_missing_frames(
        &mut self,
        trunk_index: usize,
        stamp: &Stamp,
        repair_age: Duration,
    ) {
        for id in self.cache.iter_missing_predecessors(
            *stamp,
            Deadline::CrossSite.get_max_arrival_age().saturating_sub(repair_age),
        ) {
            self.trunks.queue_signal(trunk_index, Record::Nack(id));
        }
    }

    pub(super) fn answer_trunk_nack(
        &mut self,
        trunk_index: usize,
        id: FrameId,
    ) -> Result<(), DropReason> {
        let handle = self.cache.find_cached(id).ok_or(DropReason::NotCached)?;
        let trunk = &self.trunks.trunks[trunk_index];
        if let Some((line, entry)) =
            self.lines.find_line(trunk.line).zip(self.cache.get_entry(handle))
        {
            let stamp = &entry.frame.stamp;
            let (_, class) = self.table.find_audience(&stamp.route).unwrap_or_default();
            if !line.admits_repair((stamp, get_recipient(trunk)), class) {
                return Err(DropReason::LineFull);
            }
        }
        self.trunks.queue_trunk(trunk_index);
        self.trunks.queue_frame(trunk_index, handle)
    }
}
