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
