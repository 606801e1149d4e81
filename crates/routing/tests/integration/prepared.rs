//! A prepared change has the same result as an unprepared one, whatever commits in between.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use quayvox_routing::operation::*;
use quayvox_routing::*;

use crate::properties::{CHANNEL_COUNT, USER_COUNT, create_snapshot, generate_operation};

const CASE_COUNT: usize = 400;

fn generate_roster_operation() -> impl Strategy<Value = Operation> {
    let users = prop_oneof![0..12usize, 0..USER_COUNT + 6];
    (0..40, users, 0..=CHANNEL_COUNT).prop_map(|(kind, user, channel)| {
        let home = (user % CHANNEL_COUNT).to_string();
        let (user, channel) = (user.to_string(), channel.to_string());
        match kind {
            0 => Operation::add_channel(&channel),
            1..4 => Operation::add_user(&format!("30{channel}")),
            4..7 => UpdateUser { user, site: Some("North".into()), ..Default::default() }.into(),
            7..20 => Operation::join_channel(&user, &channel, kind % 3 == 0),
            20..26 => Operation::leave_channel(&user, &home),
            _ => Operation::move_user(&user, &home, &channel),
        }
    })
}

/// Applies each valid operation as its own change. Returns the result and those operations.
fn apply_valid(snapshot: &Snapshot, mut operations: Vec<Operation>) -> (Snapshot, Change) {
    let mut snapshot = snapshot.clone();
    operations.retain(|operation| {
        let applied = snapshot.apply_change(&operation.clone().into());
        applied.map(|applied| snapshot = applied.snapshot).is_ok()
    });
    (snapshot, Change { operations })
}

#[test]
fn only_mutes_and_revocations_are_urgent() {
    let revocation = RevokeHeadset { user: "a".into(), headset: 1 }.into();
    let operations = [Operation::mute_user("a"), revocation, Operation::unmute_user("a")];
    let results = operations.map(|operation| {
        Change::has_urgent_operation(
            &Change::from_iter([Operation::add_user("a"), operation]).encode(),
        )
    });
    assert_eq!(results, [true, true, false]);
}

#[test]
fn a_change_that_several_threads_prepare_and_hash_equals_an_unprepared_one() {
    let names = Vec::from_iter((0..20_000).map(|index| format!("user {index}")));
    let setup = names
        .iter()
        .flat_map(|name| [Operation::add_user(name), Operation::join_channel(name, "0", false)]);
    let base = create_snapshot().apply_change(&setup.collect()).unwrap().snapshot;
    let roster = Change::from_iter(names.iter().map(|name| Operation::move_user(name, "0", "1")));
    let prepared = PreparedChange::new(&base, roster.encode().into(), base.revision.version);
    let (mut prepared, mute) = (vec![prepared.unwrap()], Operation::mute_user("user 7"));
    let current = base.apply_change(&mute.into()).unwrap().snapshot;
    let expected = current.apply_change(&roster).unwrap();
    let batch = current.apply_prepared_deltas(&[expected.delta], &mut prepared).unwrap();
    assert!(prepared.is_empty() && batch.snapshot == expected.snapshot);
    let hashed = HashedSnapshot::new(current).hash_affected(batch.snapshot, &batch.affected);
    assert_eq!(
        hashed.compute_content_hash(),
        HashedSnapshot::new(expected.snapshot).compute_content_hash()
    );
}

#[test]
fn a_prepared_change_equals_an_unprepared_one() {
    let mut runner = TestRunner::deterministic();
    let strategy = (
        vec(generate_operation(), 0..30),
        vec(generate_roster_operation(), 1..80),
        vec(prop_oneof![generate_operation(), generate_roster_operation()], 0..8),
    );
    let initial = create_snapshot().apply_change(&Operation::add_site("North").into());
    let (initial, mut completed_count) = (initial.unwrap().snapshot, 0);
    for _ in 0..CASE_COUNT {
        let (earlier, roster, concurrent) = strategy.new_tree(&mut runner).unwrap().current();
        let (base, _) = apply_valid(&initial, earlier);
        let (_, staged) = apply_valid(&initial, roster);
        let (current, _) = apply_valid(&base, concurrent);
        // The control group omits the operations that other changes have superseded.
        let (_, committed) = apply_valid(&current, staged.operations.clone());
        let Ok(expected) = current.apply_change(&committed) else { continue };
        let prepare = || PreparedChange::new(&base, staged.encode().into(), base.revision.version);

        let deltas = [expected.delta.clone()];
        let batch = current.apply_prepared_deltas(&deltas, &mut Vec::from_iter(prepare())).unwrap();
        assert_eq!(batch.snapshot.encode(), expected.snapshot.encode());
        assert_eq!((&batch.snapshot, &batch.affected), (&expected.snapshot, &expected.affected));

        let Some(prepared) = prepare() else { continue };
        let Some(remainder) = prepared.select_remainder(&current) else { continue };
        let (_, retained) = apply_valid(&current, remainder.change.operations.clone());
        let partial = current.apply_remainder(&retained, None).unwrap();
        let mut usage = Usage::new(&prepared.build_preview().snapshot);
        let Some(actual) = current.complete_change(prepared, &remainder, &partial, &mut usage)
        else {
            continue;
        };
        assert_eq!(actual.delta, expected.delta);
        assert_eq!((&actual.snapshot, actual.affected), (&expected.snapshot, expected.affected));
        assert_eq!(usage, Usage::new(&expected.snapshot));
        completed_count += 1;
    }
    assert!(completed_count > CASE_COUNT / 2, "{completed_count}");
}
