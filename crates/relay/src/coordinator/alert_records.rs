//! The emergency alerts on a relay's disk, with one entry for each.

use prost::Message;
use quayvox_protocol::access::{Alert, AlertId};
use quayvox_protocol::storage::Entries;
use quayvox_protocol::trunk::AlertRecipients;

/// Followed by the alert's id, in big-endian order.
const KEY_PREFIX: &[u8] = b"alert/";
const KEY_END: &[u8] = b"alert0";
/// Release 0.2.1 has all alerts in this entry.
pub(super) const TABLE_KEY: &[u8] = b"alerts";

#[derive(Message)]
pub(super) struct StoredAlert {
    #[prost(message, required, tag = "1")]
    pub alert: Alert,
    /// By the host's wall clock.
    #[prost(int64, optional, tag = "2")]
    pub pressed_at_ms: Option<i64>,
    /// The correction for an earlier downtime is not yet due.
    #[prost(bool, tag = "3")]
    pub is_uncorrected: bool,
    #[prost(uint32, repeated, tag = "4")]
    pub holders: Vec<u32>,
    /// Set if the alert is in the archive.
    #[prost(uint64, optional, tag = "5")]
    pub archive_serial: Option<u64>,
}

/// The value of `TABLE_KEY`.
#[derive(Message)]
pub(super) struct StoredTable {
    #[prost(message, repeated, tag = "1")]
    pub alerts: Vec<Alert>,
    #[prost(message, repeated, tag = "2")]
    pub archive: Vec<Alert>,
    /// One for each of `alerts`.
    #[prost(int64, repeated, tag = "3")]
    pub press_times_ms: Vec<i64>,
    #[prost(message, repeated, tag = "4")]
    pub uncorrected_ids: Vec<AlertId>,
    #[prost(message, repeated, tag = "5")]
    pub recipients: Vec<AlertRecipients>,
}

pub(super) fn build_key(id: AlertId) -> Vec<u8> {
    [KEY_PREFIX, &id.user.to_be_bytes(), &id.nonce.to_be_bytes()].concat()
}

fn decode_entry<M: Message + Default>(value: &[u8]) -> Option<M> {
    M::decode(value)
        .inspect_err(|error| tracing::error!(%error, "ignoring a stored emergency alert"))
        .ok()
}

pub(super) fn iter_stored_alerts(entries: &Entries) -> impl Iterator<Item = StoredAlert> {
    let values = entries.range(KEY_PREFIX.to_vec()..KEY_END.to_vec());
    values.filter_map(|(_, value)| decode_entry(value))
}

/// Returns the unarchived and the archived alerts of `TABLE_KEY`, if the disk has that entry.
pub(super) fn read_table(entries: &Entries) -> Option<(Vec<StoredAlert>, Vec<Alert>)> {
    let table: StoredTable = decode_entry(entries.get(TABLE_KEY)?)?;
    let alerts = table.alerts.into_iter().enumerate().map(|(index, alert)| {
        let recipients = table.recipients.iter().find(|recipients| recipients.id == alert.id);
        StoredAlert {
            pressed_at_ms: table.press_times_ms.get(index).copied(),
            is_uncorrected: table.uncorrected_ids.contains(&alert.id),
            holders: recipients.map(|recipients| recipients.users.clone()).unwrap_or_default(),
            archive_serial: None,
            alert,
        }
    });
    Some((alerts.collect(), table.archive))
}
