//! The restores of releases up to 0.2.1, each of which started a lineage. Recordings and name
//! histories from before such a restore are read through its record.

use imbl::OrdMap;
use prost::Message;
use quayvox_protocol::access::WireRevision;
use quayvox_routing::Revision;

use crate::{AdministrationRecord, Request, State};

const SUMMARY_PREFIX: &str = "restore ";
const FOREIGN_MARK: &str = "another cluster's ";

#[derive(Clone, PartialEq, Message)]
pub(in crate::state) struct LineageRestore {
    /// The first of the lineage.
    #[prost(message, required, tag = 1)]
    revision: WireRevision,
    #[prost(message, required, tag = 2)]
    backup_revision: WireRevision,
    /// The backup's ids are not this cluster's.
    #[prost(bool, tag = 3)]
    is_foreign: bool,
    #[prost(message, required, tag = 4)]
    pub record: AdministrationRecord,
}

impl LineageRestore {
    pub fn new(request: &Request, revision: Revision, backup: Revision, is_foreign: bool) -> Self {
        let mark = if is_foreign { FOREIGN_MARK } else { "" };
        let summary = format!("{SUMMARY_PREFIX}{mark}{backup} as lineage {}", revision.lineage);
        let (actor, time_ms) = (request.actor.clone(), request.time_ms);
        let record = AdministrationRecord { actor, time_ms, summary, is_time_unknown: false };
        Self { revision: revision.into(), backup_revision: backup.into(), is_foreign, record }
    }

    /// Reverses the summary of [`Self::new`], which is all that those releases stored.
    fn from_record(revision: Revision, record: &AdministrationRecord) -> Option<Self> {
        let (text, lineage) =
            record.summary.strip_prefix(SUMMARY_PREFIX)?.split_once(" as lineage ")?;
        (lineage.parse() == Ok(revision.lineage.0)).then_some(())?;
        let mut numbers = text.split(' ').filter_map(|word| word.parse::<u64>().ok());
        let (version, lineage) = (numbers.next()?, numbers.next()?);
        Some(Self {
            revision: revision.into(),
            backup_revision: Revision::new(lineage.try_into().ok()?, version).into(),
            is_foreign: text.starts_with(FOREIGN_MARK),
            record: record.clone(),
        })
    }
}

impl State {
    /// Takes the `stored` restores, or migrates those of a state that such a release encoded.
    pub(in crate::state) fn load_lineage_restores(&mut self, mut stored: Vec<LineageRestore>) {
        if stored.is_empty() {
            let log = &self.administration_log;
            let records = log.dropped.restores.iter().chain(log.iter().map(AsRef::as_ref));
            let records =
                Vec::from_iter(records.filter(|item| item.summary.starts_with(SUMMARY_PREFIX)));
            let revisions = self.snapshot.recovery.replaced_revisions.keys();
            stored.extend(revisions.filter_map(|revision| {
                records.iter().rev().find_map(|item| LineageRestore::from_record(*revision, item))
            }));
        }
        self.lineage_restores =
            OrdMap::from_iter(stored.into_iter().map(|item| (Revision::from(item.revision), item)));
    }

    /// Yields the revision and time of each such restore that the audit log continues from, oldest first.
    pub fn iter_restores(&self) -> impl Iterator<Item = (Revision, i64)> {
        let restores = self.lineage_restores.iter();
        restores
            .filter(|(revision, _)| self.audit.bases.contains_key(*revision))
            .map(|(revision, restore)| (*revision, restore.record.time_ms))
    }

    fn find_lineage_restore(&self, revision: Revision) -> Option<&LineageRestore> {
        let mut restores = self.lineage_restores.iter();
        Some(restores.find(|(first, _)| first.lineage == revision.lineage)?.1)
    }

    /// Returns the record of the restore that started the lineage of `revision`.
    pub fn find_restore_record(&self, revision: Revision) -> Option<&AdministrationRecord> {
        Some(&self.find_lineage_restore(revision)?.record)
    }

    /// Returns whether the lineage of `revision` started with another cluster's backup.
    pub fn is_foreign_restore(&self, revision: Revision) -> bool {
        self.find_lineage_restore(revision).is_some_and(|restore| restore.is_foreign)
    }

    /// Returns the revision of the backup with which the lineage of `revision` started.
    pub fn find_backup_revision(&self, revision: Revision) -> Option<Revision> {
        Some(self.find_lineage_restore(revision)?.backup_revision.into())
    }
}
