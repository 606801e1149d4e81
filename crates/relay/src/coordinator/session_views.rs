//! What a relay knows of the views that one headset holds.

use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Revision, View};

#[derive(Default)]
pub(super) struct SessionViews {
    /// The base of the next update: the newest view that the headset has confirmed, or that has
    /// been sent reliably.
    pub base: Option<View>,
    /// The oldest revision that the headset has yet to confirm, and when it is overdue.
    awaited: Option<(LocalTime, Option<Revision>)>,
    /// The newest such revision, and its timeout.
    newest: Option<(Duration, Option<Revision>)>,
}

impl SessionViews {
    pub fn new(_attach: &quayvox_protocol::access::Attach) -> Self {
        Self::default()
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
