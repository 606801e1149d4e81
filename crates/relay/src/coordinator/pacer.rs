//! Spreads the messages that many headsets get together. Each reliable message is acknowledged, and
//! the headsets of one access point collide if they all do so at once. See `journal/view-delivery.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::UserId;

use super::Coordinator;
use super::timers::Timer;
use super::views::Pace;
use crate::slots::compute_next_slot;

/// The usual longest wait of a primary's message.
const PRIMARY_PERIOD: Duration = Duration::from_millis(100);
/// A change to the own rights of more sessions is a *large batch*. Each of them also confirms its
/// stored rights to both relays, which a full access point carries only in the longer period.
const MAX_SMALL_BATCH_SIZE: usize = 24;
const LARGE_BATCH_PERIOD: Duration = Duration::from_millis(300);
/// A busy control node sends an update every 50 ms.
const MAX_STREAM_GAP: Duration = Duration::from_millis(200);
const MIN_STREAM_DURATION: Duration = Duration::from_millis(125);
/// What a standby sends is rarely news to the headset.
const STANDBY_PERIOD: Duration = Duration::from_millis(500);

/// The sessions that wait for their slot.
#[derive(Default)]
pub(super) struct Pacer {
    slots: BTreeMap<ConnectionId, LocalTime>,
    queue: BTreeSet<(LocalTime, ConnectionId)>,
    large_batch_ends_at: LocalTime,
    /// The first and the last of the latest bundles that followed each other closely.
    stream: Range<LocalTime>,
}

impl Pacer {
    /// Records a change to the own rights of `session_count` sessions.
    pub fn record_batch(&mut self, now: LocalTime, session_count: usize) {
        if session_count > MAX_SMALL_BATCH_SIZE {
            self.large_batch_ends_at = now + LARGE_BATCH_PERIOD;
        }
    }

    /// Records an update that bundles many small changes. Returns whether such updates have kept coming.
    pub fn record_bundle(&mut self, now: LocalTime) -> bool {
        let start = if now - self.stream.end > MAX_STREAM_GAP { now } else { self.stream.start };
        self.stream = start..now;
        now - start >= MIN_STREAM_DURATION
    }

    pub fn has_large_batch(&self, now: LocalTime) -> bool {
        now < self.large_batch_ends_at
    }

    /// Queues `connection` for the next slot of `user`, unless it waits for an earlier one.
    pub fn schedule(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        user: UserId,
        period: Duration,
    ) {
        let next_slot = compute_next_slot(now, user, period);
        let slot = self.slots.entry(connection).or_insert(next_slot);
        self.queue.remove(&(*slot, connection));
        *slot = next_slot.min(*slot);
        self.queue.insert((*slot, connection));
    }

    pub fn pop_due(&mut self, now: LocalTime) -> Option<ConnectionId> {
        self.get_next_deadline().filter(|slot| *slot <= now)?;
        let (_, connection) = self.queue.pop_first()?;
        self.slots.remove(&connection);
        Some(connection)
    }

    pub fn get_next_deadline(&self) -> Option<LocalTime> {
        self.queue.first().map(|(slot, _)| *slot)
    }
}

impl Coordinator {
    /// Makes `serve_slot` run for `connection` in its next slot.
    pub(super) fn request_slot(&mut self, now: LocalTime, connection: ConnectionId) {
        let Some(session) = self.sessions.by_connection.get(&connection) else { return };
        let is_awaited = session.state.is_primary
            || session.state.applied.is_none()
            || self.has_lost_mesh_peer();
        let period = match is_awaited {
            true if self.pacer.has_large_batch(now) => LARGE_BATCH_PERIOD,
            true => PRIMARY_PERIOD,
            false => STANDBY_PERIOD,
        };
        self.pacer.schedule(now, connection, session.user, period);
        self.schedule_pacing();
    }

    pub(super) fn serve_due_slots(&mut self, now: LocalTime) {
        while let Some(connection) = self.pacer.pop_due(now) {
            self.serve_slot(now, connection);
        }
        self.schedule_pacing();
    }

    pub(super) fn schedule_pacing(&mut self) {
        if let Some(slot) = self.pacer.get_next_deadline() {
            self.timers.schedule(Timer::Pacing, slot);
        }
    }

    /// Sends what waits for `connection`, which may have closed since its request.
    fn serve_slot(&mut self, now: LocalTime, connection: ConnectionId) {
        self.synchronize_session_at(now, connection, Pace::InSlot);
        self.send_reachability(connection);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_session_is_due_once_and_consecutive_users_are_spread() {
        let (mut pacer, start) = (Pacer::default(), LocalTime::MIN_START);
        for period in [STANDBY_PERIOD, PRIMARY_PERIOD, STANDBY_PERIOD] {
            for id in 1..=30 {
                pacer.schedule(start, ConnectionId(id.into()), UserId(id), period);
            }
        }
        assert_eq!(pacer.pop_due(start), None);
        let slots = Vec::from_iter(std::iter::from_fn(|| {
            let slot = pacer.get_next_deadline()?;
            pacer.pop_due(slot).map(|_| slot)
        }));
        assert_eq!(slots.len(), 30);
        assert!(slots[29] <= start + PRIMARY_PERIOD);
        assert!(slots.windows(2).all(|pair| pair[1] - pair[0] >= PRIMARY_PERIOD / 60));
    }
}
