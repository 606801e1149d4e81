//! How far the archives have got, and which requests must wait for them.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use quayvox_control::{
    AuditLog, AuditSegment, Command, MAX_AUDIT_SIZE, Request, ScheduledRun, State,
};
use quayvox_routing::Revision;

use crate::administration_archive;

pub const OVERDUE_MESSAGE: &str = "the control node cannot write to data_dir/audit-archive, and further \
                                   changes would lose audit records; free some space";
/// In bytes. A segment is archived once it precedes this much of the log.
pub const ARCHIVAL_THRESHOLD: usize = MAX_AUDIT_SIZE / 2;
/// In bytes. A larger change could drop records before the archive is seen to be overdue.
const MAX_CHANGE_SIZE_WHILE_FAILING: usize = 1 << 20;
/// An audit record holds a change and its inverse, in which each move is two operations.
const RECORD_SIZE_FACTOR: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ArchiveStatus {
    #[default]
    Healthy,
    Failing,
    /// Further changes would soon drop records that are not archived, so the node refuses them.
    Overdue,
}

impl ArchiveStatus {
    /// Refuses only new routing changes: schedules must run, and operators must sign in.
    pub fn allows_request(self, request: &Request) -> bool {
        match (self, &request.command) {
            (Self::Failing, Some(Command::Change(change))) => {
                change.change.len() <= MAX_CHANGE_SIZE_WHILE_FAILING
            }
            (Self::Overdue, Some(Command::Change(_) | Command::Schedule(_))) => false,
            _ => true,
        }
    }
}

/// The segments that the log has dropped, perhaps between two polls of the archive. Clones share it.
#[derive(Clone, Default)]
pub struct SegmentQueue(Arc<Mutex<Vec<Arc<AuditSegment>>>>);

impl SegmentQueue {
    pub fn push_segment(&self, segment: Arc<AuditSegment>) {
        self.0.lock().expect("no panic while locked").push(segment);
    }

    pub fn take_segments(&self) -> Vec<Arc<AuditSegment>> {
        std::mem::take(&mut self.0.lock().expect("no panic while locked"))
    }
}

/// Up to where the archive holds every record.
#[derive(Default)]
pub struct ArchiveProgress {
    revision: Mutex<Revision>,
    /// An index in the administration log.
    pub administration_count: AtomicU64,
}

impl ArchiveProgress {
    /// Returns false for a request whose record could displace records that are not archived.
    /// Scheduled runs follow each other faster than the archive's status is updated.
    pub fn has_capacity_for(&self, state: &State, request: &Request) -> bool {
        let archived_count = self.administration_count.load(Ordering::Relaxed);
        if !administration_archive::has_capacity_for(
            &state.administration_log,
            archived_count,
            request,
        ) {
            return false;
        }
        let Some(Command::RunScheduled(ScheduledRun { change: Some(change), .. })) =
            &request.command
        else {
            return true;
        };
        let record_size =
            (RECORD_SIZE_FACTOR * change.change.len()).min(MAX_AUDIT_SIZE - ARCHIVAL_THRESHOLD);
        let displaced = state.audit.iter_segments_beyond(MAX_AUDIT_SIZE - record_size).last();
        let archived = *self.revision.lock().expect("no panic while locked");
        displaced.is_none_or(|segment| segment.get_last_revision() <= archived)
    }

    pub fn record_success(&self, audit: &AuditLog) {
        let last = audit.iter_segments_beyond(ARCHIVAL_THRESHOLD).last();
        *self.revision.lock().expect("no panic while locked") =
            last.map(|segment| segment.get_last_revision()).unwrap_or_default();
    }
}
