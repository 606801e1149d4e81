//! The routes before an audit log's oldest records. Dropping records advances them, which costs as much
//! as applying those records did. So that is left to the first reader, usually a checkpoint's job.

use std::sync::{Arc, Mutex, OnceLock};

use quayvox_routing::Snapshot;

use crate::AuditSegment;

#[derive(Clone)]
pub(super) struct AuditBase(Arc<LazyRoutes>);

struct LazyRoutes {
    /// `None` if a record does not apply.
    routes: OnceLock<Option<Snapshot>>,
    /// The previous base and the records after it, until `routes` is set.
    source: Mutex<Option<(AuditBase, Arc<AuditSegment>)>>,
}

impl From<Snapshot> for AuditBase {
    fn from(snapshot: Snapshot) -> Self {
        Self(Arc::new(LazyRoutes { routes: Some(snapshot).into(), source: Mutex::default() }))
    }
}

impl PartialEq for AuditBase {
    fn eq(&self, other: &Self) -> bool {
        self.get_routes() == other.get_routes()
    }
}

impl std::fmt::Debug for AuditBase {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get_routes().fmt(formatter)
    }
}

impl AuditBase {
    /// Returns the base after `segment`, in constant time.
    pub fn advance_lazily(self, segment: Arc<AuditSegment>) -> Self {
        Self(Arc::new(LazyRoutes { routes: OnceLock::new(), source: Some((self, segment)).into() }))
    }

    pub fn get_routes(&self) -> Option<&Snapshot> {
        let routes = self.0.routes.get_or_init(|| self.replay_segments());
        let source = self.0.source.lock().expect("no panic while locked").take();
        drop(source);
        routes.as_ref()
    }

    fn replay_segments(&self) -> Option<Snapshot> {
        let (mut base, mut segments) = (self.clone(), Vec::new());
        while let Some((previous, segment)) = base.clone_source() {
            base = previous;
            segments.push(segment);
        }
        segments.iter().rev().try_fold(base.0.routes.get()?.clone()?, |routes, segment| {
            let deltas =
                Vec::from_iter(segment.decode_records().iter().map(|record| record.delta.clone()));
            Some(routes.apply_deltas(&deltas).ok()?.snapshot)
        })
    }

    fn clone_source(&self) -> Option<(Self, Arc<AuditSegment>)> {
        self.0.source.lock().expect("no panic while locked").clone()
    }
}
