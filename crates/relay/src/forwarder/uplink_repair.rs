//! Timers that ask a talker again for an overdue frame.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use quayvox_protocol::datagram::{
    CaptureTime, FRAME_DURATION, FrameId, MAX_FRAME_AGE, RepairPolicy, Stamp, get_sequence_distance,
};
use quayvox_protocol::time::LocalTime;

use super::Forwarder;
use super::scheduler::TrafficClass;
use super::session::{Pending, Session};

const MAX_NACK_COUNT: u8 = 5;
const MIN_NACK_INTERVAL_MICROS: u32 = 1000;
/// After this many consecutive missing frames the link is down or the talker has stalled, and NACKs
/// do not help.
const MAX_MISSING_FRAME_COUNT: u8 = 8;
/// An older frame cannot be repaired and cross the WAN before the deadline.
const MAX_OUTAGE_REPAIR_AGE: Duration = Duration::from_millis(115);

/// The frame after the newest one of a talker.
#[derive(Clone, Copy)]
pub(super) struct ExpectedFrame {
    pub id: FrameId,
    due_at: LocalTime,
    nack_count: u8,
    missing_frame_count: u8,
    /// An earlier frame arrived a whole period after its last NACK. The link delays frames instead of
    /// losing them, so each gets only one NACK. See `journal/host-stall.md`.
    is_queued: bool,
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
pub(super) struct NackTimers {
    /// Deadlines with session indices. An entry is stale once it differs from `deadlines`.
    queue: BinaryHeap<Reverse<(LocalTime, u32)>>,
    /// By session index; kept apart so that discarding a stale entry touches no session.
    deadlines: Vec<Option<LocalTime>>,
}

impl NackTimers {
    pub fn get_next_deadline(&self) -> Option<LocalTime> {
        self.queue.peek().map(|Reverse((deadline, _))| *deadline)
    }

    /// Starts to wait for the frame after `stamp`, unless a later frame has arrived.
    pub fn expect_successor(
        &mut self,
        (index, session): (u32, &mut Session),
        stamp: &Stamp,
        capture: CaptureTime,
    ) {
        if let Some(expected) = &mut session.expected_frame
            && expected.id.stream == stamp.stream
            && let distance @ 1.. = get_sequence_distance(expected.id.sequence, stamp.sequence)
        {
            expected.is_queued |= (2..=expected.missing_frame_count.into()).contains(&distance);
            return;
        }
        let expected = session.expected_frame.insert(ExpectedFrame {
            id: FrameId { sequence: stamp.sequence.wrapping_add(1), ..stamp.get_id() },
            due_at: capture.estimate
                + Duration::from_micros(stamp.next_due_micros.into()).min(MAX_FRAME_AGE),
            nack_count: 0,
            missing_frame_count: 0,
            is_queued: false,
        });
        self.cancel_timer(index);
        if !stamp.is_last && session.policy.nack_count > 0 {
            self.start_timer(index, expected, &session.policy);
        }
    }

    fn start_timer(&mut self, index: u32, expected: &ExpectedFrame, policy: &RepairPolicy) {
        let nack_at = expected.compute_nack_time(policy);
        self.deadlines.resize(self.deadlines.len().max(index as usize + 1), None);
        self.deadlines[index as usize] = Some(nack_at);
        self.queue.push(Reverse((nack_at, index)));
    }

    fn cancel_timer(&mut self, index: u32) {
        if let Some(deadline) = self.deadlines.get_mut(index as usize) {
            *deadline = None;
        }
    }

    /// Stops waiting for a frame that follows `end`, the final frame of a burst.
    pub fn cancel_after_end(&mut self, (index, session): (u32, &Session), end: FrameId) {
        if let Some(expected) = &session.expected_frame
            && get_sequence_distance(expected.id.sequence, end.sequence)
                == 1 + i32::from(expected.missing_frame_count)
        {
            self.cancel_timer(index);
        }
    }
}

impl Forwarder {
    /// Requests the missing frames that directly precede `stamp`, whose frame is `age` old. Only
    /// listeners at other sites can still play them.
    pub(super) fn request_outage_frames(
        &mut self,
        now: LocalTime,
        index: u32,
        stamp: &Stamp,
        age: Duration,
    ) {
        let channel = self.table.channels.get(&stamp.route.channel);
        if channel.is_none_or(|channel| channel.destinations.remote_sites.is_empty())
            || self.scheduler.is_overloaded(now)
        {
            return;
        }
        for id in
            self.cache.iter_missing_predecessors(*stamp, MAX_OUTAGE_REPAIR_AGE.saturating_sub(age))
        {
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

    /// Fires the timers that are due, and discards stale ones so that they cause no wake-up.
    pub(super) fn process_nack_timers(&mut self, due_by: LocalTime) {
        while let Some(&Reverse((deadline, index))) = self.nack_timers.queue.peek() {
            let is_live = self.nack_timers.deadlines[index as usize] == Some(deadline);
            if is_live && deadline > due_by {
                break;
            }
            self.nack_timers.queue.pop();
            if is_live {
                self.nack_timers.cancel_timer(index);
                // Under overload the talker's next frame restarts the timer.
                if !self.scheduler.is_overloaded(due_by) {
                    self.request_overdue_frame(due_by, index);
                }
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
        if !listener.pending.contains(&record) {
            let class = TrafficClass::Signalling;
            self.counters.count_error(self.scheduler.push_record(
                now,
                class,
                (index, listener),
                record,
            ));
        }
        expected.nack_count += 1;
        if expected.nack_count >= session.policy.nack_count.min(MAX_NACK_COUNT)
            || expected.is_queued
        {
            expected.id.sequence = expected.id.sequence.wrapping_add(1);
            expected.due_at += FRAME_DURATION;
            expected.nack_count = 0;
            expected.missing_frame_count += 1;
        }
        if expected.missing_frame_count < MAX_MISSING_FRAME_COUNT {
            self.nack_timers.start_timer(index, expected, &session.policy);
        }
    }
}
