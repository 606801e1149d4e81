use quayvox_routing::operation::AddChannel;
use quayvox_routing::*;

fn join_channel(channel: &str) -> Operation {
    Operation::join_channel("foreman", channel, false)
}

fn leave_channel(channel: &str) -> Operation {
    Operation::leave_channel("foreman", channel)
}

fn move_user(from: &str, to: &str) -> Operation {
    Operation::move_user("foreman", from, to)
}

fn create_snapshot() -> Snapshot {
    let all_call = AddChannel { name: "all-call".into(), priority: true, ..Default::default() };
    let operations = (["gang", "gang 2", "gang 3"].map(Operation::add_channel).into_iter())
        .chain([all_call.into(), Operation::add_user("foreman"), join_channel("gang")]);
    Snapshot::new(Lineage(1)).apply_change(&operations.collect()).unwrap().snapshot
}

/// Returns the channel that has the id of the initial right on `gang` after `changes`.
fn find_successor(changes: &[&[Operation]]) -> Option<String> {
    let mut snapshot = create_snapshot();
    let id = snapshot.find_channel("gang").unwrap().speakers[&UserId(1)].right_id;
    for operations in changes {
        let applied = snapshot.apply_change(&operations.iter().cloned().collect()).unwrap();
        assert_eq!(snapshot.apply_delta(&applied.delta).unwrap().snapshot, applied.snapshot);
        snapshot = Snapshot::decode(&applied.snapshot.encode()).unwrap();
    }
    let mut channels = snapshot.channels.values();
    let has_id = |speaker: &Speaker| speaker.right_id == id;
    Some(channels.find(|channel| channel.speakers.values().any(has_id))?.name.to_string())
}

#[test]
fn passes_an_id_to_the_single_successor() {
    let histories: [&[&[Operation]]; 5] = [
        &[&[move_user("gang", "gang 2")]],
        &[&[join_channel("gang 2"), leave_channel("gang")]],
        &[&[leave_channel("gang")], &[join_channel("all-call")], &[join_channel("gang 2")]],
        &[&[move_user("gang", "gang 3")], &[move_user("gang 3", "gang 2")]],
        &[&[join_channel("all-call")], &[leave_channel("all-call"), move_user("gang", "gang 2")]],
    ];
    for changes in histories {
        assert_eq!(find_successor(changes).as_deref(), Some("gang 2"), "{changes:?}");
    }
}

#[test]
fn passes_no_id_to_a_priority_channel_an_existing_right_or_one_of_several_successors() {
    let histories: [&[&[Operation]]; 3] = [
        &[&[move_user("gang", "all-call")]],
        &[&[join_channel("gang 2")], &[move_user("gang", "gang 2")]],
        &[&[move_user("gang", "gang 2"), join_channel("gang 3")]],
    ];
    for changes in histories {
        assert_eq!(find_successor(changes), None, "{changes:?}");
    }
}

#[test]
fn a_delta_without_ids_yields_the_id_that_a_snapshot_without_ids_decodes_to() {
    let (snapshot, change) = (create_snapshot(), move_user("gang", "gang 2").into());
    let delta = snapshot.replay_change_without_right_ids(&change, None).unwrap().delta;
    let snapshot = snapshot.apply_delta(&delta).unwrap().snapshot;
    let channel = snapshot.find_channel("gang 2").unwrap();
    assert_eq!(channel.speakers[&UserId(1)].right_id, RightId::from_channel(channel.id));
    assert_eq!(snapshot.users[&UserId(1)].ended_right_id, None);
}
