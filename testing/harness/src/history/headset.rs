//! What one headset captured, applied and played, run-length encoded to one byte per played frame.

use quayvox_routing::{ChannelId, Revision, UserId};
use serde::{Deserialize, Serialize};

use super::TimerStats;
use crate::time::{FRAME_US, HarnessTime, Interval};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeadsetRecord {
    pub user: UserId,
    /// A user's second headset, which only listens.
    #[serde(default)]
    pub is_second: bool,
    pub is_decoding: bool,
    /// The intervals in which the headset was switched off.
    pub power_offs: Vec<Interval>,
    /// The intervals in which a roam made Wi-Fi dead.
    pub roams: Vec<Interval>,
    /// The headset had a second link during its roams.
    #[serde(default)]
    pub has_cellular: bool,
    #[serde(default)]
    pub device_failures: Vec<DeviceFailure>,
    pub views: Vec<ViewRecord>,
    #[serde(rename = "spurts")]
    pub bursts: Vec<BurstRecord>,
    /// In the order in which they happened.
    #[serde(default)]
    pub talk_events: Vec<super::TalkEvent>,
    /// The runs of one talker are in playout order.
    pub plays: Vec<PlayRun>,
    /// Changes of the primary relay.
    pub failovers: Vec<HarnessTime>,
    pub link_alarms: Vec<HarnessTime>,
    /// When the talker was told that a relay leaves the speech out.
    #[serde(default)]
    pub not_heard_cues: Vec<HarnessTime>,
    #[serde(default)]
    pub alarms: Vec<AlarmRecord>,
    #[serde(default)]
    pub contacts: Vec<Contact>,
    #[serde(default)]
    pub emergencies: super::EmergencyRecord,
    #[serde(default)]
    pub evacuations: super::EvacuationRecord,
    pub tone_windows: Vec<ToneWindow>,
    pub timers: TimerStats,
    /// The mixer's output at 48 kHz, if this listener was chosen for a WAV file.
    #[serde(skip)]
    pub audio: Option<Vec<i16>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AlarmKind {
    Link,
    /// Members are behind a partition.
    Partition,
    /// This headset's microphone or talk button has failed.
    Device,
    Member {
        channel: ChannelId,
        user: UserId,
    },
}

/// An `Event::MemberContacted`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub time: HarnessTime,
    pub channel: ChannelId,
    pub user: UserId,
    pub device_tag: Option<u8>,
}

/// From an alarm's first cue until it stops repeating.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlarmRecord {
    pub kind: AlarmKind,
    pub interval: Interval,
}

impl HeadsetRecord {
    /// Returns the talk channel that the headset announced last.
    pub fn get_announced_channel(&self) -> Option<ChannelId> {
        self.talk_events.iter().rev().find_map(|event| match event {
            super::TalkEvent::Announced { channel, .. } => Some(*channel),
            _ => None,
        })?
    }

    pub fn iter_device_failures(&self, device: DeviceKind) -> impl Iterator<Item = Interval> {
        let failures = self.device_failures.iter().filter(move |failure| failure.device == device);
        failures.map(|failure| failure.interval)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceKind {
    Microphone,
    Earpiece,
    TalkButton,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceFailure {
    pub device: DeviceKind,
    pub interval: Interval,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewRecord {
    pub applied_at: HarnessTime,
    /// The number of restarts of the headset before this view.
    pub incarnation: u32,
    pub revision: Revision,
    pub channels: Vec<ChannelId>,
    pub muted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameStamp {
    pub talker: UserId,
    pub stream: u32,
    pub channel: ChannelId,
    pub grant: Revision,
    pub sequence: u32,
}

impl FrameStamp {
    /// Returns the stamp that is `frame_count` frames later in the same burst.
    pub fn advance_sequence(self, frame_count: u32) -> Self {
        Self { sequence: self.sequence.wrapping_add(frame_count), ..self }
    }
}

/// Speech that the schedule presented to the engine, whether or not the engine accepted it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BurstRecord {
    pub channel: ChannelId,
    /// The time at which the first sample entered the engine.
    pub start: HarnessTime,
    /// 20 ms of the talker's clock, on the harness's clock.
    pub frame_period_us: f64,
    pub frame_count: u32,
    /// The last frames, which followed the acknowledgement of the talker's move or mute.
    pub overrun_frame_count: u32,
    pub captures: Vec<CaptureRun>,
}

impl BurstRecord {
    pub fn new(channel: ChannelId, start: HarnessTime, frame_period_us: f64) -> Self {
        Self {
            channel,
            start,
            frame_period_us,
            frame_count: 0,
            overrun_frame_count: 0,
            captures: Vec::new(),
        }
    }

    #[inline]
    pub fn get_capture_time(&self, frame_index: u32) -> HarnessTime {
        HarnessTime(self.start.0 + (f64::from(frame_index) * self.frame_period_us) as u64)
    }

    /// Returns the indexes of the frames whose capture time is in `interval`.
    pub fn find_frames(&self, interval: Interval) -> std::ops::Range<u32> {
        let count_frames_before = |time: HarnessTime| {
            let frame_count = time.micros_since(self.start) as f64 / self.frame_period_us;
            (frame_count.ceil() as u32).min(self.frame_count)
        };
        count_frames_before(interval.start)..count_frames_before(interval.end)
    }
}

/// Consecutive frames of a burst that the engine stamped with consecutive sequence numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaptureRun {
    pub first_frame_index: u32,
    pub first_stamp: FrameStamp,
    pub frame_count: u32,
}

/// Frames with consecutive sequence numbers that were played under one view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlayRun {
    pub first_stamp: FrameStamp,
    /// An index into `HeadsetRecord::views`; `None` if the headset had no view.
    pub view_index: Option<u32>,
    /// The time at which the first frame's first sample left the mixer.
    pub start: HarnessTime,
    /// For each later frame, its time minus the previous frame's time minus 20 ms.
    pub deviations_us: Vec<i8>,
    /// The overdue start of the first frame, which was not played. `start` is after it.
    #[serde(default)]
    pub skipped_us: u16,
}

impl PlayRun {
    /// Returns whether under half of the first frame was played, so that it counts as missed.
    pub fn starts_with_remnant(&self) -> bool {
        u64::from(self.skipped_us) > FRAME_US / 2
    }

    pub fn count_frames(&self) -> u32 {
        self.deviations_us.len() as u32 + 1
    }

    pub fn iter_play_times(&self) -> impl Iterator<Item = HarnessTime> {
        let later_times = self.deviations_us.iter().scan(self.start, |time, &deviation_us| {
            time.0 = (time.0 + FRAME_US).wrapping_add_signed(deviation_us.into());
            Some(*time)
        });
        std::iter::once(self.start).chain(later_times)
    }
}

/// The tones that were detected in 320 ms of the mixer's output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToneWindow {
    pub start: HarnessTime,
    pub tones: Vec<Tone>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tone {
    /// Identifies the talker.
    pub carrier_index: u8,
    /// The position in the envelope's period at the window's start; it encodes the sender's time.
    pub phase_us: u32,
}
