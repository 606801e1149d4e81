//! Turns the states of a relay's sessions into presence records.

use quayvox_protocol::access::PRESENCE_TIMEOUT;
use quayvox_protocol::recording::{PRESENCE_CHECKPOINT_INTERVAL_MS, PresenceRecord};
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{HeadsetId, UserId};
use rustc_hash::FxHashMap;

/// Checkpoints list an unreachable headset for this long, which covers a shift.
const RETENTION_MS: i64 = 12 * 3_600_000;

/// An attached headset, the user that it acts as, whether it is reachable, and whether it is locked.
pub(super) type SessionPresence = (ConnectionId, UserId, HeadsetId, bool, bool);

struct Entry {
    connection: ConnectionId,
    record: PresenceRecord,
    /// The last `time_ms` at which the headset had a session.
    attached_at_ms: i64,
}

#[derive(Default)]
pub(super) struct PresenceLog {
    entries: FxHashMap<(UserId, HeadsetId), Entry>,
    next_checkpoint_ms: i64,
}

impl PresenceLog {
    /// Returns the changes since the previous call, or a checkpoint.
    pub fn collect_records(
        &mut self,
        time_ms: i64,
        sessions: impl Iterator<Item = SessionPresence>,
    ) -> Vec<PresenceRecord> {
        let (mut records, mut connections) = (Vec::new(), Vec::new());
        for (connection, user, headset, is_reachable, is_locked) in sessions {
            let is_locked = is_locked && is_reachable;
            connections.push(connection);
            let record =
                PresenceRecord { user: user.0, headset: headset.0, ..PresenceRecord::default() };
            let entry = self.entries.entry((user, headset)).or_insert(Entry {
                connection,
                record,
                attached_at_ms: 0,
            });
            (entry.connection, entry.attached_at_ms) = (connection, time_ms);
            if (entry.record.is_reachable, entry.record.is_locked) != (is_reachable, is_locked) {
                let silence_ms = if is_reachable { 0 } else { PRESENCE_TIMEOUT.as_millis() as i64 };
                let since_ms = (time_ms - silence_ms).max(entry.record.since_ms);
                entry.record = PresenceRecord { is_reachable, is_locked, since_ms, ..record };
                records.push(entry.record);
            }
        }
        connections.sort_unstable();
        self.entries.retain(|_, Entry { connection, record, attached_at_ms }| {
            if *attached_at_ms != time_ms && record.is_reachable {
                (record.is_reachable, record.since_ms) = (false, time_ms);
                record.is_signed_out = connections.binary_search(connection).is_ok();
                records.push(*record);
            }
            time_ms - *attached_at_ms < RETENTION_MS
        });
        if time_ms >= self.next_checkpoint_ms {
            self.next_checkpoint_ms = time_ms + PRESENCE_CHECKPOINT_INTERVAL_MS;
            records = self.entries.values().map(|entry| entry.record).collect();
        }
        records.sort_unstable_by_key(|record| (record.user, record.headset));
        records
    }
}
