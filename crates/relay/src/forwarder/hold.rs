//! Plans how long a frame waits to share a datagram with the listener's other frames. A datagram
//! costs about the same airtime whatever its size. See `docs/development/loss-repair.md`.

use std::time::Duration;

use quayvox_protocol::datagram::{Deadline, FRAME_DURATION, RepairPolicy, StreamId};
use quayvox_protocol::time::LocalTime;
use smallvec::SmallVec;

use super::slack::Slack;
use crate::worker::{SpeechClass, StoredFrame};

/// A frame usually reaches the relay within this time after it is due.
const ARRIVAL_MARGIN: Duration = Duration::from_millis(2);
/// Covers long ticks at two relays, and as much again of jitter.
const MIN_SLACK: Duration = Duration::from_millis(8);

/// The times of one frame.
#[derive(Clone, Copy)]
pub(super) struct FrameTiming {
    stream: StreamId,
    deadline: Deadline,
    class: SpeechClass,
    /// The capture of the last sample.
    ended_at: LocalTime,
    /// When the frame was due at this relay.
    due_at: LocalTime,
    /// The same with the delay of the talker's microphone, which `next_due_at` also has.
    sent_at: LocalTime,
    /// `None` for the last frame of a burst.
    next_due_at: Option<LocalTime>,
    /// The listener is behind a limited line, so frames share datagrams whatever it requests.
    pub is_line_limited: bool,
}

impl FrameTiming {
    pub fn new(
        now: LocalTime,
        frame: &StoredFrame,
        deadline: Deadline,
        class: SpeechClass,
    ) -> Self {
        let (stamp, ended_at) = (&frame.stamp, frame.capture.estimate + FRAME_DURATION);
        let due_at = if deadline == Deadline::OnSite { ended_at } else { now };
        let next_due_at =
            (!stamp.is_last).then(|| due_at + FRAME_DURATION + stamp.get_next_send_delay());
        Self {
            stream: stamp.stream,
            deadline,
            class,
            ended_at,
            due_at,
            sent_at: now.min(due_at + stamp.get_next_send_delay()),
            next_due_at,
            is_line_limited: false,
        }
    }
}

/// Returns the frames of one stream that share a datagram on a limited line.
pub(super) fn get_line_batch_size(is_priority: bool) -> u8 {
    RepairPolicy::LINE_FRAMES_PER_DATAGRAM - u8::from(is_priority)
}

#[derive(Default)]
pub(super) struct HoldPlanner {
    frames_per_datagram: u8,
    hold_millis: u8,
    on_site_slack: Slack,
    /// When the next frame of each stream that the listener hears is due, in ascending order.
    due_times: SmallVec<[(LocalTime, StreamId); 3]>,
}

impl HoldPlanner {
    pub fn adopt_policy(&mut self, policy: &RepairPolicy) {
        self.frames_per_datagram =
            policy.frames_per_datagram.min(RepairPolicy::MAX_FRAMES_PER_DATAGRAM);
        self.hold_millis = policy.hold_millis;
        // A tick delays both a frame's arrival and the end of its hold.
        let holds = MIN_SLACK..=Deadline::OnSite.get_max_transit() - MIN_SLACK;
        let is_ample = holds.contains(&Duration::from_millis(policy.hold_millis.into()))
            && !policy.has_redundancy
            && !policy.has_slow_pings;
        self.on_site_slack = match (policy.is_mirror, is_ample) {
            (true, _) => Slack::None,
            (false, false) => Slack::ForRepair,
            (false, true) => Slack::Ample,
        };
    }

    #[inline]
    pub fn get_slack(&self, now: LocalTime, frame: &FrameTiming) -> Slack {
        match frame.deadline {
            Deadline::OnSite => self.on_site_slack,
            deadline if now < frame.ended_at + deadline.get_max_transit() / 2 => Slack::Ample,
            Deadline::CrossSite => Slack::None,
        }
    }

    /// Returns until when to hold `frame`, or `None` to send it at once. `held_until` is the
    /// result for the frames that already wait.
    #[inline]
    pub fn plan_hold(
        &mut self,
        now: LocalTime,
        frame: &FrameTiming,
        held_until: Option<LocalTime>,
    ) -> Option<LocalTime> {
        let frame_count = if frame.is_line_limited {
            get_line_batch_size(frame.class > SpeechClass::Ordinary)
        } else {
            self.frames_per_datagram
        };
        let batch_delay = FRAME_DURATION * frame_count.checked_sub(1)?.into();
        self.record_frame(now, frame);
        let is_batched = !batch_delay.is_zero()
            && (frame.class < SpeechClass::SafetyCritical || frame.is_line_limited);
        let hold = Duration::from_millis(self.hold_millis.into());
        let max_hold = match frame.deadline {
            _ if frame.is_line_limited => batch_delay + FRAME_DURATION / 2,
            _ if is_batched => {
                batch_delay
                    + ARRIVAL_MARGIN * 2
                    + hold.saturating_sub(RepairPolicy::MAX_TIMELY_HOLD)
            }
            Deadline::OnSite => hold,
            // Long enough for the next frame of the same stream.
            Deadline::CrossSite => FRAME_DURATION + ARRIVAL_MARGIN * 3,
        };
        // Between sites, half of the transit remains for the listener's repair, unless that is off.
        let has_repair =
            !frame.is_line_limited && frame_count < RepairPolicy::MAX_FRAMES_PER_DATAGRAM;
        let limit = (frame.due_at + max_hold).min(
            frame.ended_at + Deadline::CrossSite.get_max_transit() / (1 + u32::from(has_repair)),
        );
        let limit = held_until.map_or(limit, |time| time.min(limit));
        let is_worthwhile = now < limit
            && self.due_times.first()?.0 + ARRIVAL_MARGIN <= limit
            && (is_batched
                || frame.deadline == Deadline::CrossSite
                || !self.precedes_longest_pause(frame));
        is_worthwhile.then_some(limit)
    }

    fn record_frame(&mut self, now: LocalTime, frame: &FrameTiming) {
        self.due_times.retain(|(due_at, stream)| {
            *stream != frame.stream && now < *due_at + ARRIVAL_MARGIN * 2
        });
        if let Some(next_due_at) = frame.next_due_at {
            let index = self.due_times.partition_point(|(due_at, _)| *due_at < next_due_at);
            self.due_times.insert(index, (next_due_at, frame.stream));
        }
    }

    /// A datagram that leaves before the longest pause between streams delays its frames least.
    fn precedes_longest_pause(&self, frame: &FrameTiming) -> bool {
        let pause = self.due_times[0].0 - frame.sent_at;
        self.due_times.windows(2).all(|pair| pair[1].0 - pair[0].0 + ARRIVAL_MARGIN < pause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether each on-site stream's frame is held, for streams with `phases_millis`.
    fn plan_period(frames_per_datagram: u8, phases_millis: &[u64]) -> Vec<bool> {
        let mut planner =
            HoldPlanner { frames_per_datagram, hold_millis: 18, ..Default::default() };
        let mut held_until = None;
        let mut plan_frame = |period: u32, phase_millis: u64| {
            let now = LocalTime::MIN_START
                + FRAME_DURATION * period
                + Duration::from_millis(phase_millis);
            let frame = FrameTiming {
                stream: StreamId(phase_millis as u32),
                deadline: Deadline::OnSite,
                class: SpeechClass::Ordinary,
                ended_at: now,
                due_at: now,
                sent_at: now,
                next_due_at: Some(now + FRAME_DURATION),
                is_line_limited: false,
            };
            held_until = planner.plan_hold(now, &frame, held_until);
            held_until.is_some()
        };
        let periods = (0..3).map(|period| {
            phases_millis.iter().map(|phase| plan_frame(period, *phase)).collect::<Vec<_>>()
        });
        periods.collect::<Vec<_>>().remove(2)
    }

    #[test]
    fn a_single_stream_waits_only_for_a_batch() {
        assert_eq!([1, 2].map(|count| plan_period(count, &[0])[0]), [false, true]);
    }

    #[test]
    fn two_streams_share_a_datagram_across_the_shorter_pause() {
        assert_eq!(plan_period(1, &[0, 5]), [true, false]);
        assert_eq!(plan_period(1, &[0, 15]), [false, true]);
    }

    #[test]
    fn a_frame_from_another_site_is_held_only_with_slack() {
        for (transit_millis, is_expected_held) in [(20, true), (100, false)] {
            let now = LocalTime::MIN_START + Duration::from_millis(transit_millis);
            let frame = FrameTiming {
                stream: StreamId(0),
                deadline: Deadline::CrossSite,
                class: SpeechClass::Ordinary,
                ended_at: LocalTime::MIN_START,
                due_at: now,
                sent_at: now,
                next_due_at: Some(now + FRAME_DURATION),
                is_line_limited: false,
            };
            let mut planner = HoldPlanner { frames_per_datagram: 1, ..Default::default() };
            assert_eq!(planner.plan_hold(now, &frame, None).is_some(), is_expected_held);
            assert_eq!(planner.get_slack(now, &frame) == Slack::Ample, is_expected_held);
        }
    }

    #[test]
    fn only_a_clean_and_idle_link_has_slack_on_site() {
        let clean =
            RepairPolicy { hold_millis: 12, has_redundancy: false, ..RepairPolicy::default() };
        let policies = [
            clean,
            RepairPolicy { has_redundancy: true, ..clean },
            RepairPolicy { has_slow_pings: true, ..clean },
            RepairPolicy { hold_millis: 18, ..clean },
            RepairPolicy { hold_millis: 0, ..clean },
        ];
        let results = policies.map(|policy| {
            let mut planner = HoldPlanner::default();
            planner.adopt_policy(&policy);
            planner.on_site_slack == Slack::Ample
        });
        assert_eq!(results, [true, false, false, false, false]);
    }

    #[test]
    fn a_policy_with_no_frames_per_datagram_holds_nothing() {
        assert_eq!(plan_period(0, &[0, 5]), [false, false]);
    }
}
