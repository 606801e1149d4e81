//! Each test alters a flawless history, and checks the report.

mod alerts;
mod evacuations;
mod figures;
mod recording;
mod scale;
mod violations;
mod warnings;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use quayvox_routing::{ChannelId, Revision, UserId};

use crate::agent::Recorder;
use crate::history::*;
use crate::population::{Member, Population};
use crate::scenario::Scenario;
use crate::scheduler::ChangeOutcome;
use crate::time::{FRAME, HarnessTime, Interval};

const TALKER: UserId = UserId(1);
const LOCAL_LISTENER: UserId = UserId(2);
const REMOTE_LISTENER: UserId = UserId(3);
const NONMEMBER: UserId = UserId(4);
const CHANNEL: ChannelId = ChannelId(1);
const OTHER_CHANNEL: ChannelId = ChannelId(2);
const SETUP_REVISION: Revision = Revision::new(1, 2);
const FRAME_COUNT: u32 = 500;
/// With the default `device_delay_ms`, a delay of 50 ms.
const PLAYOUT_DELAY: Duration = Duration::from_millis(45);

const SCENARIO: &str = "
name = '<test>'
duration_s = 10
cluster = { sites = 2, relays_per_site = 1, control_nodes = 1 }
population = { enrolled_users = 4, online_users = 4 }
[[channel_groups]]
name = 'team'
channel_count = 2
member_count = 4
active_talkers = 1
spurt_median_s = 10
spurt_p99_s = 10
";

/// Returns the capture time of a frame; the tests count time in frames.
fn get_time(frame_index: u32) -> HarnessTime {
    HarnessTime(10 * crate::tone::CYCLE_US) + FRAME * frame_index
}

fn get_interval(frame_indexes: Range<u32>) -> Interval {
    Interval::new(get_time(frame_indexes.start), get_time(frame_indexes.end))
}

/// The sequence number wraps at frame 300.
fn build_stamp(frame_index: u32) -> FrameStamp {
    let sequence = frame_index.wrapping_sub(300);
    FrameStamp { talker: TALKER, stream: 7, channel: CHANNEL, grant: SETUP_REVISION, sequence }
}

fn build_move(user: UserId, from: ChannelId, to: ChannelId) -> OperationRecord {
    OperationRecord::Move { user, from, to, can_speak: true }
}

fn build_mute(muted: bool) -> OperationRecord {
    OperationRecord::SetMuted { user: TALKER, muted }
}

fn acknowledge_version(version: u64) -> ChangeOutcome {
    ChangeOutcome::Acknowledged(Revision::new(1, version))
}

/// Returns a history in which `TALKER` talks throughout, and nothing is played yet.
fn build_silent_history() -> History {
    let scenario = Scenario::parse(SCENARIO, &[]).unwrap();
    let mut population = Population::new(&scenario);
    for (channel, users) in population.channels.iter_mut().zip([0..3, 3..4]) {
        channel.members = users.map(|user_index| Member { user_index, can_speak: true }).collect();
    }
    let mut history = History::new(scenario, Arc::new(population), get_interval(0..FRAME_COUNT));
    for user in [TALKER, LOCAL_LISTENER, REMOTE_LISTENER, NONMEMBER] {
        let channels = vec![if user == NONMEMBER { OTHER_CHANNEL } else { CHANNEL }];
        let view = ViewRecord {
            applied_at: HarnessTime(0),
            incarnation: 0,
            revision: SETUP_REVISION,
            channels,
            muted: false,
        };
        history.headsets.push(HeadsetRecord { user, views: vec![view], ..Default::default() });
    }
    let burst = BurstRecord {
        frame_count: FRAME_COUNT,
        ..BurstRecord::new(CHANNEL, get_time(0), 20_000.0)
    };
    history.get_headset(TALKER).bursts.push(burst);
    history.record_frames(TALKER, 0..FRAME_COUNT, |recorder, index| {
        recorder.record_capture(build_stamp(index), get_time(index))
    });
    history
}

fn build_flawless_history() -> History {
    let mut history = build_silent_history();
    history.play_frames(LOCAL_LISTENER, 0..FRAME_COUNT);
    history.play_frames(REMOTE_LISTENER, 0..FRAME_COUNT);
    history
}

impl History {
    fn get_headset(&mut self, user: UserId) -> &mut HeadsetRecord {
        &mut self.headsets[user.0 as usize - 1]
    }

    fn record_frames(
        &mut self,
        user: UserId,
        frame_indexes: impl IntoIterator<Item = u32>,
        record_frame: impl Fn(&mut Recorder, u32),
    ) {
        let mut recorder = Recorder::new(std::mem::take(self.get_headset(user)));
        frame_indexes.into_iter().for_each(|index| record_frame(&mut recorder, index));
        *self.get_headset(user) = recorder.record;
    }

    fn play_frames(&mut self, user: UserId, frame_indexes: impl IntoIterator<Item = u32>) {
        self.play_delayed_frames(user, frame_indexes, PLAYOUT_DELAY);
    }

    fn play_delayed_frames(
        &mut self,
        user: UserId,
        frame_indexes: impl IntoIterator<Item = u32>,
        delay: Duration,
    ) {
        self.record_frames(user, frame_indexes, |recorder, index| {
            recorder.record_play(build_stamp(index), get_time(index) + delay)
        });
    }

    /// Applies a view with the contents of the previous one, and returns it.
    fn apply_view(&mut self, user: UserId, frame_index: u32, version: u64) -> &mut ViewRecord {
        let views = &mut self.get_headset(user).views;
        let (applied_at, revision) = (get_time(frame_index), Revision::new(1, version));
        views.push(ViewRecord { applied_at, revision, ..views.last().unwrap().clone() });
        views.last_mut().unwrap()
    }

    /// The change is requested at `frame_indexes.start`, and completes at `frame_indexes.end`.
    fn add_change(
        &mut self,
        frame_indexes: Range<u32>,
        operation: OperationRecord,
        outcome: ChangeOutcome,
    ) {
        self.changes.push(ChangeRecord {
            idempotency_key: self.changes.len().to_string(),
            operations: vec![operation],
            requested_at: get_time(frame_indexes.start),
            attempt_count: 1,
            completed_at: (outcome != ChangeOutcome::Unknown).then(|| get_time(frame_indexes.end)),
            outcome,
        });
    }

    fn add_fault(&mut self, frame_indexes: Range<u32>, target: FaultTarget) {
        let at_s = (FRAME * frame_indexes.start).as_secs_f64();
        let faults = vec![FaultRecord { interval: get_interval(frame_indexes), target }];
        self.events.push(EventRecord { at_s, action: "fault".into(), faults, skipped_count: 0 });
    }
}
