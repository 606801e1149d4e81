//! Requests the frames that a trunk between sites has lost. See `journal/loss-repair.md`.

use std::time::Duration;

use quayvox_protocol::datagram::{Deadline, FrameId, Stamp};

use super::Forwarder;
use crate::DropReason;

const MAX_PENDING_NACK_COUNT: usize = 1024;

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
            let nacks = &mut self.trunks.trunks[trunk_index].pending_nacks;
            if nacks.len() >= MAX_PENDING_NACK_COUNT {
                return;
            }
            nacks.push_back(id);
            self.trunks.queue_trunk(trunk_index);
        }
    }

    pub(super) fn answer_trunk_nack(
        &mut self,
        trunk_index: usize,
        id: FrameId,
    ) -> Result<(), DropReason> {
        let handle = self.cache.find_cached(id).ok_or(DropReason::NotCached)?;
        self.trunks.queue_trunk(trunk_index);
        self.trunks.queue_frame(trunk_index, handle)
    }
}
