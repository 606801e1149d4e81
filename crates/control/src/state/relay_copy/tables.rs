//! Which parts of the state the copy holds. A new table needs a [`Record`] variant, a line in
//! [`collect_edits`], and one in [`Tables::insert_record`].
//!
//! Emergencies and evacuations are absent, because relays hold and return them anyway.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use prost::{Message, Oneof};
use quayvox_protocol::access::WireRevision;
use quayvox_routing::{HeadsetId, UserId, fold_name};

use crate::state::badges::BadgeRecord;
use crate::state::digests::digest_bytes;
use crate::*;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Urgency {
    /// It grants or ends access, so it takes a version, and is in that version whatever its size.
    Access,
    /// Like `Access`, but it waits for the next version. The end of a session takes one anyway.
    Session,
    /// It takes a version. A large edit follows over several.
    Content,
    /// It is frequent, and no request of an operator depends on it. It waits for the next version.
    Background,
}

impl Urgency {
    pub fn is_access(self) -> bool {
        matches!(self, Self::Access | Self::Session)
    }

    pub fn takes_version(self) -> bool {
        matches!(self, Self::Access | Self::Content)
    }
}

#[derive(Clone, PartialEq, Oneof)]
pub(super) enum Record {
    #[prost(message, tag = 1)]
    Account(Account),
    #[prost(message, tag = 2)]
    Token(Token),
    #[prost(message, tag = 3)]
    Session(SignInSession),
    #[prost(message, tag = 4)]
    SessionCutoff(SessionCutoff),
    #[prost(message, tag = 5)]
    EnrolmentToken(EnrolmentToken),
    #[prost(message, tag = 6)]
    Schedule(ScheduleHeader),
    #[prost(message, tag = 7)]
    ScheduleContent(ScheduledChange),
    #[prost(message, tag = 8)]
    Webhook(Webhook),
    #[prost(bytes = "bytes", tag = 9)]
    BadgeKey(Bytes),
    #[prost(message, tag = 10)]
    Badge(BadgeRecord),
    #[prost(message, tag = 11)]
    Headset(HeadsetRecord),
    #[prost(message, tag = 12)]
    ProvisionedUser(ProvisionedUser),
    #[prost(message, tag = 13)]
    Place(Place),
    /// The message, the image or the markers of a site.
    #[prost(message, tag = 14)]
    SiteAsset(SiteAssetRecord),
    #[prost(message, tag = 15)]
    Certificate(CertificateRecord),
    #[prost(message, tag = 16)]
    Voice(VoiceRecord),
    #[prost(message, tag = 17)]
    Administration(IndexedRecord),
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct SessionCutoff {
    #[prost(string, tag = 1)]
    account: String,
    #[prost(message, required, tag = 2)]
    revision: WireRevision,
}

/// A schedule without its large fields, so that its cancellation or its run never waits for them.
#[derive(Clone, PartialEq, Message)]
pub(super) struct ScheduleHeader {
    #[prost(message, required, tag = 1)]
    schedule: ScheduledChange,
    #[prost(fixed64, tag = 2)]
    content_digest: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct IndexedRecord {
    #[prost(uint64, tag = 1)]
    index: u64,
    #[prost(message, required, tag = 2)]
    record: AdministrationRecord,
}

#[derive(Message)]
struct RecordEnvelope {
    #[prost(oneof = "Record", tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17")]
    record: Option<Record>,
}

pub(super) struct Edit {
    /// Unique among all tables.
    pub name: Vec<u8>,
    pub urgency: Urgency,
    /// The encoded record; `None` removes it.
    pub record: Option<Bytes>,
}

#[derive(Default)]
struct Edits(Vec<Edit>);

impl Edits {
    fn add_edit(&mut self, table: &str, key: &[u8], urgency: Urgency, record: Option<Record>) {
        let record = record.map(|record| RecordEnvelope { record: Some(record) }.encode_to_vec());
        let name = [table.as_bytes(), b"/", key].concat();
        self.0.push(Edit { name, urgency, record: record.map(Bytes::from) });
    }

    /// `encode_key` and `build_record` determine the stored form, so they must never change.
    fn add_table<K: Ord, V: PartialEq>(
        &mut self,
        (table, urgency): (&str, Urgency),
        [before, after]: [&OrdMap<K, V>; 2],
        encode_key: fn(&K) -> Vec<u8>,
        build_record: impl Fn(&K, &V) -> Record,
    ) {
        for item in before.diff(after) {
            let (key, old, new) = match item {
                DiffItem::Add(key, new) => (key, None, Some(new)),
                DiffItem::Update { old, new } => (new.0, Some(old.1), Some(new.1)),
                DiffItem::Remove(key, _) => (key, None, None),
            };
            let record = new.map(|value| build_record(key, value));
            if old.is_none_or(|old| Some(build_record(key, old)) != record) {
                self.add_edit(table, &encode_key(key), urgency, record);
            }
        }
    }

    fn add_log(&mut self, [before, after]: [&AdministrationLog; 2]) {
        let [old, new] = [before, after].map(|log| {
            let indexes = log.get_indexes();
            indexes
                .end
                .saturating_sub(AdministrationLog::COPIED_RECORD_COUNT as u64)
                .max(indexes.start)..indexes.end
        });
        let last = old.end.saturating_sub(1);
        let is_appended = before.get_record(last) == after.get_record(last);
        let removed = (old.start..new.start.min(old.end)).chain(new.end.max(old.start)..old.end);
        let written = if is_appended { old.end.max(new.start)..new.end } else { new.clone() };
        for index in removed.chain(written) {
            let record = after.get_record(index).filter(|_| new.contains(&index));
            let record = record.map(|record| IndexedRecord { index, record: (**record).clone() });
            let record = record.map(Record::Administration);
            self.add_edit("log", &index.to_be_bytes(), Urgency::Background, record);
        }
    }
}

fn build_schedule_content(schedule: &ScheduledChange) -> ScheduledChange {
    let ScheduledChange { id, payload, name_ids, result, .. } = schedule.clone();
    ScheduledChange { id, payload, name_ids, result, ..ScheduledChange::default() }
}

fn build_schedule_header(schedule: &ScheduledChange) -> ScheduleHeader {
    let content_digest = digest_bytes(&build_schedule_content(schedule).encode_to_vec());
    let result =
        schedule.result.as_ref().map(|&ScheduleResult { time_ms, version, ref error, .. }| {
            ScheduleResult { time_ms, version, error: error.clone(), ..ScheduleResult::default() }
        });
    let (payload, name_ids) = Default::default();
    ScheduleHeader {
        schedule: ScheduledChange { payload, name_ids, result, ..schedule.clone() },
        content_digest,
    }
}

/// Takes time in proportion to the difference of the two states.
pub(super) fn collect_edits(states: [&State; 2]) -> Vec<Edit> {
    use Urgency::*;
    let mut edits = Edits::default();
    let (text, hash) = (|key: &String| key.clone().into_bytes(), |key: &Bytes| key.to_vec());
    macro_rules! add_table {
        ($table:literal, $urgency:expr, $($field:tt).+, $encode_key:expr, $build_record:expr) => {
            let maps = states.map(|state| &state.$($field).+);
            edits.add_table(($table, $urgency), maps, $encode_key, $build_record)
        };
    }
    add_table!("account", Access, principals.accounts, text, |_, value| {
        Record::Account((**value).clone())
    });
    add_table!("token", Access, principals.tokens, hash, |_, value| {
        Record::Token((**value).clone())
    });
    add_table!("session", Session, sessions.records, text, |_, value| {
        Record::Session((**value).clone())
    });
    add_table!("cutoff", Session, sessions.cutoffs, text, |account, revision| {
        let (account, revision) = (account.clone(), (*revision).into());
        Record::SessionCutoff(SessionCutoff { account, revision })
    });
    add_table!("enrolment", Access, enrolments.tokens, hash, |_, value| {
        Record::EnrolmentToken((**value).clone())
    });
    add_table!("schedule", Access, schedules.records, text, |_, value| {
        Record::Schedule(build_schedule_header(value))
    });
    add_table!("schedule content", Content, schedules.records, text, |_, value| {
        Record::ScheduleContent(build_schedule_content(value))
    });
    add_table!("webhook", Access, webhooks.0, text, |_, value| Record::Webhook((**value).clone()));
    add_table!("badge", Content, badges.records, |user| user.0.to_be_bytes().into(), |_, value| {
        Record::Badge(value.clone())
    });
    let encode_headset =
        |(user, headset): &(UserId, HeadsetId)| [user.0, headset.0].map(u32::to_be_bytes).concat();
    add_table!("headset", Background, enrolments.headsets, encode_headset, |_, value| {
        Record::Headset((**value).clone())
    });
    add_table!("scim", Content, provisioned_users.records, text, |_, value| {
        Record::ProvisionedUser((**value).clone())
    });
    add_table!("place", Content, places.0, |bssid| bssid.to_be_bytes().into(), |_, value| {
        Record::Place((**value).clone())
    });
    add_table!("message", Content, site_assets.0, text, |_, value| {
        let SiteAssetRecord { site, message, message_version, .. } = (**value).clone();
        Record::SiteAsset(SiteAssetRecord { site, message, message_version, ..Default::default() })
    });
    add_table!("image", Content, site_assets.0, text, |_, value| {
        let SiteAssetRecord { site, image, image_version, .. } = (**value).clone();
        Record::SiteAsset(SiteAssetRecord { site, image, image_version, ..Default::default() })
    });
    add_table!("markers", Content, site_assets.0, text, |_, value| {
        let SiteAssetRecord { site, markers, .. } = (**value).clone();
        Record::SiteAsset(SiteAssetRecord { site, markers, ..Default::default() })
    });
    add_table!(
        "certificate",
        Background,
        certificates.records,
        Message::encode_to_vec,
        |_, value| { Record::Certificate((**value).clone()) }
    );
    add_table!("voice", Background, voices.records, text, |_, value| Record::Voice(value.clone()));
    let [old_key, new_key] = states.map(|state| &state.badges.key);
    if old_key != new_key {
        edits.add_edit("badge key", &[], Access, Some(Record::BadgeKey(new_key.clone())));
    }
    edits.add_log(states.map(|state| &state.administration_log));
    edits.0
}

/// Collects the records of a copy.
#[derive(Default)]
pub(super) struct Tables {
    /// Has only the tables of the copy.
    state: State,
    schedule_headers: Vec<ScheduleHeader>,
    schedule_contents: BTreeMap<String, ScheduledChange>,
    provisioned_users: Vec<ProvisionedUser>,
    pub log: BTreeMap<u64, AdministrationRecord>,
}

impl Tables {
    pub fn insert_record(&mut self, encoded: Bytes) {
        let Ok(RecordEnvelope { record: Some(record) }) = RecordEnvelope::decode(encoded) else {
            return;
        };
        let State { principals, sessions, enrolments, badges, .. } = &mut self.state;
        match record {
            Record::Account(value) => {
                _ = principals.accounts.insert(fold_name(&value.name), value.into())
            }
            Record::Token(value) => _ = principals.tokens.insert(value.hash.clone(), value.into()),
            Record::Session(value) => _ = sessions.records.insert(value.id.clone(), value.into()),
            Record::SessionCutoff(value) => {
                _ = sessions.cutoffs.insert(value.account, value.revision.into())
            }
            Record::EnrolmentToken(value) => {
                _ = enrolments.tokens.insert(value.hash.clone(), value.into())
            }
            Record::Schedule(header) => self.schedule_headers.push(header),
            Record::ScheduleContent(value) => {
                _ = self.schedule_contents.insert(value.id.clone(), value)
            }
            Record::Webhook(value) => {
                _ = self.state.webhooks.0.insert(value.id.clone(), value.into())
            }
            Record::BadgeKey(key) => badges.key = key,
            Record::Badge(value) => badges.insert_record(value),
            Record::Headset(value) => {
                let key = (UserId(value.user), HeadsetId(value.headset));
                enrolments.headsets.insert(key, value.into());
            }
            Record::ProvisionedUser(value) => self.provisioned_users.push(value),
            Record::Place(value) => _ = self.state.places.0.insert(value.bssid, value.into()),
            Record::SiteAsset(value) => {
                let record = self.state.site_assets.0.entry(fold_name(&value.site)).or_default();
                Arc::make_mut(record)
                    .merge(&value.encode_to_vec()[..])
                    .expect("the message was just encoded");
            }
            Record::Certificate(value) => {
                _ = self.state.certificates.records.insert(value.device, value.into())
            }
            Record::Voice(value) => {
                _ = self.state.voices.records.insert(value.session_id.clone(), value)
            }
            Record::Administration(value) => _ = self.log.insert(value.index, value.record),
        }
    }

    /// Replaces the tables of `target` that authenticate a caller.
    pub fn install_credentials(&self, target: &mut State) {
        target.principals = self.state.principals.clone();
        target.sessions = self.state.sessions.clone();
        target.enrolments.tokens = self.state.enrolments.tokens.clone();
    }

    /// Replaces every table of `target` but the administration log.
    pub fn install_tables(mut self, target: &mut State) {
        self.install_credentials(target);
        let schedules = self.schedule_headers.into_iter().map(|header| {
            let content = self.schedule_contents.remove(&header.schedule.id);
            (header.schedule.id.clone(), join_schedule(header, content))
        });
        target.schedules.records = schedules.collect();
        target.provisioned_users = self.provisioned_users.into_iter().collect();
        target.enrolments.headsets = self.state.enrolments.headsets;
        let State { webhooks, badges, places, site_assets, certificates, voices, .. } = self.state;
        (target.webhooks, target.badges, target.places) = (webhooks, badges, places);
        (target.site_assets, target.certificates, target.voices) =
            (site_assets, certificates, voices);
    }
}

/// A schedule whose content is lost fails, which its author sees.
fn join_schedule(header: ScheduleHeader, content: Option<ScheduledChange>) -> ScheduledChange {
    let ScheduleHeader { mut schedule, content_digest } = header;
    match content.filter(|content| digest_bytes(&content.encode_to_vec()) == content_digest) {
        Some(ScheduledChange { payload, name_ids, result, .. }) => {
            ScheduledChange { payload, name_ids, result, ..schedule }
        }
        None => {
            let error = "its content was lost with the control disks; schedule it again";
            schedule.result.get_or_insert_with(|| ScheduleResult {
                time_ms: schedule.due_at_ms,
                error: Some(error.into()),
                ..ScheduleResult::default()
            });
            schedule
        }
    }
}
