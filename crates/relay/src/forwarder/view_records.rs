//! Carries view updates, and the names that summaries lack, in the datagrams that leave for a headset
//! anyway. No record is answered. See `journal/view-delivery.md`.

use std::time::Duration;

use bytes::Bytes;
use quayvox_protocol::datagram::{DatagramWriter, Record, Stamp};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Revision, Snapshot};

use super::Forwarder;
use super::scheduler::TrafficClass;
use super::session::Pending;
use crate::slots::compute_next_slot;

/// A headset to which nothing else is sent gets its update in its slot of this period.
const SLOT_PERIOD: Duration = Duration::from_millis(80);
/// The datagrams that carry an update. On a clean link, only the first leaves for its sake alone.
const CLEAN_COPY_COUNT: u8 = 2;
const LOSSY_COPY_COUNT: u8 = 4;
const LOSSY_COPY_INTERVAL: Duration = Duration::from_millis(12);
/// A standby waits this long for the primary's failure, beyond the slot.
const TAKEOVER_WAIT: Duration = Duration::from_millis(100);
/// A talker's name is sent with this many first frames of a burst, and with one in `NAME_INTERVAL`.
const NAMED_FRAME_COUNT: u8 = 4;
const NAME_INTERVAL: u32 = 32;
/// It is sent with each frame for this long after the listener has joined.
const JOIN_DURATION: Duration = Duration::from_secs(1);

/// Precedes a few of each talker's frames in a summarized channel with the talker's name.
#[inline]
pub(super) fn write_talker_name(
    time_since_join: Duration,
    stamp: &Stamp,
    snapshot: &Snapshot,
    writer: &mut DatagramWriter<'_>,
) {
    let is_due = stamp.burst_index < NAMED_FRAME_COUNT
        || stamp.sequence.is_multiple_of(NAME_INTERVAL)
        || time_since_join < JOIN_DURATION;
    if is_due
        && snapshot.channels.get(&stamp.route.channel).is_some_and(|slice| slice.needs_summary())
        && let Some(talker) = snapshot.users.get(&stamp.route.talker)
    {
        writer.push(&Record::TalkerName(talker.id, &talker.name));
    }
}

struct QueuedUpdate {
    revision: Revision,
    body: Bytes,
    queued_at: LocalTime,
    is_paced: bool,
    is_sent: bool,
    /// The copies that are still due.
    remaining_count: u8,
}

#[derive(Default)]
pub(super) struct ViewRecords {
    /// The newest update, until a ping confirms it. It includes the earlier unconfirmed ones.
    update: Option<QueuedUpdate>,
    has_timer: bool,
    /// The datagrams that the current slot has started.
    slot_datagram_count: u8,
}

impl ViewRecords {
    /// Drops the update if the ping confirms it. Otherwise the pong carries it.
    pub fn record_ping(&mut self, applied: Option<Revision>) {
        self.update.take_if(|update| Some(update.revision) <= applied);
        if let Some(update) = &mut self.update {
            update.remaining_count = update.remaining_count.max(1);
        }
    }

    /// Adds a copy of the update to a datagram that is about to leave, if one is due and fits.
    pub fn write_update(&mut self, writer: &mut DatagramWriter<'_>) {
        if let Some(update) = self.update.as_mut().filter(|update| update.remaining_count > 0)
            && writer.push(&Record::View(&update.body))
        {
            update.remaining_count -= 1;
            update.is_sent = true;
        }
    }
}

impl Forwarder {
    /// Unless `is_paced`, both relays start a datagram for it at once.
    pub(super) fn queue_view_update(
        &mut self,
        now: LocalTime,
        index: u32,
        (revision, body): (Revision, Bytes),
        is_paced: bool,
    ) {
        let Some((session, listener)) = self.table.get_mut(index) else { return };
        let remaining_count =
            if session.policy.has_redundancy { LOSSY_COPY_COUNT } else { CLEAN_COPY_COUNT };
        let records = listener.view_records.get_or_insert_default();
        records.update = Some(QueuedUpdate {
            revision,
            body,
            queued_at: now,
            is_paced,
            is_sent: false,
            remaining_count,
        });
        if !std::mem::replace(&mut records.has_timer, true) || !is_paced {
            let slot = compute_next_slot(now, listener.user, SLOT_PERIOD);
            self.view_timers.set_deadline(index, Some(if is_paced { slot } else { now }));
        }
    }

    /// Starts a datagram for each update that too few others have carried.
    pub(super) fn process_view_timers(&mut self, now: LocalTime) {
        while let Some(index) = self.view_timers.pop_due(now) {
            let Some((session, listener)) = self.table.get_mut(index) else { continue };
            let Some(records) = &mut listener.view_records else { continue };
            records.has_timer = false;
            let datagram_count = std::mem::take(&mut records.slot_datagram_count) + 1;
            let is_lossy = session.policy.has_redundancy;
            let Some(update) = (records.update.as_ref())
                .filter(|update| !update.is_sent || is_lossy && update.remaining_count > 0)
            else {
                continue;
            };
            let is_sender = listener.is_primary
                || !update.is_paced && !update.is_sent
                || listener.partner.is_some_and(|partner| {
                    self.partners.check_condition(now, partner) >= crate::worker::Condition::Silent
                });
            let next_slot = compute_next_slot(now, listener.user, SLOT_PERIOD);
            let deadline = if !is_sender {
                (now < update.queued_at + TAKEOVER_WAIT).then_some(next_slot)
            } else if is_lossy && datagram_count < LOSSY_COPY_COUNT {
                records.slot_datagram_count = datagram_count;
                Some(now + LOSSY_COPY_INTERVAL)
            } else {
                is_lossy.then_some(next_slot)
            };
            records.has_timer = deadline.is_some();
            self.view_timers.set_deadline(index, deadline);
            // Records that wait for a datagram take the update with them.
            if is_sender && listener.pending.is_empty() {
                let (class, record) = (TrafficClass::Signalling, Pending::KeepAlive(0));
                let result = self.scheduler.push_record(now, class, (index, listener), record);
                self.counters.count_error(result);
            }
        }
        self.notify_trunk_worker(now);
    }
}
