//! Derives the checkpoints and indexes of the audit log before a request needs them.

use std::sync::Arc;
use std::time::Duration;

use crate::Server;
use crate::analysis::audit_reader::AuditCache;
use crate::state::NodeState;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Runs until the node shuts down.
pub fn index_periodically(server: Arc<Server>) {
    quayvox_node::process::lower_thread_priority();
    let mut indexed_digest = None;
    loop {
        std::thread::sleep(POLL_INTERVAL);
        let state = server.control.get_state();
        if state.is_shutting_down {
            return;
        }
        let digest = state.audit.get_segments().last().map(|segment| segment.digest);
        if std::mem::replace(&mut indexed_digest, digest) != digest {
            index_audit_log(&state, &server.audit_cache);
        }
        state.snapshot_cache.checkpoints.release_unused_snapshot();
    }
}

pub fn index_audit_log(state: &NodeState, audit_cache: &AuditCache) {
    state.topic_index.load_segments(state);
    audit_cache.load_segments(state);
    let cache = &state.snapshot_cache;
    cache
        .checkpoints
        .synchronize_with_log(state, |revision| cache.rebuild_snapshot(state, revision));
}
