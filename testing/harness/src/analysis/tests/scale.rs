//! Analyzes the history of an ideal product that loses every hundredth pair.

use std::time::Instant;

use super::*;
use crate::scenario::tests::load_scenario;
use crate::scheduler::HeadsetCommand;
use crate::scheduler::tests::run_scheduler;
use crate::{Action, analyze};

fn check_pair_counts(name: &str) {
    let (mut history, actions) = run_scheduler(&load_scenario(name, &["events=[]"]), &[]);
    let population = history.population.clone();
    let view = ViewRecord {
        applied_at: HarnessTime(0),
        incarnation: 0,
        revision: SETUP_REVISION,
        channels: Vec::new(),
        muted: false,
    };
    let mut recorders: Vec<_> = population.users[..population.online_count]
        .iter()
        .map(|user| {
            Recorder::new(HeadsetRecord {
                user: user.id,
                views: vec![view.clone()],
                ..Default::default()
            })
        })
        .collect();
    for channel in &population.channels {
        for member in &channel.members {
            recorders[member.user_index].record.views[0].channels.push(channel.id);
        }
    }
    let (mut pair_count, mut played_count) = (0, 0);
    for (stream, (_, action)) in (0..).zip(actions) {
        let Action::Headset { headset_index: user_index, command } = action else { continue };
        let HeadsetCommand::StartBurst { channel, start, frame_count } = command else { continue };
        let first_stamp = FrameStamp {
            talker: population.users[user_index].id,
            stream,
            channel,
            grant: SETUP_REVISION,
            sequence: 0,
        };
        let captures = vec![CaptureRun { first_frame_index: 0, first_stamp, frame_count }];
        let burst =
            BurstRecord { frame_count, captures, ..BurstRecord::new(channel, start, 20_000.0) };
        recorders[user_index].record.bursts.push(burst);
        let members = population.channels[channel.0 as usize - 1].members.iter();
        for member in members.filter(|member| member.user_index != user_index) {
            for frame_index in 0..frame_count {
                let captured_at = start + FRAME * frame_index;
                let is_pair = history.measured.contains(captured_at);
                pair_count += u64::from(is_pair);
                if pair_count % 100 != 0 {
                    played_count += u64::from(is_pair);
                    let stamp = first_stamp.advance_sequence(frame_index);
                    recorders[member.user_index].record_play(stamp, captured_at + PLAYOUT_DELAY);
                }
            }
        }
    }
    history.headsets = recorders.into_iter().map(|recorder| recorder.record).collect();
    let runs = history.headsets.iter().flat_map(|headset| &headset.plays);
    let byte_count: usize =
        runs.map(|run| size_of::<PlayRun>() + run.deviations_us.capacity()).sum();

    let started_at = Instant::now();
    let report = analyze(&history);
    println!("{name}: {pair_count} pairs, {byte_count} bytes, {:?}", started_at.elapsed());
    assert!(report.is_success(), "{}", report.format_summary());
    assert_eq!(report.pair_count, pair_count);
    assert_eq!(report.missed_pairs.values().sum::<u64>(), pair_count - played_count);
}

#[test]
fn counts_each_pair_of_peak() {
    check_pair_counts("peak");
}

#[test]
#[ignore = "measures the size and the analysis time of the largest histories"]
fn counts_each_pair_at_scale() {
    ["peak", "full-shift", "ten-times"].into_iter().for_each(check_pair_counts);
}
