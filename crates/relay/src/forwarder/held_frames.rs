//! Frames whose grant is newer than the snapshot. They wait for the next one, until they expire.

use std::collections::VecDeque;

use quayvox_protocol::time::LocalTime;

use crate::worker::{Origin, StoredFrame};
use crate::{Counters, DropReason};

const MAX_FRAME_COUNT: usize = 2048;

/// The arguments of `Forwarder::accept_frame`.
pub(super) struct HeldFrame {
    pub frame: StoredFrame,
    pub origin: Origin,
    pub is_from_network: bool,
}

#[derive(Default)]
pub(super) struct HeldFrames(VecDeque<HeldFrame>);

impl HeldFrames {
    pub fn push_frame(
        &mut self,
        now: LocalTime,
        mut held: HeldFrame,
        counters: &mut Counters,
    ) -> Result<(), DropReason> {
        while self.0.pop_front_if(|held| held.frame.capture.is_expired(now)).is_some() {
            counters.count_drop(DropReason::NotRouted);
        }
        if self.0.len() >= MAX_FRAME_COUNT {
            return Err(DropReason::QueueFull);
        }
        held.frame.is_recovered = true;
        self.0.push_back(held);
        Ok(())
    }

    pub fn take_frames(&mut self) -> VecDeque<HeldFrame> {
        std::mem::take(&mut self.0)
    }
}
