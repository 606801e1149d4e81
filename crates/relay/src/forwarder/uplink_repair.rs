//! Timers that ask a talker again for an overdue frame.

use std::time::Duration;

use quayvox_protocol::datagram::{
    CaptureTime, Deadline, FRAME_DURATION, FrameId, MAX_FRAME_AGE, RepairPolicy, Stamp,
    get_sequence_distance,
};
use quayvox_protocol::time::LocalTime;

use super::Forwarder;
use super::hedge::redirect_talker;
use super::scheduler::TrafficClass;
use super::session::{Pending, VoiceSession};
use super::session_timers::SessionTimers;
use crate::worker::Condition;

const MAX_NACK_COUNT: u8 = 5;
const MIN_NACK_INTERVAL_MICROS: u32 = 1000;
/// After this many consecutive missing frames the link is down or the talker has stalled, and NACKs
/// do not help.
const MAX_MISSING_FRAME_COUNT: u8 = 8;
/// Only a faulty sequence puts the expected frame further ahead of one that has yet to expire.
const MAX_EXPECTED_DISTANCE: i32 = 32;

/// The frame after the newest one of a talker.
#[derive(Clone, Copy)]
pub(super) struct ExpectedFrame {
    pub id: FrameId,
    due_at: LocalTime,
    nack_count: u8,
    missing_frame_count: u8,
}

impl ExpectedFrame {
    /// Returns whether every NACK for the previous frame went unanswered.
    pub fn follows_outage(&self) -> bool {
        self.missing_frame_count > 0
    }

    fn compute_nack_time(&self, policy: &RepairPolicy) -> LocalTime {
        let interval = u64::from(policy.nack_interval_micros.max(MIN_NACK_INTERVAL_MICROS));
        let delay = u64::from(policy.nack_delay_micros) + interval * u64::from(self.nack_count);
        self.due_at + Duration::from_micros(delay).min(MAX_FRAME_AGE)
    }
}

#[derive(Default)]
pub(super) struct NackTimers(SessionTimers);

impl NackTimers {
    pub fn get_next_deadline(&self) -> Option<LocalTime> {
        self.0.get_next_deadline()
    }

    /// Starts to wait for the frame after `stamp`, unless a later frame has arrived.
    pub fn expect_successor(
        &mut self,
        (index, session): (u32, &mut VoiceSession),
        stamp: &Stamp,
        capture: CaptureTime,
    ) {
        if let Some(expected) = &session.expected_frame
            && expected.id.stream == stamp.stream
            && (1..=MAX_EXPECTED_DISTANCE)
                .contains(&get_sequence_distance(expected.id.sequence, stamp.sequence))
        {
            return;
        }
        let expected = session.expected_frame.insert(ExpectedFrame {
            id: FrameId { sequence: stamp.sequence.wrapping_add(1), ..stamp.get_id() },
            due_at: capture.estimate
                + Duration::from_micros(stamp.next_due_micros.into()).min(MAX_FRAME_AGE),
            nack_count: 0,
            missing_frame_count: 0,
        });
        let policy = &session.policy;
        let is_awaited = !stamp.is_last && policy.nack_count > 0;
        self.0.set_deadline(index, is_awaited.then(|| expected.compute_nack_time(policy)));
    }

    /// Stops waiting for a frame that follows `end`, the final frame of a burst.
    pub fn cancel_after_end(&mut self, (index, session): (u32, &VoiceSession), end: FrameId) {
        if let Some(expected) = &session.expected_frame
            && get_sequence_distance(expected.id.sequence, end.sequence)
                == 1 + i32::from(expected.missing_frame_count)
        {
            self.0.set_deadline(index, None);
        }
    }
}

impl Forwarder {
    /// Requests the missing frames that directly precede `stamp`, whose frame is `age` old. Only
    /// recorders, and listeners at other sites, can still use them.
    pub(super) fn request_outage_frames(
        &mut self,
        now: LocalTime,
        index: u32,
        stamp: &Stamp,
        age: Duration,
    ) {
        let channel = self.table.channels.get(&stamp.route.channel);
        let is_remote =
            channel.is_some_and(|channel| !channel.destinations.remote_sites.is_empty());
        let max_age = (self.tap.get_repair_age(&stamp.route, &self.snapshot))
            .or(is_remote.then(|| Deadline::CrossSite.get_max_transit()))
            .filter(|_| self.scheduler.permits_repair(now, &self.table.listeners[index as usize]));
        let Some(max_age) = max_age else { return };
        for id in self.cache.iter_missing_predecessors(*stamp, max_age.saturating_sub(age)) {
            let listener = (index, &mut self.table.listeners[index as usize]);
            let result = self.scheduler.push_record(
                now,
                TrafficClass::Signalling,
                listener,
                Pending::Nack(id),
            );
            self.counters.count_error(result);
        }
    }

    pub(super) fn process_nack_timers(&mut self, now: LocalTime) {
        while let Some(index) = self.nack_timers.0.pop_due(now) {
            // Under overload the talker's next frame restarts the timer.
            if self.scheduler.permits_repair(now, &self.table.listeners[index as usize]) {
                self.request_overdue_frame(now, index);
            }
        }
    }

    fn request_overdue_frame(&mut self, now: LocalTime, index: u32) {
        let Some((session, listener)) = self.table.get_mut(index) else { return };
        let Some(expected) = &mut session.expected_frame else { return };
        if let Some(entry) =
            self.cache.find_handle(expected.id).and_then(|handle| self.cache.get_entry(handle))
        {
            // The talker's other relay has supplied it.
            let frame = &entry.frame;
            return self.nack_timers.expect_successor(
                (index, session),
                &frame.stamp,
                frame.capture,
            );
        }
        let record = Pending::Nack(expected.id);
        let condition = listener.partner.map(|partner| self.partners.check_condition(now, partner));
        let is_responsible = listener.is_primary
            || !session.policy.has_single_copy
            || condition != Some(Condition::Running);
        if matches!(condition, Some(Condition::Stalled | Condition::Silent)) {
            self.counters.count_error(redirect_talker(
                now,
                (index, listener),
                expected.id,
                &mut self.scheduler,
            ));
        }
        // The primary's crash takes longer to detect than a frame can wait. With loss or contention,
        // the radio is the far more likely cause, and the primary repairs that.
        let suspects_crash = !session.policy.has_slow_pings && session.policy.nack_count == 1;
        // Behind a line's queue every frame is overdue, and requests and repairs would prolong that.
        let is_queued =
            self.lines.find_line(listener.remote_site).is_some_and(|line| line.has_queue());
        if (is_responsible || suspects_crash) && !is_queued && !listener.pending.contains(&record) {
            let class = TrafficClass::Signalling;
            self.counters.count_error(self.scheduler.push_record(
                now,
                class,
                (index, listener),
                record,
            ));
        }
        if is_responsible && expected.nack_count == 0 {
            self.counters.count_error(self.backups.request_frame(index, expected.id));
        }
        expected.nack_count += 1;
        // In an outage most NACKs fail, so only a link with airtime for copies gets several.
        if expected.nack_count >= session.policy.nack_count.min(MAX_NACK_COUNT)
            || expected.follows_outage() && !session.policy.has_simultaneous_copies
        {
            expected.id.sequence = expected.id.sequence.wrapping_add(1);
            expected.due_at += FRAME_DURATION;
            expected.nack_count = 0;
            expected.missing_frame_count += 1;
        }
        if expected.missing_frame_count < MAX_MISSING_FRAME_COUNT {
            self.nack_timers
                .0
                .set_deadline(index, Some(expected.compute_nack_time(&session.policy)));
        }
    }
}
