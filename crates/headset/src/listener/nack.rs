//! NACK timers for one talker. The next frame's timer runs before any sequence gap is seen.

use std::time::Duration;

use quayvox_protocol::datagram::{FRAME_DURATION, Stamp, get_sequence_distance};
use quayvox_protocol::time::LocalTime;

use super::path::{NACK_ROUND_COUNT, NackSchedule};

/// 300 ms of frames: no older frame is cached, and a longer silence is a stalled talker.
const MAX_MISSING_RUN: u32 = 15;
/// After this many consecutive missing frames, each further frame gets one NACK.
const FULL_RATE_MISSING_RUN: u32 = 5;
/// NACKs after the first `NACK_ROUND_COUNT` follow at the frame rate, up to this total.
const MAX_NACK_COUNT: u32 = 8;
/// From this round on, a NACK for an isolated loss goes to both relays.
const FIRST_DUAL_ROUND: u32 = 2;
/// This many consecutive frames that arrive after their first NACK indicate a queue, not loss.
const QUEUED_FRAME_COUNT: usize = 3;

/// A leaky bucket that received frames drain. While frames are delayed and repair does not help, it
/// allows one NACK per four frames.
#[derive(Debug, Default)]
struct NackLimiter {
    level: u32,
}

impl NackLimiter {
    const NACK_COST: u32 = 4;
    const CAPACITY: u32 = 64 * Self::NACK_COST;

    fn try_acquire(&mut self) -> bool {
        let is_allowed = self.level + Self::NACK_COST <= Self::CAPACITY;
        self.level += Self::NACK_COST * u32::from(is_allowed);
        is_allowed
    }

    fn record_frame(&mut self, was_overdue: bool, is_timely_repair: bool) {
        let refund = match (was_overdue, is_timely_repair) {
            (_, true) => 4 * Self::NACK_COST,
            (false, _) => Self::NACK_COST * 3 / 4,
            (true, _) => Self::NACK_COST / 4,
        };
        self.level = self.level.saturating_sub(refund);
    }
}

#[derive(Clone, Copy, Debug)]
struct MissingFrame {
    sequence: u32,
    captured_at: LocalTime,
    nack_count: u32,
    due_at: LocalTime,
}

impl MissingFrame {
    fn new(sequence: u32, captured_at: LocalTime, first_age: Duration) -> Self {
        Self { sequence, captured_at, nack_count: 0, due_at: captured_at + first_age }
    }

    fn create_successor(&self, first_age: Duration) -> Self {
        Self::new(self.sequence.wrapping_add(1), self.captured_at + FRAME_DURATION, first_age)
    }
}

#[derive(Debug, Default)]
pub(super) struct NackTracker {
    highest_sequence: Option<u32>,
    /// Overdue frames, and those in a sequence gap.
    missing: Vec<MissingFrame>,
    /// The first frame whose timer has yet to fire.
    expected: Option<MissingFrame>,
    limiter: NackLimiter,
    /// The ages at arrival of the latest frames that advanced `highest_sequence`.
    arrival_ages: [Duration; QUEUED_FRAME_COUNT],
}

impl NackTracker {
    pub fn record_frame(
        &mut self,
        now: LocalTime,
        stamp: &Stamp,
        captured_at: LocalTime,
        schedule: NackSchedule,
        is_timely_repair: bool,
    ) {
        let was_overdue = self.expected.is_some_and(|frame| frame.sequence != stamp.sequence);
        self.limiter.record_frame(was_overdue, is_timely_repair);
        self.missing.retain(|frame| frame.sequence != stamp.sequence);
        let get_advance = |base| get_sequence_distance(stamp.sequence, base);
        let advance = self.highest_sequence.map_or(i32::MAX, get_advance);
        if advance <= 0 {
            return;
        }
        self.highest_sequence = Some(stamp.sequence);
        self.arrival_ages.rotate_right(1);
        self.arrival_ages[0] = if is_timely_repair { Duration::ZERO } else { now - captured_at };
        let first_age = self.compute_first_age(schedule);
        let untracked_count =
            self.expected.map_or(advance - 1, |frame| get_advance(frame.sequence));
        if let Ok(untracked_count) = u32::try_from(untracked_count) {
            for offset in 1..=untracked_count.min(stamp.burst_index.into()).min(MAX_MISSING_RUN) {
                let (sequence, time) =
                    (stamp.sequence.wrapping_sub(offset), captured_at - FRAME_DURATION * offset);
                self.missing.push(MissingFrame::new(sequence, time, first_age));
            }
            let received = MissingFrame::new(stamp.sequence, captured_at, first_age);
            self.expected = Some(received.create_successor(first_age));
        }
        if stamp.is_last {
            self.record_end(stamp.sequence);
        }
    }

    /// Postpones the first NACK while frames wait in a queue, which NACKs would only lengthen. The
    /// quantiles behind `schedule` adapt too slowly for that. See `journal/host-stall.md`.
    fn compute_first_age(&self, schedule: NackSchedule) -> Duration {
        match self.arrival_ages.into_iter().min() {
            Some(min_age) if min_age > schedule.first_age => min_age + schedule.interval,
            _ => schedule.first_age,
        }
    }

    /// Stops the timers after `last_sequence`, unless a later burst has started.
    pub fn record_end(&mut self, last_sequence: u32) {
        let is_in_burst = |sequence| get_sequence_distance(sequence, last_sequence) <= 0;
        if self.highest_sequence.is_some_and(is_in_burst) {
            self.expected = self.expected.filter(|frame| is_in_burst(frame.sequence));
            self.missing.retain(|frame| is_in_burst(frame.sequence));
        }
    }

    pub fn cancel_timers(&mut self) {
        self.expected = None;
        self.missing.clear();
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.missing.iter().chain(&self.expected).map(|frame| frame.due_at).min()
    }

    /// Calls `send_nack(sequence, prefers_standby)` for each NACK that is due.
    pub fn handle_timeout(
        &mut self,
        now: LocalTime,
        schedule: NackSchedule,
        mut send_nack: impl FnMut(u32, bool),
    ) {
        let Some(highest_sequence) = self.highest_sequence else { return };
        let first_age = self.compute_first_age(schedule);
        let get_run_length = |frame: &MissingFrame| {
            get_sequence_distance(frame.sequence, highest_sequence).max(0) as u32
        };
        while let Some(frame) = self.expected.take_if(|frame| frame.due_at <= now) {
            self.expected = (get_run_length(&frame) < MAX_MISSING_RUN)
                .then(|| frame.create_successor(first_age));
            self.missing.push(frame);
        }
        // NACKs that share a datagram count once. The index is `prefers_standby`.
        let mut permits = [None; 2];
        self.missing.retain_mut(|frame| {
            // A slow retry is sent early if it can share a datagram.
            let advance = if frame.nack_count >= NACK_ROUND_COUNT {
                FRAME_DURATION / 2
            } else {
                Duration::ZERO
            };
            if frame.due_at > now + advance {
                return true;
            }
            let expires_at = frame.captured_at + schedule.last_age;
            if now > expires_at {
                return false;
            }
            let is_dual = (FIRST_DUAL_ROUND..NACK_ROUND_COUNT).contains(&frame.nack_count)
                && get_run_length(frame) <= 1;
            for index in 0..=u32::from(is_dual) {
                let prefers_standby = (frame.nack_count + index) % 2 == 1;
                if *permits[usize::from(prefers_standby)]
                    .get_or_insert_with(|| self.limiter.try_acquire())
                {
                    send_nack(frame.sequence, prefers_standby);
                }
            }
            frame.nack_count += 1;
            if get_run_length(frame) > FULL_RATE_MISSING_RUN {
                frame.nack_count = frame.nack_count.max(NACK_ROUND_COUNT);
            }
            let is_slow = frame.nack_count >= NACK_ROUND_COUNT;
            frame.due_at = now
                + if is_slow { schedule.interval.max(FRAME_DURATION) } else { schedule.interval };
            frame.nack_count < MAX_NACK_COUNT && frame.due_at <= expires_at
        });
    }
}
