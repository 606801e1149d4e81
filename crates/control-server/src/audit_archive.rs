//! Copies audit records to files in `data_dir`, long before the replicated state drops them.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant};

use quayvox_control::{AuditLog, AuditRecord, AuditSegment};
use quayvox_routing::Revision;

use crate::Server;
use crate::administration_archive::AdministrationArchive;
use crate::analysis::audit_format::{describe_record, write_csv};
use crate::archive_status::{ARCHIVAL_THRESHOLD, ArchiveStatus};
use crate::archive_verification::set_damaged_files_aside;
use crate::compressed_file::write_compressed_file;
use crate::handle::Input;
use crate::route_archive::write_due_copy;

const DIRECTORY_NAME: &str = "audit-archive";
const VERIFICATION_INTERVAL: Duration = Duration::from_hours(24);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub fn archive_old_records(server: Arc<Server>) {
    let mut archive = Archive::new(server.data_directory.join(DIRECTORY_NAME), ARCHIVAL_THRESHOLD);
    let mut has_copy_failed = false;
    let mut next_verification_at = Instant::now();
    loop {
        if Instant::now() >= next_verification_at {
            next_verification_at += VERIFICATION_INTERVAL;
            archive.verify_files(&server.data_directory);
        }
        let state = server.control.get_state();
        let audit = state.audit.clone();
        archive.displaced_segments.extend(state.displaced_segments.take_segments());
        archive.administration.set_log(state.administration_log.clone());
        drop(state);
        let status = archive.archive_log(&audit);
        // Its failure loses no audit record, so it must hold back no change.
        let result = write_due_copy(&server.data_directory, &audit, ARCHIVAL_THRESHOLD);
        if let (false, Err(error)) =
            (std::mem::replace(&mut has_copy_failed, result.is_err()), result)
        {
            tracing::error!("cannot write to data_dir/route-archive: {error:#}");
        }
        let archived_count = archive.administration.get_archived_count();
        server
            .control
            .archive_progress
            .administration_count
            .store(archived_count, Ordering::Relaxed);
        if status == ArchiveStatus::Healthy {
            server.control.archive_progress.record_success(&audit);
        }
        server.control.send_input(Input::SetArchiveStatus(status));
        sleep(POLL_INTERVAL);
    }
}

#[derive(Default)]
struct Archive {
    directory: PathBuf,
    /// See [`ARCHIVAL_THRESHOLD`].
    threshold: usize,
    archived_digests: HashSet<u64>,
    /// The log at the last successful poll. A checkpoint can drop segments before they are due.
    previous_log: AuditLog,
    displaced_segments: Vec<Arc<AuditSegment>>,
    administration: AdministrationArchive,
    status: ArchiveStatus,
}

impl Archive {
    fn new(directory: PathBuf, threshold: usize) -> Self {
        Self { directory, threshold, ..Self::default() }
    }

    /// The next `archive_log` writes a damaged file again, if the state still holds its records.
    fn verify_files(&mut self, data_directory: &Path) {
        if set_damaged_files_aside(&self.directory, data_directory) > 0 {
            self.archived_digests.clear();
            self.administration = AdministrationArchive::default();
        }
    }

    fn archive_log(&mut self, audit: &AuditLog) -> ArchiveStatus {
        let result = self
            .write_due_segments(audit)
            .and_then(|()| self.administration.write_due_records(&self.directory));
        let is_overdue = audit
            .iter_segments_beyond(self.threshold * 3 / 2)
            .any(|segment| !self.archived_digests.contains(&segment.digest));
        let status = match result {
            Ok(()) => ArchiveStatus::Healthy,
            Err(_) if is_overdue => ArchiveStatus::Overdue,
            Err(_) => ArchiveStatus::Failing,
        };
        let directory = &self.directory;
        match result {
            _ if status == self.status => {}
            Ok(()) => tracing::info!("audit archive writes succeed again"),
            Err(error) => {
                tracing::error!(?status, "cannot archive audit records in {directory:?}: {error:#}")
            }
        }
        self.status = status;
        status
    }

    fn write_due_segments(&mut self, audit: &AuditLog) -> anyhow::Result<()> {
        let iter_due = || audit.iter_segments_beyond(self.threshold);
        let first_revision = match audit.get_segments().front() {
            Some(segment) => Some(segment.get_base_revision()),
            None => audit.iter().next().map(|record| record.delta.get_base_revision()),
        };
        let previous = self.previous_log.get_segments().iter();
        let dropped =
            previous.take_while(|segment| Some(segment.get_last_revision()) <= first_revision);
        for segment in dropped.chain(&self.displaced_segments).chain(iter_due()) {
            if !self.archived_digests.contains(&segment.digest) {
                write_segment(&self.directory, segment)?;
                self.archived_digests.insert(segment.digest);
            }
        }
        self.archived_digests = iter_due().map(|segment| segment.digest).collect();
        self.previous_log = audit.clone();
        self.displaced_segments.clear();
        Ok(())
    }
}

fn write_segment(directory: &Path, segment: &AuditSegment) -> anyhow::Result<()> {
    let digest = segment.digest as u32;
    write_records(directory, segment.get_last_revision(), digest, || segment.decode_records())
}

fn write_records(
    directory: &Path,
    last_revision: Revision,
    digest: u32,
    load_records: impl FnOnce() -> Vec<Arc<AuditRecord>>,
) -> anyhow::Result<()> {
    let Revision { lineage, version } = last_revision;
    let name = format!("{:010}-{:012}-{digest:08x}.csv.gz", lineage.0, version.0);
    let path = directory.join(name);
    if path.try_exists()? {
        return Ok(());
    }
    let records = load_records();
    let csv = write_csv(
        records.iter().filter_map(|record| describe_record(record, usize::MAX, |_| true)),
        &[],
        None,
    )?;
    write_compressed_file(&path, &csv)
}

#[cfg(test)]
mod tests {
    use quayvox_control::{Command, MAX_AUDIT_SIZE, Request, ScheduledRun, State};

    use super::*;
    use crate::archive_status::ArchiveProgress;

    fn add_users(state: &mut State, indexes: std::ops::Range<usize>) {
        for index in indexes {
            let operation = quayvox_routing::Operation::add_user(&format!("user{index}"));
            let change = quayvox_routing::Change::from(operation);
            state
                .apply_request(&quayvox_control::Request::new(index.to_string(), &change))
                .unwrap();
        }
    }

    #[test]
    fn failing_archive_is_overdue_before_the_state_drops_a_record() {
        let (file, mut state) = (tempfile::NamedTempFile::new().unwrap(), State::default());
        add_users(&mut state, 0..5000);
        let threshold = state.audit.get_size() * 9 / 10;
        let mut archive = Archive::new(file.path().into(), threshold);
        assert_eq!(archive.archive_log(&state.audit), ArchiveStatus::Failing);

        add_users(&mut state, 5000..8000);
        assert!(state.audit.get_size() < 2 * threshold);
        assert_eq!(archive.archive_log(&state.audit), ArchiveStatus::Overdue);

        let directory = tempfile::tempdir().unwrap();
        archive.directory = directory.path().into();
        assert_eq!(archive.archive_log(&state.audit), ArchiveStatus::Healthy);
    }

    #[test]
    fn failing_archive_refuses_large_changes_first_and_never_a_scheduled_run() {
        let create_request = |operation_count| {
            let operations = vec![quayvox_routing::Operation::add_user("anna"); operation_count];
            Request::new("key", &quayvox_routing::Change { operations })
        };
        let scheduled_run = Request::new("key", Command::RunScheduled(Default::default()));
        let requests = [scheduled_run, create_request(1), create_request(200_000)];
        for (status, expected) in [
            (ArchiveStatus::Healthy, [true, true, true]),
            (ArchiveStatus::Failing, [true, true, false]),
            (ArchiveStatus::Overdue, [true, false, false]),
        ] {
            assert_eq!(requests.each_ref().map(|request| status.allows_request(request)), expected);
        }
    }

    #[test]
    fn scheduled_runs_wait_for_the_archive_before_they_drop_a_record() {
        use quayvox_control::{ChangeCommand, ScheduledChange};
        use quayvox_routing::{Change, Operation};
        let (progress, mut state, name) =
            (ArchiveProgress::default(), State::default(), "n".repeat(128));
        state
            .apply_request(&Request::new("user", &Change::from(Operation::add_user(&name))))
            .unwrap();
        let change =
            ChangeCommand::new(&Change { operations: vec![Operation::mute_user(&name); 8000] });
        let refused = (0..100).find_map(|index| {
            let id = index.to_string();
            let schedule = ScheduledChange { id: id.clone(), ..Default::default() };
            state.apply_request(&Request::new(&id, Command::Schedule(schedule))).unwrap();
            let run = ScheduledRun { id, change: Some(change.clone()), ..Default::default() };
            let request = Request::new(format!("run {index}"), Command::RunScheduled(run));
            if !progress.has_capacity_for(&state, &request) {
                return Some(request);
            }
            state.apply_request(&request).unwrap();
            None
        });
        assert_eq!(state.audit.iter().next().unwrap().key, "user");
        assert!(state.audit.get_size() > MAX_AUDIT_SIZE * 9 / 10);
        progress.record_success(&state.audit);
        assert!(progress.has_capacity_for(&state, &refused.unwrap()));
    }

    #[test]
    fn each_change_is_in_the_archive_or_in_the_trimmed_state() {
        let (directory, change_count) = (tempfile::tempdir().unwrap(), 5000);
        let mut state = State::default();
        add_users(&mut state, 0..change_count);
        let recent_size = state.audit.get_size() / 2;
        let mut archive = Archive::new(directory.path().into(), recent_size);
        assert_eq!(archive.archive_log(&state.audit), ArchiveStatus::Healthy);
        let first_file = directory.path().read_dir().unwrap().next().unwrap().unwrap().path();
        std::fs::write(first_file, "damaged").unwrap();
        archive.verify_files(tempfile::tempdir().unwrap().path());
        assert_eq!(archive.archive_log(&state.audit), ArchiveStatus::Healthy);
        state.trim_audit(recent_size);
        assert!(count_archived_changes(directory.path()) > 0);
        assert_eq!(
            count_archived_changes(directory.path()) + state.audit.iter().count(),
            change_count
        );

        state.trim_audit(recent_size / 4);
        assert_eq!(archive.archive_log(&state.audit), ArchiveStatus::Healthy);
        assert_eq!(
            count_archived_changes(directory.path()) + state.audit.iter().count(),
            change_count
        );
    }

    #[test]
    fn records_that_enter_and_leave_the_log_between_two_polls_are_archived() {
        use quayvox_routing::{Change, Operation};
        let (directory, mut state) = (tempfile::tempdir().unwrap(), State::default());
        let name = format!("user{}", "n".repeat(124));
        state
            .apply_request(&Request::new("user", &Change::from(Operation::add_user(&name))))
            .unwrap();
        let change = Change { operations: vec![Operation::mute_user(&name); 8000] };
        for index in 0..70 {
            state.apply_request(&Request::new(index.to_string(), &change)).unwrap();
        }
        assert_ne!(state.audit.iter().next().unwrap().key, "user");
        let mut archive = Archive::new(directory.path().into(), MAX_AUDIT_SIZE);
        archive.displaced_segments.extend(state.audit.take_displaced_segments());
        assert_eq!(archive.archive_log(&state.audit), ArchiveStatus::Healthy);
        assert_eq!(count_archived_changes(directory.path()), 1);
    }

    fn count_archived_changes(directory: &Path) -> usize {
        let texts = directory.read_dir().unwrap().map(|entry| {
            let file = std::fs::File::open(entry.unwrap().path()).unwrap();
            std::io::read_to_string(flate2::read::GzDecoder::new(file)).unwrap()
        });
        String::from_iter(texts).matches(",add user user").count()
    }
}
