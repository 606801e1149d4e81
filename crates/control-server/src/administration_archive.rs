//! Copies administration records to the audit archive, long before the replicated state drops them.

use std::ops::Range;
use std::path::Path;

use data_encoding::HEXLOWER;
use quayvox_control::{AdministrationLog, Command, Request, hash_token};

use crate::analysis::audit_format::escape_formula;
use crate::analysis::to_timestamp;
use crate::compressed_file::write_compressed_file;

const RECORDS_PER_FILE: u64 = 1000;
/// A record is archived once this many follow it.
const ARCHIVAL_THRESHOLD: u64 = AdministrationLog::MAX_RECORD_COUNT as u64 / 2;
/// The rest of the log is for the requests that [`has_capacity_for`] never refuses.
const MAX_UNARCHIVED_COUNT: u64 = ARCHIVAL_THRESHOLD * 3 / 2;

/// Returns false for a request that can wait, if the log will soon drop records that are not archived.
pub fn has_capacity_for(log: &AdministrationLog, archived_count: u64, request: &Request) -> bool {
    let can_wait = match &request.command {
        Some(Command::Schedule(_) | Command::KeepScheduled(_) | Command::LogAdministration(_)) => {
            true
        }
        Some(Command::AddEnrolmentToken(token)) => token.user.is_some(),
        _ => false,
    };
    let Range { start, end } = log.get_indexes();
    !can_wait || end < archived_count.max(start) + MAX_UNARCHIVED_COUNT
}

#[derive(Default)]
pub struct AdministrationArchive {
    log: AdministrationLog,
    /// The index of the next record to archive.
    archived_count: u64,
}

impl AdministrationArchive {
    pub fn get_archived_count(&self) -> u64 {
        self.archived_count
    }

    pub fn set_log(&mut self, log: AdministrationLog) {
        // A restore can insert records before the archived ones.
        if log.get_record(self.archived_count) != self.log.get_record(self.archived_count) {
            self.archived_count = 0;
        }
        self.archived_count = self.archived_count.max(log.get_indexes().start);
        self.log = log;
    }

    pub fn write_due_records(&mut self, directory: &Path) -> anyhow::Result<()> {
        loop {
            let end = (self.archived_count + 1).next_multiple_of(RECORDS_PER_FILE);
            if end + ARCHIVAL_THRESHOLD > self.log.get_indexes().end {
                return Ok(());
            }
            // After a restart the log may hold only the end of a file, so the last record names it.
            let hash = hash_token(&self.format_csv(end - 1..end)?);
            let name = format!("administration-{end:012}-{}.csv.gz", HEXLOWER.encode(&hash[..4]));
            let path = directory.join(name);
            if !path.try_exists()? {
                write_compressed_file(
                    &path,
                    self.format_csv(self.archived_count..end)?.as_bytes(),
                )?;
            }
            self.archived_count = end;
        }
    }

    fn format_csv(&self, indexes: Range<u64>) -> anyhow::Result<String> {
        let mut writer = csv::Writer::from_writer(Vec::from("\u{feff}"));
        writer.write_record(["time", "actor", "summary"])?;
        for record in indexes.filter_map(|index| self.log.get_record(index)) {
            let time = match record.is_time_unknown {
                true => "unknown".into(),
                false => to_timestamp(record.time_ms).to_string(),
            };
            writer.write_record([&time, &escape_formula(&record.actor), &record.summary])?;
        }
        Ok(String::from_utf8(writer.into_inner()?)?)
    }
}

#[test]
fn each_record_is_archived_once_or_requests_wait() {
    let (directory, mut state) = (tempfile::tempdir().unwrap(), quayvox_control::State::default());
    let (mut archived_count, mut refusal_count) = (0, 0);
    for index in 0..80_000 {
        let summary = format!("note {index}");
        let request = Request::new(summary.clone(), Command::LogAdministration(summary));
        if !has_capacity_for(&state.administration_log, archived_count, &request) {
            let mut restarted = AdministrationArchive::default();
            restarted.set_log(state.administration_log.clone());
            restarted.write_due_records(directory.path()).unwrap();
            (archived_count, refusal_count) = (restarted.get_archived_count(), refusal_count + 1);
        }
        state.apply_request(&request).unwrap();
    }
    let paths = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
    let text = String::from_iter(std::collections::BTreeSet::from_iter(paths).iter().map(|path| {
        let file = std::fs::File::open(path).unwrap();
        std::io::read_to_string(flate2::read::GzDecoder::new(file)).unwrap()
    }));
    let indexes = text.lines().filter_map(|line| line.split_once(",note ")?.1.parse::<u64>().ok());
    assert!(indexes.eq(0..archived_count));
    let decoded = quayvox_control::State::decode(&state.encode()).unwrap();
    assert_eq!(decoded.administration_log.get_indexes(), 30_000..80_000);
    assert!(archived_count >= 30_000 && refusal_count < 10);
}
