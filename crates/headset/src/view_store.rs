//! The applied view, and the bases of each relay's deltas.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{ApplyViewError, Revision, View, ViewUpdate};

/// Two relays send independent chains of deltas, which may skip different revisions. Each chain is
/// followed from its own base, and the newest view of any chain is applied.
#[derive(Default)]
pub(crate) struct ViewStore {
    pub applied: Option<Arc<View>>,
    bases: BTreeMap<ConnectionId, Arc<View>>,
}

impl ViewStore {
    pub fn get_revision(&self) -> Option<Revision> {
        self.applied.as_ref().map(|view| view.revision)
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
