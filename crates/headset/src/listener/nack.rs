//! NACK timers for one talker. The next frame's timer runs before any sequence gap is seen.

use std::time::Duration;

use quayvox_protocol::datagram::{FRAME_DURATION, Stamp, get_sequence_distance};
use quayvox_protocol::time::LocalTime;

use crate::connection::Recipient;
use crate::repair::NackSchedule;

/// 300 ms of frames: no older frame is cached, and a longer silence is a stalled talker.
const MAX_MISSING_RUN: u32 = 15;
/// If the backup link repairs none of this many frames in a row, the relay lacks them.
const MAX_BACKUP_RUN: u32 = 3;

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
    /// The next frame to request on the backup link.
    backup_request: Option<MissingFrame>,
    /// How long the talker holds the expected frame before it sends it.
    send_delay: Duration,
    /// Frames whose timely NACKs went unanswered.
    late: Vec<MissingFrame>,
}

impl NackTracker {
    pub fn record_frame(&mut self, stamp: &Stamp, captured_at: LocalTime, schedule: NackSchedule) {
        self.missing.retain(|frame| frame.sequence != stamp.sequence);
        self.late.retain(|frame| frame.sequence != stamp.sequence);
        let get_advance = |base| get_sequence_distance(stamp.sequence, base);
        let advance = self.highest_sequence.map_or(i32::MAX, get_advance);
        if advance <= 0 {
            return;
        }
        self.highest_sequence = Some(stamp.sequence);
        self.send_delay = stamp.get_next_send_delay();
        let first_age = self.compute_first_age(schedule);
        // The backup link is scarce, so its request waits until jitter is no likely cause.
        let backup_age = schedule.last_age.clamp(first_age, first_age + FRAME_DURATION);
        self.backup_request = Some(
            MissingFrame::new(stamp.sequence, captured_at, backup_age).create_successor(backup_age),
        );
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

    fn compute_first_age(&self, schedule: NackSchedule) -> Duration {
        schedule.first_age.max(FRAME_DURATION + self.send_delay + schedule.interval)
    }

    /// Stops the timers after `last_sequence`, unless a later burst has started.
    pub fn record_end(&mut self, last_sequence: u32) {
        let is_in_burst = |sequence| get_sequence_distance(sequence, last_sequence) <= 0;
        if self.highest_sequence.is_some_and(is_in_burst) {
            self.expected = self.expected.filter(|frame| is_in_burst(frame.sequence));
            self.backup_request.take_if(|frame| !is_in_burst(frame.sequence));
            self.missing.retain(|frame| is_in_burst(frame.sequence));
        }
    }

    pub fn cancel_timers(&mut self) {
        (self.expected, self.backup_request) = (None, None);
        self.missing.clear();
        self.late.clear();
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.missing
            .iter()
            .chain(&self.expected)
            .chain(&self.backup_request)
            .map(|frame| frame.due_at)
            .min()
    }

    /// Calls `send_nack` with the sequence of each NACK that is due. Returns whether two frames in a
    /// row are missing.
    pub fn handle_timeout(
        &mut self,
        now: LocalTime,
        schedule: NackSchedule,
        mut send_nack: impl FnMut(u32, Recipient),
    ) -> bool {
        let Some(highest_sequence) = self.highest_sequence else { return false };
        let first_age = self.compute_first_age(schedule);
        let get_run_length = |frame: &MissingFrame| {
            get_sequence_distance(frame.sequence, highest_sequence).max(0) as u32
        };
        while let Some(frame) = self.expected.take_if(|frame| frame.due_at <= now) {
            self.expected = (get_run_length(&frame) < MAX_MISSING_RUN)
                .then(|| frame.create_successor(first_age));
            self.missing.push(frame);
        }
        if let Some(frame) = self.backup_request.take_if(|frame| frame.due_at <= now) {
            send_nack(frame.sequence, Recipient::BackupLink);
            let next = frame.create_successor(now - frame.captured_at);
            self.backup_request = (get_run_length(&frame) < MAX_BACKUP_RUN).then_some(next);
        }
        let mut is_interrupted = false;
        self.missing.retain_mut(|frame| {
            if frame.due_at > now {
                return true;
            }
            let is_isolated = get_run_length(frame) <= 1;
            is_interrupted |= !is_isolated;
            let expires_at = frame.captured_at + schedule.last_age;
            let final_at = frame.captured_at + schedule.final_age;
            while (frame.due_at..=expires_at).contains(&now)
                && frame.nack_count < schedule.nack_count
            {
                // The standby is first, so that a fault of the primary is repaired like a loss.
                frame.nack_count += 1;
                self.late.retain(|late| now < late.captured_at + schedule.partial_age);
                for late in &self.late {
                    send_nack(late.sequence, Recipient::from_index(frame.nack_count));
                }
                send_nack(frame.sequence, Recipient::from_index(frame.nack_count));
                let retry_at = match self.expected.filter(|_| !is_isolated) {
                    // In an outage, NACKs in quick succession would all fail.
                    Some(next) if final_at < now + schedule.interval * 2 / 3 => next.due_at,
                    _ if frame.nack_count + 1 == schedule.nack_count => final_at,
                    // It shares the datagram of the next frame's NACK.
                    Some(next) => final_at.min(next.due_at),
                    None => final_at.min(now + schedule.interval),
                };
                frame.due_at = retry_at.max(now + schedule.min_interval);
            }
            let is_kept = now < frame.due_at
                && frame.due_at <= expires_at
                && frame.nack_count < schedule.nack_count;
            if !is_kept && frame.nack_count > 0 {
                self.late.push(*frame);
            }
            is_kept
        });
        is_interrupted
    }
}
