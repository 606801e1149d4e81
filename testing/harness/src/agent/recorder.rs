//! Run-length encodes the engine's events into a `HeadsetRecord`.

use std::time::Duration;

use quayvox_headset::{Cue, Event};
use quayvox_protocol::datagram::Stamp;
use quayvox_routing::{ChannelId, Revision, UserId};
use rustc_hash::FxHashMap;

use crate::history::{
    CaptureRun, Contact, DeviceKind, FrameStamp, HeadsetRecord, PlayRun, TalkEvent, ViewRecord,
};
use crate::time::{DriftingClock, FRAME, HarnessTime, Interval};

pub(crate) struct Recorder {
    pub record: HeadsetRecord,
    /// The index of each talker's latest `PlayRun`, and the time of its last frame.
    latest_plays: FxHashMap<UserId, (usize, HarnessTime)>,
    is_link_alarm_active: bool,
}

impl From<Stamp> for FrameStamp {
    fn from(Stamp { route, stream, sequence, .. }: Stamp) -> Self {
        let grant = Revision { lineage: route.lineage, version: route.grant };
        Self { talker: route.talker, stream: stream.0, channel: route.channel, grant, sequence }
    }
}

impl Recorder {
    pub fn new(record: HeadsetRecord) -> Self {
        Self { record, latest_plays: FxHashMap::default(), is_link_alarm_active: false }
    }

    pub fn record_power_off(&mut self, now: HarnessTime) {
        self.record.power_offs.push(Interval::new(now, HarnessTime::NEVER));
        self.is_link_alarm_active = false;
    }

    /// `lateness` is added to the engine's own play times.
    pub fn record_event(
        &mut self,
        now: HarnessTime,
        lateness: Duration,
        clock: DriftingClock,
        event: Event,
    ) {
        match event {
            Event::FramePlayed { stamp, played_at, skipped_duration } => {
                let played_at = clock.to_harness(played_at) + lateness;
                self.record_part(stamp.into(), played_at, skipped_duration.as_micros() as u16);
            }
            Event::TalkChannelChanged { channel } => {
                let view_index = self.record.views.len().saturating_sub(1);
                self.record.talk_events.push(TalkEvent::Announced { channel, view_index });
            }
            Event::BurstStarted { .. } => self.record.talk_events.push(TalkEvent::BurstStarted),
            Event::FrameCaptured { stamp, captured_at } => {
                let event = TalkEvent::Sent { channel: stamp.route.channel };
                if self.record.talk_events.last() != Some(&event) {
                    self.record.talk_events.push(event);
                }
                self.record_capture(stamp.into(), clock.to_harness(captured_at));
            }
            Event::ViewApplied(view) => self.record.views.push(ViewRecord {
                applied_at: now,
                incarnation: self.record.power_offs.len() as u32,
                revision: view.revision,
                channels: view.channels.iter().map(|channel| channel.id).collect(),
                muted: view.user.muted,
            }),
            Event::PrimaryChanged { previous: Some(_), .. } => self.record.failovers.push(now),
            Event::Cue(Cue::LinkLost) if !self.is_link_alarm_active => {
                self.is_link_alarm_active = true;
                self.record.link_alarms.push(now);
            }
            Event::Cue(Cue::NotHeard) => self.record.not_heard_cues.push(now),
            Event::MemberContacted { channel, user, device_tag } => {
                self.record.contacts.push(Contact { time: now, channel, user, device_tag })
            }
            Event::Cue(Cue::LinkRestored) => self.is_link_alarm_active = false,
            _ => {}
        }
    }

    #[cfg(test)]
    pub fn record_play(&mut self, stamp: FrameStamp, played_at: HarnessTime) {
        self.record_part(stamp, played_at, 0);
    }

    /// Records a frame that played without its first `skipped_us`.
    pub fn record_part(&mut self, stamp: FrameStamp, played_at: HarnessTime, skipped_us: u16) {
        if self
            .record
            .iter_device_failures(DeviceKind::Earpiece)
            .any(|interval| interval.contains(played_at))
        {
            return;
        }
        let view_index = (self.record.views.len() as u32).checked_sub(1);
        if let Some((run_index, previous_time)) = self.latest_plays.get_mut(&stamp.talker) {
            let run = &mut self.record.plays[*run_index];
            if let Ok(deviation_us) =
                i8::try_from(played_at.0 as i64 - (*previous_time + FRAME).0 as i64)
                && run.view_index == view_index
                && skipped_us == 0
                && continues_run(run.first_stamp, run.count_frames(), stamp)
            {
                *previous_time = played_at;
                return run.deviations_us.push(deviation_us);
            }
            run.deviations_us.shrink_to_fit();
        }
        self.latest_plays.insert(stamp.talker, (self.record.plays.len(), played_at));
        self.record.plays.push(PlayRun {
            first_stamp: stamp,
            view_index,
            start: played_at,
            deviations_us: Vec::new(),
            skipped_us,
        });
    }

    /// `captured_at` only selects the frame of the current burst; the schedule gives its time.
    pub fn record_capture(&mut self, stamp: FrameStamp, captured_at: HarnessTime) {
        // A press ends an emergency's burst after the next record has begun.
        let is_same_kind =
            |channel: ChannelId| channel.is_emergency() == stamp.channel.is_emergency();
        let burst = self.record.bursts.iter_mut().rfind(|burst| is_same_kind(burst.channel));
        let Some(burst) = burst else { return };
        let frame_index =
            (captured_at.micros_since(burst.start) as f64 / burst.frame_period_us).round() as u32;
        match burst.captures.last_mut() {
            Some(run)
                if run.first_frame_index + run.frame_count == frame_index
                    && continues_run(run.first_stamp, run.frame_count, stamp) =>
            {
                run.frame_count += 1;
            }
            _ => burst.captures.push(CaptureRun {
                first_frame_index: frame_index,
                first_stamp: stamp,
                frame_count: 1,
            }),
        }
    }
}

/// A run never spans the wrap of the sequence number.
fn continues_run(first_stamp: FrameStamp, frame_count: u32, stamp: FrameStamp) -> bool {
    stamp.sequence != 0 && first_stamp.advance_sequence(frame_count) == stamp
}
