//! The coordinator's named timers.

use quayvox_protocol::time::LocalTime;
use strum::{EnumCount, EnumIter};

#[derive(Clone, Copy, EnumCount, EnumIter)]
pub(super) enum Timer {
    /// Releases the deltas that concern only other sites.
    Release,
    /// Applies revisions whose disk write is overdue.
    Publish,
    /// Requests revisions that a peer has, and that have not arrived from the usual source.
    CatchUp,
    /// Opens and closes connections, and expires soft state.
    Maintenance,
    /// Tells this site's relays about this relay's headsets.
    MeshPresence,
    /// Tells other sites about this site's headsets.
    SitePresence,
    /// Recomputes the destinations and reachability of large channels.
    ChannelRefresh,
    /// Serves the headsets whose slots are due.
    Pacing,
    /// Tells the headsets whose slots are due of a drain or a new topology.
    Announcements,
    /// See `Coordinator::answer_attach`.
    HeldAttachments,
    /// Reports changed sessions to the control nodes.
    Report,
}

#[derive(Default)]
pub(super) struct Timers {
    deadlines: [Option<LocalTime>; Timer::COUNT],
    next_deadline: Option<LocalTime>,
}

impl Timers {
    /// Starts `timer`, unless it already has an earlier deadline.
    pub fn schedule(&mut self, timer: Timer, deadline: LocalTime) {
        for slot in [&mut self.deadlines[timer as usize], &mut self.next_deadline] {
            *slot = Some(slot.map_or(deadline, |earlier| earlier.min(deadline)));
        }
    }

    /// Stops `timer` if it is due, and returns whether it was.
    pub fn take_due(&mut self, timer: Timer, now: LocalTime) -> bool {
        let is_due = self.deadlines[timer as usize].is_some_and(|deadline| deadline <= now);
        if is_due {
            self.cancel(timer);
        }
        is_due
    }

    pub fn cancel(&mut self, timer: Timer) {
        self.deadlines[timer as usize] = None;
        self.next_deadline = self.deadlines.iter().flatten().min().copied();
    }

    pub fn get_next_deadline(&self) -> Option<LocalTime> {
        self.next_deadline
    }
}
