//! The applied view, and the bases of each relay's deltas.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{ApplyViewError, Revision, View, ViewUpdate};

use crate::talker_names::TalkerNames;

/// Covers the changes between two slow pings, at the highest rate at which relays get them.
const MAX_EARLIER_VIEW_COUNT: usize = 64;

/// Two relays send independent deltas, which may skip different revisions. A delta's base is the last
/// view that its relay sent reliably, or one that a ping confirmed. The newest view is applied.
#[derive(Default)]
pub(crate) struct ViewStore {
    pub applied: Option<Arc<View>>,
    /// The applied revisions that no relay has been told of, and when to tell them; oldest first.
    confirmations: VecDeque<(LocalTime, Revision)>,
    pub confirmed_revision: Option<Revision>,
    /// The newest unconfirmed revision that was not paced.
    urgent_revision: Option<Revision>,
    /// The last view that each relay sent reliably.
    bases: BTreeMap<ConnectionId, Arc<View>>,
    /// Those that preceded `applied`; oldest first.
    earlier_views: VecDeque<Arc<View>>,
    /// The update from a datagram that has overtaken its base.
    pub early_update: Option<ViewUpdate>,
    pub talker_names: TalkerNames,
}

impl ViewStore {
    pub fn get_revision(&self) -> Option<Revision> {
        self.applied.as_ref().map(|view| view.revision)
    }

    /// Returns the view that `view` replaces.
    pub fn set_applied(&mut self, view: Arc<View>) -> Option<Arc<View>> {
        let previous = self.applied.replace(view)?;
        if self.earlier_views.len() == MAX_EARLIER_VIEW_COUNT {
            self.earlier_views.pop_front();
        }
        self.earlier_views.push_back(previous.clone());
        Some(previous)
    }

    /// By `due_at`, the speech that was mixed under older views has left the earpiece.
    pub fn schedule_confirmation(&mut self, due_at: LocalTime, revision: Revision) {
        self.confirmations.push_back((due_at, revision));
    }

    /// Advances `confirmed_revision`. Returns whether it has reached a view that was not paced.
    pub fn confirm_due_views(&mut self, now: LocalTime) -> bool {
        while let Some((_, revision)) =
            self.confirmations.pop_front_if(|(due_at, _)| *due_at <= now)
        {
            self.confirmed_revision = Some(revision);
        }
        self.urgent_revision
            .take_if(|revision| Some(*revision) <= self.confirmed_revision)
            .is_some()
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

    /// Returns the view that `update` produces, if it is newer than the applied one. `connection` is
    /// `None` for an update from a datagram.
    pub fn resolve_update(
        &mut self,
        connection: Option<ConnectionId>,
        update: &ViewUpdate,
    ) -> Result<Option<Arc<View>>, ApplyViewError> {
        let revision = update.get_revision();
        if let Some(applied) = self.applied.clone().filter(|view| view.revision == revision) {
            self.bases.extend(connection.zip(Some(applied)));
            return Ok(None);
        }
        let is_newer = Some(revision) > self.get_revision();
        let mut views =
            self.applied.iter().chain(self.bases.values()).chain(self.earlier_views.iter().rev());
        let base = views.find(|view| Some(view.revision) == update.get_base_revision());
        match View::apply_update(base.map(Arc::as_ref), update).map(Arc::new) {
            Ok(view) => {
                self.bases.extend(connection.zip(Some(view.clone())));
                if is_newer && !update.is_paced {
                    self.urgent_revision = Some(revision);
                }
                Ok(is_newer.then_some(view))
            }
            Err(error) if is_newer => Err(error),
            Err(_) => Ok(None),
        }
    }
}
