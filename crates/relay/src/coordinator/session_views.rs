//! What a relay knows of the views that one headset holds.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_protocol::access::Attach;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Revision, View};

/// As many as a headset keeps.
const MAX_UNCONFIRMED_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct SessionViews {
    /// See `Attach::accepts_view_records`.
    pub accepts_records: bool,
    /// The revision of the last update that the forwarder was given.
    pub queued_revision: Option<Revision>,
    /// The views after `base`, which either relay may have delivered; oldest first.
    unconfirmed: VecDeque<View>,
    /// The base of the next update: the newest view that the headset has confirmed, or that has
    /// been sent reliably.
    pub base: Option<View>,
    /// The oldest revision that the headset has yet to confirm, and when it is overdue.
    awaited: Option<(LocalTime, Option<Revision>)>,
    /// The newest such revision, and its timeout.
    newest: Option<(Duration, Option<Revision>)>,
}

impl SessionViews {
    pub fn new(attach: &Attach) -> Self {
        Self { accepts_records: attach.accepts_view_records, ..Self::default() }
    }

    /// Keeps `view`, so that it becomes the base if a ping confirms it. An older headset keeps only
    /// the views that were sent reliably.
    pub fn add_unconfirmed(&mut self, view: View) {
        let newest = self.unconfirmed.back().map(|view| view.revision);
        if self.accepts_records && newest < Some(view.revision) {
            if self.unconfirmed.len() == MAX_UNCONFIRMED_COUNT {
                self.unconfirmed.pop_front();
            }
            self.unconfirmed.push_back(view);
        }
    }

    pub fn set_base(&mut self, view: View) {
        self.unconfirmed.retain(|other| other.revision > view.revision);
        self.base = Some(view);
    }

    /// Expects the headset to confirm `revision` within `timeout`. `None` stands for any view.
    pub fn await_revision(
        &mut self,
        now: LocalTime,
        revision: Option<Revision>,
        timeout: Duration,
    ) {
        self.awaited.get_or_insert((now + timeout, revision));
        self.newest = Some((timeout, revision));
    }

    pub fn record_confirmation(&mut self, now: LocalTime, applied: Revision) {
        while let Some(view) = self.unconfirmed.pop_front_if(|view| view.revision <= applied) {
            if view.revision == applied {
                self.base = Some(view);
            }
        }
        self.newest.take_if(|(_, revision)| *revision <= Some(applied));
        if self.awaited.is_some_and(|(_, revision)| revision <= Some(applied)) {
            self.awaited = self.newest.map(|(timeout, revision)| (now + timeout, revision));
        }
    }

    /// Returns whether a confirmation is overdue. The next update is then a whole view.
    pub fn take_overdue(&mut self, now: LocalTime) -> bool {
        let is_overdue = self.awaited.take_if(|(deadline, _)| *deadline <= now).is_some();
        self.base.take_if(|_| is_overdue);
        is_overdue
    }
}
