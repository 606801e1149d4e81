//! The applied view, and the bases of each relay's deltas.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{ApplyViewError, Revision, View, ViewUpdate};

/// Two relays send independent chains of deltas, which may skip different revisions. Each chain is
/// followed from its own base, and the newest view of any chain is applied.
#[derive(Default)]
pub(crate) struct ViewStore {
    pub applied: Option<Arc<View>>,
    /// The applied revisions that no relay has been told of, and when to tell them; oldest first.
    confirmations: VecDeque<(LocalTime, Revision)>,
    pub confirmed_revision: Option<Revision>,
    bases: BTreeMap<ConnectionId, Arc<View>>,
}

impl ViewStore {
    pub fn get_revision(&self) -> Option<Revision> {
        self.applied.as_ref().map(|view| view.revision)
    }

    /// By `due_at`, the speech that was mixed under older views has left the earpiece.
    pub fn schedule_confirmation(&mut self, due_at: LocalTime, revision: Revision) {
        self.confirmations.push_back((due_at, revision));
    }

    pub fn take_due_confirmation(&mut self, now: LocalTime) -> Option<Revision> {
        let pop_due = || self.confirmations.pop_front_if(|(due_at, _)| *due_at <= now);
        self.confirmed_revision = Some(std::iter::from_fn(pop_due).last()?.1);
        self.confirmed_revision
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.confirmations.front().map(|(due_at, _)| *due_at)
    }

    /// Records that `connection` attached with the applied view, and drops closed connections.
    pub fn add_connection(
        &mut self,
        connection: ConnectionId,
        is_open: impl Fn(ConnectionId) -> bool,
    ) {
        self.bases.retain(|connection, _| is_open(*connection));
        self.bases.extend(self.applied.clone().map(|view| (connection, view)));
    }

    /// Returns the view that `update` produces, if it is newer than the applied one.
    pub fn resolve_update(
        &mut self,
        connection: ConnectionId,
        update: &ViewUpdate,
    ) -> Result<Option<Arc<View>>, ApplyViewError> {
        let revision = update.get_revision();
        if let Some(applied) = self.applied.clone().filter(|view| view.revision == revision) {
            self.bases.insert(connection, applied);
            return Ok(None);
        }
        let is_newer = Some(revision) > self.get_revision();
        let mut views = self.applied.iter().chain(self.bases.values());
        let base = views.find(|view| Some(view.revision) == update.get_base_revision());
        match View::apply_update(base.map(Arc::as_ref), update).map(Arc::new) {
            Ok(view) => {
                self.bases.insert(connection, view.clone());
                Ok(is_newer.then_some(view))
            }
            Err(error) if is_newer => Err(error),
            Err(_) => Ok(None),
        }
    }
}
