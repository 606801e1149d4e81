//! Evacuations with their roll calls. Updates merge in any order. See `journal/roll-call.md`.

use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use prost::Message;
use quayvox_protocol::evacuation::{
    Evacuation, EvacuationId, EvacuationOrder, RollCallEntry, RollCallKey, RollCallProgress,
};
use quayvox_routing::{Profile, SiteId, Snapshot, Topology, UserId, UserKind};

use super::alert_log::AlertEvent;
use super::validation::reject_as_invalid;
use crate::Rejection;

/// Each site keeps this many ended evacuations, as a relay does.
const RETAINED_ENDED_COUNT: usize = 16;

/// A dispatcher's statement about one user. Each is an entry of its own, with no subject, and the one with
/// the greatest `serial` counts. A withdrawal therefore outranks a concurrent mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub user: UserId,
    /// Even if the user is safe, and odd for a withdrawal.
    pub serial: u32,
}

impl Mark {
    /// Returns `None` for a device's entry.
    pub fn from_entry(entry: &RollCallEntry) -> Option<Self> {
        (entry.subject == 0).then_some(Self { user: UserId(entry.user), serial: entry.headset })
    }

    pub fn is_safe(self) -> bool {
        self.serial.is_multiple_of(2)
    }

    pub fn get_key(self) -> RollCallKey {
        (self.user.0, 0, self.serial)
    }

    pub(crate) fn build_entry(self, actor: &str, time_ms: i64) -> RollCallEntry {
        let progress =
            if self.is_safe() { RollCallProgress::MarkedSafe } else { RollCallProgress::Unreached };
        RollCallEntry {
            user: self.user.0,
            headset: self.serial,
            progress: progress.into(),
            progress_at_ms: time_ms,
            marked_by: Some(actor.into()),
            ..RollCallEntry::default()
        }
    }
}

/// An entry with the names that its ids had, which outlast a rename, a removal and a restore.
#[derive(Clone, PartialEq, Message)]
pub struct RollCallRow {
    #[prost(message, required, tag = 1)]
    pub entry: RollCallEntry,
    /// Empty if the node's routes lacked the user.
    #[prost(string, tag = 2)]
    pub name: String,
    #[prost(string, optional, tag = 3)]
    pub number: Option<String>,
    /// The label of a pooled device.
    #[prost(string, optional, tag = 4)]
    pub device: Option<String>,
    #[prost(bool, tag = 5)]
    pub is_guest: bool,
}

impl RollCallRow {
    fn new(entry: RollCallEntry, snapshot: &Snapshot) -> Self {
        let [user, subject] = [entry.user, entry.subject].map(|id| snapshot.users.get(&UserId(id)));
        let device = subject.filter(|subject| subject.kind == UserKind::Device);
        Self {
            name: user.map(|user| user.name.to_string()).unwrap_or_default(),
            number: user.and_then(|user| user.number.as_deref()).map(Into::into),
            device: device.map(|device| device.name.to_string()),
            is_guest: user.is_some_and(|user| user.profile == Profile::Guest),
            entry,
        }
    }

    /// Returns `None` if `other` adds nothing.
    fn build_merged(&self, other: &Self) -> Option<Self> {
        let mut entry = self.entry.clone();
        let adds_names = self.name.is_empty() && !other.name.is_empty();
        (entry.merge_entry(&other.entry) || adds_names)
            .then(|| Self { entry, ..if adds_names { other } else { self }.clone() })
    }
}

/// An evacuation with any subset of its rows.
#[derive(Clone, PartialEq, Message)]
pub struct EvacuationUpdate {
    #[prost(message, required, tag = 1)]
    pub evacuation: Evacuation,
    #[prost(string, tag = 2)]
    pub site_name: String,
    #[prost(message, repeated, tag = 3)]
    pub rows: Vec<RollCallRow>,
}

#[derive(Clone, PartialEq, Message)]
pub struct EvacuationUpdates {
    #[prost(message, repeated, tag = 1)]
    pub updates: Vec<EvacuationUpdate>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct EvacuationRecord {
    pub evacuation: Evacuation,
    pub site_name: String,
    pub rows: OrdMap<RollCallKey, Arc<RollCallRow>>,
}

impl EvacuationRecord {
    pub fn build_update(&self, rows: Vec<RollCallRow>) -> EvacuationUpdate {
        let Self { evacuation, site_name, .. } = self;
        EvacuationUpdate { evacuation: evacuation.clone(), site_name: site_name.clone(), rows }
    }

    /// A removed user keeps the name of an earlier row.
    pub fn build_row(&self, entry: RollCallEntry, snapshot: &Snapshot) -> RollCallRow {
        let user = entry.user;
        let mut row = RollCallRow::new(entry, snapshot);
        if row.name.is_empty() {
            let rows = self.rows.range((user, 0, 0)..=(user, u32::MAX, u32::MAX));
            row.name = rows.map(|(_, known)| &known.name).max().cloned().unwrap_or_default();
        }
        row
    }

    /// Returns whether `row` would add nothing.
    pub fn covers_row(&self, row: &RollCallRow) -> bool {
        self.rows.get(&row.entry.get_key()).is_some_and(|held| held.build_merged(row).is_none())
    }

    /// Returns the rows that `older` lacks, or has in another state.
    pub fn collect_changed_rows(&self, older: Option<&Self>) -> Vec<RollCallRow> {
        let older_rows = older.map(|older| older.rows.clone()).unwrap_or_default();
        older_rows.diff(&self.rows).filter_map(get_new_value).cloned().collect()
    }

    pub fn find_latest_mark(&self, user: UserId) -> Option<Mark> {
        let (_, row) = self.rows.range((user.0, 0, 0)..=(user.0, 0, u32::MAX)).next_back()?;
        Mark::from_entry(&row.entry)
    }

    fn get_sort_key(&self) -> (u64, EvacuationId) {
        (self.evacuation.serial, self.evacuation.id)
    }

    fn describe(&self) -> String {
        let kind = if self.evacuation.is_drill { "evacuation drill" } else { "evacuation" };
        format!("{kind} {} of site {:?}", self.evacuation.id, self.site_name)
    }

    fn build_event(&self, verb: &str, order: &EvacuationOrder) -> AlertEvent {
        let summary = format!("{verb} {}", self.describe());
        AlertEvent { actor: order.name.clone(), time_ms: order.time_ms, summary }
    }

    /// Returns an event if `row` is a new mark.
    fn merge_row(&mut self, row: &RollCallRow) -> Option<AlertEvent> {
        let (key, entry) = (row.entry.get_key(), &row.entry);
        let held = self.rows.get(&key);
        let new_mark = Mark::from_entry(entry).filter(|_| held.is_none());
        let merged = held.map_or_else(|| Some(row.clone()), |held| held.build_merged(row))?;
        self.rows.insert(key, merged.into());
        new_mark.map(|mark| AlertEvent {
            actor: entry.marked_by().into(),
            time_ms: entry.progress_at_ms,
            summary: format!(
                "{} {:?} as safe in {}",
                if mark.is_safe() { "mark" } else { "unmark" },
                row.name,
                self.describe()
            ),
        })
    }
}

fn get_new_value<'a, K, V>(item: DiffItem<'_, 'a, K, Arc<V>>) -> Option<&'a V> {
    match item {
        DiffItem::Add(_, value) | DiffItem::Update { new: (_, value), .. } => Some(value),
        DiffItem::Remove(..) => None,
    }
}

/// Cloned in constant time.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct EvacuationLog(OrdMap<EvacuationId, Arc<EvacuationRecord>>);

impl EvacuationLog {
    pub fn get_record(&self, id: EvacuationId) -> Option<&EvacuationRecord> {
        self.0.get(&id).map(Arc::as_ref)
    }

    pub fn iter_records(&self) -> impl Iterator<Item = &EvacuationRecord> {
        self.0.values().map(Arc::as_ref)
    }

    pub fn iter_active(&self) -> impl Iterator<Item = &EvacuationRecord> {
        self.iter_records().filter(|record| record.evacuation.is_active())
    }

    /// Returns the records of `site`, oldest first.
    pub fn collect_site_records(&self, site: SiteId) -> Vec<&EvacuationRecord> {
        let records = self.0.range(EvacuationId::get_site_range(site));
        let mut records = Vec::from_iter(records.map(|(_, record)| &**record));
        records.sort_by_key(|record| record.get_sort_key());
        records
    }

    /// Yields the records that `older` lacks, or has in another state or with other rows.
    pub fn iter_changes<'a>(
        &'a self,
        older: &'a Self,
    ) -> impl Iterator<Item = &'a EvacuationRecord> {
        older.0.diff(&self.0).filter_map(get_new_value)
    }

    pub(super) fn iter_updates(&self) -> impl Iterator<Item = EvacuationUpdate> {
        self.iter_records().map(|record| record.build_update(record.collect_changed_rows(None)))
    }

    /// Returns the audit text of each start, mark and end that is new.
    pub(crate) fn merge_update(
        &mut self,
        update: &EvacuationUpdate,
        is_logged: bool,
    ) -> Vec<AlertEvent> {
        let (other, mut events) = (&update.evacuation, Vec::new());
        let mut record = self.get_record(other.id).cloned().unwrap_or_else(|| {
            let record = EvacuationRecord {
                evacuation: Evacuation { end: None, is_logged: false, ..other.clone() },
                site_name: update.site_name.clone(),
                rows: OrdMap::new(),
            };
            events.push(record.build_event("start", &other.start));
            record
        });
        if !self.0.contains_key(&other.id) && self.is_obsolete(&record) {
            return Vec::new();
        }
        record.evacuation.serving_sites.clear();
        if record.site_name.is_empty() {
            record.site_name.clone_from(&update.site_name);
        }
        events.extend(update.rows.iter().filter_map(|row| record.merge_row(row)));
        if let Some(end) = other.end.as_ref().filter(|_| record.evacuation.is_active()) {
            // Two nodes may have signed the same start, and the end's signature covers one of those.
            record.evacuation =
                Evacuation { is_logged: false, serving_sites: Vec::new(), ..other.clone() };
            events.push(record.build_event("end", end));
        }
        record.evacuation.is_logged |=
            is_logged && record.evacuation.is_active() == other.is_active();
        self.0.insert(other.id, record.into());
        for (_, id) in self.collect_ended(other.get_site()).iter().rev().skip(RETAINED_ENDED_COUNT)
        {
            self.0.remove(id);
        }
        events
    }

    /// Rejects the removal of a site with an active evacuation, which nobody could end afterwards.
    pub(super) fn check_sites(&self, before: &Topology, after: &Topology) -> Result<(), Rejection> {
        let sites = self.iter_active().map(|record| record.evacuation.get_site());
        let mut removed = sites.filter(|site| !after.sites.contains_key(site));
        removed.find_map(|site| before.sites.get(&site)).map_or(Ok(()), |site| {
            let message = format!("site {:?} has an active evacuation; end it first", site.name);
            Err(reject_as_invalid(message))
        })
    }

    /// Returns whether `record` precedes each retained one, and so may have been deleted.
    fn is_obsolete(&self, record: &EvacuationRecord) -> bool {
        let ended = self.collect_ended(record.evacuation.get_site());
        ended.len() >= RETAINED_ENDED_COUNT && record.get_sort_key() < ended[0]
    }

    fn collect_ended(&self, site: SiteId) -> Vec<(u64, EvacuationId)> {
        let records = self.collect_site_records(site).into_iter();
        let ended = records.filter(|record| !record.evacuation.is_active());
        ended.map(EvacuationRecord::get_sort_key).collect()
    }
}

/// For the stored form of a log.
impl FromIterator<EvacuationUpdate> for EvacuationLog {
    fn from_iter<I: IntoIterator<Item = EvacuationUpdate>>(updates: I) -> Self {
        let records =
            updates.into_iter().map(|EvacuationUpdate { evacuation, site_name, rows }| {
                let rows = rows.into_iter().map(|row| (row.entry.get_key(), row)).collect();
                (evacuation.id, EvacuationRecord { evacuation, site_name, rows })
            });
        Self(records.collect())
    }
}
