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

/// Few names and numbers, so that people become and cease to be namesakes.
fn generate_identity_operation() -> impl Strategy<Value = Operation> {
    let names = proptest::sample::select(&["Jan", "Bo", "Kim", "Liv", "1", "2"]);
    (0..20, 0..12usize, names.clone(), names, 0..8).prop_map(|(kind, index, old, new, number)| {
        let number = format!("N{number}");
        let user = match index {
            0..7 => index.to_string(),
            7..9 => old.into(),
            _ => qualify_name(old, &number),
        };
        let (name, number) = (Some(new.to_owned()), Some(number));
        match kind {
            0..3 => AddUser { name: new.into(), number, ..Default::default() }.into(),
            3..6 => UpdateUser { user, name, number, ..Default::default() }.into(),
            6..8 => UpdateUser { user, name, ..Default::default() }.into(),
            8 => RemoveUser { user }.into(),
            9 => ChangeBadge { user }.into(),
            10 => AddHeadset { user, headset: 1 }.into(),
            11 => AddDevice { label: format!("unit {}", index % 2), ..Default::default() }.into(),
            12 => RemoveUser { user: format!("unit {}", index % 2) }.into(),
            16 => Operation::mute_user(&user),
            17 => Operation::unmute_user(&user),
            18 => RevokeHeadset { user, headset: 1 }.into(),
            19 => {
                AddUser { name: new.into(), number, id: Some(index as u32), ..Default::default() }
                    .into()
            }
            _ => Operation::join_channel(&user, &(index % CHANNEL_COUNT).to_string(), kind == 13),
        }
    })
}

/// Mutes, calls and sign-ins of the users of [`generate_identity_operation`].
fn generate_status_operation() -> impl Strategy<Value = Operation> {
    (0..8, generate_identity_operation(), 0..7usize).prop_map(|(kind, named, other)| {
        let (user, other) =
            (named.get_user_name().unwrap_or_default().to_owned(), other.to_string());
        match kind {
            0..4 => Operation::mute_user(&user),
            4 => StartCall { caller: user, callee: other }.into(),
            5 => EndCall { user }.into(),
            6 => SignIn { device: "unit 0".into(), user }.into(),
            _ => Operation::join_channel(&user, "1", false),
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
    let strategy = (
        vec(generate_operation(), 0..30),
        vec(generate_roster_operation(), 1..80),
        vec(prop_oneof![generate_operation(), generate_roster_operation()], 0..8),
    );
    let completed_count = compare_with_unprepared(strategy, false);
    assert!(completed_count > CASE_COUNT / 2, "{completed_count}");
}

#[test]
fn a_prepared_change_of_identities_equals_an_unprepared_one() {
    let strategy = (
        vec(prop_oneof![generate_identity_operation(), generate_status_operation()], 0..40),
        vec(
            prop_oneof![3 => generate_identity_operation(), 1 => generate_roster_operation()],
            1..40,
        ),
        vec(
            prop_oneof![30 => generate_status_operation(), 1 => generate_identity_operation()],
            0..10,
        ),
    );
    let completed_count = compare_with_unprepared(strategy, true);
    assert!(completed_count > CASE_COUNT * 2 / 3, "{completed_count}");
}

#[test]
fn a_prepared_change_of_channels_equals_an_unprepared_one() {
    let channel_operations = (0..14, 0..6u32, 0..6u32).prop_map(|(kind, first, second)| {
        let (channel, name) = (first.to_string(), second.to_string());
        match kind {
            0 => RemoveChannel { channel }.into(),
            1 => Operation::add_channel(&name),
            2 => AddChannel { name, id: Some(first), ..Default::default() }.into(),
            3..6 => UpdateChannel { channel, name: Some(name), ..Default::default() }.into(),
            6..8 => {
                UpdateChannel { channel, priority: Some(kind == 6), ..Default::default() }.into()
            }
            8 => AllowPages { channel, allowed: true }.into(),
            9..12 => AddPatch { channels: vec![channel, name] }.into(),
            _ => RemovePatch { channel, companions: Vec::new() }.into(),
        }
    });
    let user_operations = prop_oneof![generate_roster_operation(), generate_identity_operation()];
    let strategy = (
        vec(generate_operation(), 0..10),
        vec(prop_oneof![channel_operations, user_operations], 1..30),
        vec(prop_oneof![10 => generate_status_operation(), 1 => generate_operation()], 0..8),
    );
    let completed_count = compare_with_unprepared(strategy, true);
    assert!(completed_count > CASE_COUNT / 2, "{completed_count}");
}

#[test]
fn a_channel_that_the_remainder_returns_to_its_base_is_affected() {
    let base = create_snapshot();
    let call = StartCall { caller: "1".into(), callee: "2".into() }.into();
    for concurrent in [call, Operation::join_channel("1", "2", true)] {
        let current = base.apply_change(&concurrent.into()).unwrap().snapshot;
        let change = Change::from(Operation::from(RemoveUser { user: "1".into() }));
        let prepared = PreparedChange::new(&base, change.encode().into(), base.revision.version);
        let expected = current.apply_change(&change).unwrap();
        let batch = current.apply_prepared_deltas(&[expected.delta], &mut vec![prepared.unwrap()]);
        assert_eq!(batch.unwrap().affected, expected.affected);
    }
}

/// `strategy` gives the operations before the preparation, those of the change, and the concurrent
/// ones. Unless `is_planned_on_base`, the change predates the first of these. Returns the number of
/// cases that completed as prepared.
fn compare_with_unprepared(
    strategy: impl Strategy<Value = (Vec<Operation>, Vec<Operation>, Vec<Operation>)>,
    is_planned_on_base: bool,
) -> usize {
    let mut runner = TestRunner::deterministic();
    let initial = create_snapshot().apply_change(&Operation::add_site("North").into());
    let (initial, mut completed_count) = (initial.unwrap().snapshot, 0);
    for _ in 0..CASE_COUNT {
        let (earlier, roster, concurrent) = strategy.new_tree(&mut runner).unwrap().current();
        let (base, _) = apply_valid(&initial, earlier);
        let (_, staged) = apply_valid(if is_planned_on_base { &base } else { &initial }, roster);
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
        let retained = match committed == staged {
            true => remainder.change.clone(),
            false if is_planned_on_base => continue,
            false => apply_valid(&current, remainder.change.operations.clone()).1,
        };
        let Some(partial) = current.apply_remainder(&prepared, (&remainder, &retained), None)
        else {
            continue;
        };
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
    completed_count
}
