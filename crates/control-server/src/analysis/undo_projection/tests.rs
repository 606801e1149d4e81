//! On random logs, each indexed answer equals that of a replay or a scan of the whole log.

use quayvox_control::{ChangeCommand, Command, Request, Restore};
use quayvox_routing::Revision;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::*;
use crate::analysis::audit_filter::AuditFilter;
use crate::analysis::audit_reader::{AuditCache, AuditReader};
use crate::analysis::undo::replay_later_changes;
use crate::audit_indexer::index_audit_log;
use crate::recordings::pair_replay::replay_pair;

const USER_COUNT: usize = 600;
const CHANNEL_COUNT: usize = 30;
const DEVICE_COUNT: usize = 10;

/// Ignores a change that the routes reject.
fn try_apply_change(state: &mut NodeState, operations: Vec<Value>, key: String) {
    let change = Change { operations: serde_json::from_value(operations.into()).unwrap() };
    let request = Request::new(key, Command::Change(ChangeCommand::new(&change)));
    let _rejection = state.replicated.apply_request(&request);
}

/// Structural operations are rare, so that most segments have none.
fn draw_operations(routes: &Snapshot, serial: usize, rng: &mut SmallRng) -> Vec<Value> {
    let people = routes.users.values().filter(|user| !user.name.starts_with("Radio"));
    let user = people.choose(rng).unwrap();
    let [channel, other] = [(); 2].map(|()| &routes.iter_channels().choose(rng).unwrap().name);
    let own = routes.iter_user_channels(user).choose(rng).map_or(channel, |own| &own.name);
    let (user, new_name) = (&user.name, format!("Name {serial}"));
    let device = format!("Radio {}", rng.random_range(0..DEVICE_COUNT));
    let join = |user: &str, channel: &str| json!({"op": "join", "user": user, "channel": channel});
    match rng.random_range(0..1200) {
        0 => vec![
            json!({"op": "update_user", "user": user, "name": new_name}),
            join(&new_name, other),
        ],
        1 => vec![json!({"op": "update_channel", "channel": channel, "name": new_name})],
        2 => vec![json!({"op": "remove_channel", "channel": channel})],
        3 => vec![json!({"op": "add_channel", "name": new_name}), join(user, &new_name)],
        4 => vec![
            json!({"op": "remove_user", "user": user}),
            json!({"op": "add_user", "name": user}),
        ],
        5 => vec![json!({"op": "add_patch", "channels": [channel, other]})],
        6 => vec![json!({"op": "remove_patch", "channel": channel})],
        7 => vec![json!({"op": "update_user", "user": user, "dispatcher": true})],
        8..60 => vec![json!({"op": "sign_in", "user": user, "device": device})],
        60..80 => vec![json!({"op": "sign_out", "device": device})],
        80..180 => vec![json!({"op": "mute", "user": user})],
        180..280 => vec![json!({"op": "unmute", "user": user})],
        280..600 => vec![join(user, channel)],
        600..800 => vec![json!({"op": "leave", "user": user, "channel": own})],
        _ => vec![json!({"op": "move", "user": user, "from": own, "to": channel})],
    }
}

fn build_random_state(seed: u64, change_count: usize) -> (NodeState, AuditCache) {
    let (mut state, rng) = (NodeState::default(), &mut SmallRng::seed_from_u64(seed));
    // A released restore gives the log its first base.
    let restore = Restore { backup: state.replicated.encode().into(), ..Restore::default() };
    let request = Request::new("restore", Command::Restore(restore));
    state.replicated.apply_request(&Request { rules_version: 3, ..request }).unwrap();
    let users =
        (0..USER_COUNT).map(|index| json!({"op": "add_user", "name": format!("User {index}")}));
    let channels = (0..CHANNEL_COUNT)
        .map(|index| json!({"op": "add_channel", "name": format!("Gang {index}")}));
    let devices = (0..DEVICE_COUNT)
        .map(|index| json!({"op": "add_device", "label": format!("Radio {index}")}));
    try_apply_change(&mut state, users.chain(channels).chain(devices).collect(), "setup".into());
    for serial in 0..change_count {
        let operations = draw_operations(&state.snapshot, serial, rng);
        // The long key makes the segments short.
        try_apply_change(&mut state, operations, format!("{serial:0120}"));
    }
    let cache = AuditCache::default();
    index_audit_log(&state, &cache);
    assert!(state.audit.get_segments().len() >= 10);
    (state, cache)
}

#[test]
fn a_projection_finds_the_same_conflicts_as_a_whole_replay() {
    for seed in 0..3 {
        let (state, _) = build_random_state(seed, 4000);
        let mut outcome_counts = [0; 2];
        for (index, record) in
            state.audit.iter().enumerate().filter(|(_, record)| record.inverse.is_some())
        {
            let operations = record.delta.decode_change().unwrap().operations;
            if index % 100 == 0 || !operations.iter().all(is_routine) {
                let [projected, replayed] = [true, false].map(|allows_projection| {
                    replay_later_changes(&state, &record, allows_projection).unwrap()
                });
                assert_eq!(projected, replayed, "seed {seed}: {operations:?}");
                outcome_counts[usize::from(replayed.is_some())] += 1;
            }
        }
        assert!(outcome_counts.iter().all(|count| *count >= 5), "{outcome_counts:?}");
    }
}

#[test]
fn a_segment_filter_skips_segments_and_no_match() {
    let (state, cache) = build_random_state(3, 4000);
    let (reader, topics) =
        (AuditReader::new(&state, &cache), state.topic_index.load_segments(&state));
    let mut skipped_count = 0;
    for history in reader.get_histories().iter().step_by(9) {
        let filter = AuditFilter::from_histories([history]);
        let may_match = filter.build_segment_filter(&reader, &topics);
        for segment in state.audit.get_segments().iter().filter(|segment| !may_match(segment)) {
            skipped_count += 1;
            for record in segment.decode_records() {
                assert!(filter.describe_matches(&reader, &record, 1).is_none(), "{record:?}");
            }
        }
    }
    assert!(skipped_count > 100, "{skipped_count}");
}

#[test]
fn checkpoints_give_the_replayed_snapshots_and_ignore_a_replaced_history() {
    let (mut state, _) = build_random_state(4, 9000);
    let checkpoints = state.snapshot_cache.checkpoints.clone();
    let Revision { lineage, version } = *checkpoints.list_revisions().last().unwrap();
    for _ in 0..2 {
        for version in [version.0 + 40, version.0, version.0 - 1, version.0 + 1, 5] {
            let revision = Revision::new(lineage.0, version);
            let expected = state.rebuild_revision(revision).unwrap();
            assert!(checkpoints.rebuild_snapshot(&state, revision) == Some(expected));
        }
        state = build_random_state(5, 9000).0;
    }
    state.replicated.trim_audit(0);
    assert!(checkpoints.rebuild_snapshot(&state, Revision { lineage, version }).is_none());
    checkpoints.synchronize_with_log(&state, |_| None);
    assert_eq!(checkpoints.list_revisions(), []);
}

#[test]
fn the_replay_of_a_pair_has_the_same_routes_as_a_whole_replay() {
    let (state, _) = build_random_state(6, 4000);
    let first =
        state.rebuild_revision(state.audit.iter().nth(500).unwrap().get_revision()).unwrap();
    let mut snapshots = vec![first.clone()];
    for record in state.audit.iter().skip(501) {
        snapshots.push(snapshots.last().unwrap().apply_delta(&record.delta).unwrap().snapshot);
    }
    let ids = Vec::from_iter(first.users.keys().copied());
    for users in ids.chunks_exact(2).rev().step_by(4).map(|pair| [pair[0], pair[1]]) {
        let describe_routes = |routes: &Snapshot| {
            let views = users.map(|id| routes.build_view(id));
            let channels = views.iter().flatten().flat_map(|view| view.iter_slices());
            let channels = channels.map(|slice| {
                let rights = users.map(|id| slice.get_speak_right(id));
                (slice.id, slice.name.clone(), rights)
            });
            (
                channels.collect::<Vec<_>>(),
                views.map(|view| view.map(|view| view.user.name.clone())),
            )
        };
        let mut expected = Vec::from_iter(
            snapshots.iter().map(|routes| (routes.revision, describe_routes(routes))),
        );
        let mut replayed = vec![expected[0].clone()];
        replay_pair(&state, first.clone(), (users, i64::MAX), |transition, routes| {
            replayed.push((transition.revision, describe_routes(routes)))
        });
        for list in [&mut expected, &mut replayed] {
            list.dedup_by(|later, earlier| later.1 == earlier.1);
        }
        assert_eq!(replayed, expected, "{users:?}");
    }
}
