//! A prepared request leaves the same state as an unprepared one, whatever commits in between.

use quayvox_routing::operation::*;
use quayvox_routing::{Change, Lineage, Snapshot};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::CommandResult;
use crate::*;

const USER_COUNT: usize = 60;
const CHANNEL_COUNT: usize = 6;
const SEED_COUNT: u64 = 1500;

fn create_state() -> State {
    let mut operations = Vec::from(["North", "South"].map(Operation::add_site));
    let get_site = |is_south| Some(if is_south { "South" } else { "North" }.to_owned());
    for index in 0..CHANNEL_COUNT {
        let (name, site, safety_critical) = (format!("c{index}"), get_site(index == 5), index == 4);
        operations.push(AddChannel { name, site, safety_critical, ..Default::default() }.into());
    }
    for index in 0..USER_COUNT {
        let (name, site) = (format!("u{index}"), get_site(index == 59));
        let join = Operation::join_channel(&name, &format!("c{}", index % 3), index % 7 == 0);
        operations.extend([AddUser { name, site, ..Default::default() }.into(), join]);
    }
    let applied = Snapshot::new(Lineage(1)).apply_change(&Change { operations }).unwrap();
    State::new(&applied.snapshot, "token")
}

/// The kinds below 30 are those of a roster.
fn draw_operation(rng: &mut SmallRng, kind_count: u32) -> Operation {
    let index = rng.random_range(0..USER_COUNT + 2);
    let (user, home) = (format!("u{index}"), format!("c{}", index % 3));
    let channel = format!("c{}", rng.random_range(0..=CHANNEL_COUNT));
    let site = Some(["North", "South"][usize::from(rng.random_bool(0.1))].to_owned());
    match rng.random_range(0..kind_count) {
        0 => AddChannel { name: channel, site, ..Default::default() }.into(),
        1..8 => AddUser { name: user, site, ..Default::default() }.into(),
        8..10 => UpdateUser { user, site, ..Default::default() }.into(),
        10..15 => Operation::join_channel(&user, &channel, rng.random()),
        15..18 => Operation::leave_channel(&user, &channel),
        18..30 => Operation::move_user(&user, &home, &channel),
        30..36 => Operation::mute_user(&user),
        36 => RemoveUser { user }.into(),
        37 => UpdateUser { user, name: Some("u60".into()), ..Default::default() }.into(),
        38 => UpdateChannel { channel, name: Some("c6".into()), ..Default::default() }.into(),
        39 => UpdateChannel { channel, safety_critical: Some(true), ..Default::default() }.into(),
        40 => UpdateChannel { channel, site, ..Default::default() }.into(),
        41 => AddPatch { channels: vec![home, channel] }.into(),
        42 => StartCall { caller: user, callee: "u1".into() }.into(),
        43 => AddHeadset { user, headset: rng.random() }.into(),
        _ => RemoveChannel { channel }.into(),
    }
}

/// The kinds below 14 are those of a sync, an enrolment or a restore. Few names make namesakes.
fn draw_identity_operation(rng: &mut SmallRng, state: &State, kind_count: u32) -> Operation {
    let users = Vec::from_iter(state.snapshot.users.values().rev().take(16));
    let [user, other] = [(); 2].map(|()| users[rng.random_range(0..users.len())].name.to_string());
    let name = format!("name {}", rng.random_range(0..8));
    let number = Some(rng.random_range(1..40).to_string());
    let site = Some(["North", "South"][usize::from(rng.random_bool(0.05))].to_owned());
    match rng.random_range(0..kind_count) {
        0..2 => AddUser { name, number, site, ..Default::default() }.into(),
        2..4 => UpdateUser { user, name: Some(name), number, ..Default::default() }.into(),
        4 => RemoveUser { user }.into(),
        5..7 => ChangeBadge { user }.into(),
        7..9 => AddHeadset { user, headset: rng.random_range(1..4) }.into(),
        9 => AddDevice { label: format!("unit {}", rng.random_range(0..4)), site, id: None }.into(),
        10 => UpdateUser { user, site, ..Default::default() }.into(),
        11 => Operation::join_channel(&user, &format!("c{}", rng.random_range(0..6)), false),
        12 => RevokeHeadset { user, headset: rng.random_range(1..4) }.into(),
        13 if rng.random() => Operation::mute_user(&user),
        13 => Operation::unmute_user(&user),
        14 => StartCall { caller: user, callee: other }.into(),
        15..19 => SignIn { user, device: format!("unit {}", rng.random_range(0..4)) }.into(),
        _ => Operation::mute_user(&user),
    }
}

/// Returns a command for `change`, with a random badge for each `ChangeBadge`.
fn build_command(state: &State, rng: &mut SmallRng, change: &Change) -> ChangeCommand {
    let operations = change.operations.iter();
    let assignments = operations.filter(|operation| matches!(operation, Operation::ChangeBadge(_)));
    let badges = Vec::from_iter(assignments.map(|_| rng.random_range(1..60).to_string()));
    let hashes = state.badges.hash_assignments(b"key", badges.iter().map(String::as_str)).unwrap();
    ChangeCommand {
        badges: (!badges.is_empty()).then(|| hashes.into()),
        ..ChangeCommand::new(change)
    }
}

/// Like [`apply_random_changes`], with the kinds of [`draw_identity_operation`] that `is_allowed` accepts.
fn apply_identity_changes(
    state: &mut State,
    rng: &mut SmallRng,
    (max_count, kind_count): (usize, u32),
    is_allowed: impl Fn(&Operation) -> bool,
) -> Change {
    let operations = (0..rng.random_range(0..=max_count)).filter_map(|_| {
        let operation =
            Some(draw_identity_operation(rng, state, kind_count)).filter(&is_allowed)?;
        let command = build_command(state, rng, &operation.clone().into());
        let request = Request::new(rng.random::<u64>().to_string(), command);
        state.apply_request(&request).is_ok().then_some(operation)
    });
    operations.collect()
}

/// Applies `request` with `preparations` and without. If it was prepared, returns whether that
/// path committed it, and the result.
fn compare_with_unprepared(
    mut state: State,
    request: &Request,
    [first, second]: [Option<PreparedRequest>; 2],
    seed: u64,
) -> Option<(bool, CommandResult)> {
    let (mut expected, mut actual) = (state.clone(), state.clone());
    let result = expected.apply_request(request);
    assert_eq!(actual.apply_prepared_request(request, first), result, "seed {seed}");
    assert!(actual == expected && actual.encode() == expected.encode(), "seed {seed}");
    let command = request.get_change_command().unwrap();
    Some((state.commit_prepared(request, command, second?).is_some(), result))
}

#[test]
fn a_prepared_sync_has_the_result_of_an_unprepared_one() {
    let (initial, mut committed_count) = (create_state(), 0);
    for seed in 0..SEED_COUNT {
        let (mut rng, mut state) = (SmallRng::seed_from_u64(seed), initial.clone());
        apply_identity_changes(&mut state, &mut rng, (60, 21), |_| true);
        let mut planned = state.clone();
        let mut change = apply_identity_changes(&mut planned, &mut rng, (20, 14), |_| true);
        if rng.random_bool(0.3) {
            change
                .operations
                .extend(apply_random_changes(&mut planned, &mut rng, 12, 45).operations);
        }
        let command = ChangeCommand {
            base_version: rng.random_bool(0.2).then_some(state.snapshot.revision.version.0),
            conflict_rule: ConflictRule::SkipSuperseded.into(),
            is_unconfirmed: rng.random(),
            ..build_command(&state, &mut rng, &change)
        };
        let sites = Vec::from_iter(rng.random_bool(0.2).then_some(1));
        let request = Request { sites, ..Request::new("sync", command) };
        let preparations = [(); 2].map(|()| state.prepare_request(&request));
        let may_edit_identities = rng.random_bool(0.1);
        apply_identity_changes(&mut state, &mut rng, (10, 26), |operation| {
            may_edit_identities
                || operation.get_name_change().is_none()
                    && !matches!(operation, Operation::ChangeBadge(_))
        });
        let request = Request { time_ms: 1000, ..request };
        let outcome = compare_with_unprepared(state, &request, preparations, seed);
        committed_count += u64::from(outcome.is_some_and(|(is_committed, _)| is_committed));
    }
    assert!(committed_count > SEED_COUNT / 3, "{committed_count}");
}

/// Returns whether a sync stays prepared while `concurrent` commits.
fn keeps_sync_prepared(concurrent: Operation) -> bool {
    let mut state = create_state();
    let rename = UpdateUser { user: "u1".into(), name: Some("Ida".into()), ..Default::default() };
    let change = Change::from_iter([
        RemoveUser { user: "u2".into() }.into(),
        rename.into(),
        Operation::add_user("Bo"),
        ChangeBadge { user: "Ida".into() }.into(),
        AddHeadset { user: "Bo".into(), headset: 1 }.into(),
    ] as [Operation; 5]);
    let command = build_command(&state, &mut SmallRng::seed_from_u64(0), &change);
    let request = Request::new("sync", command.clone());
    let prepared = state.prepare_request(&request).unwrap();
    state.apply_request(&Request::new("concurrent", &Change::from(concurrent))).unwrap();
    state.commit_prepared(&request, &command, prepared).is_some()
}

#[test]
fn a_prepared_sync_stays_valid_after_a_mute_of_a_renamed_or_removed_user() {
    assert!(["u1", "u2", "u3"].map(Operation::mute_user).into_iter().all(keeps_sync_prepared));
}

#[test]
#[should_panic(expected = "known issue:")]
fn a_prepared_sync_stays_valid_after_a_concurrent_addition() {
    let is_prepared = keeps_sync_prepared(Operation::add_user("Eva"));
    assert!(is_prepared, "known issue: the sync applies unprepared, and later changes wait");
}

/// Applies up to `max_count` changes of one operation, and returns the accepted operations.
fn apply_random_changes(
    state: &mut State,
    rng: &mut SmallRng,
    max_count: usize,
    kind_count: u32,
) -> Change {
    let operations = (0..rng.random_range(0..=max_count)).filter_map(|_| {
        let operation = draw_operation(rng, kind_count);
        let request =
            Request::new(rng.random::<u64>().to_string(), &Change::from(operation.clone()));
        state.apply_request(&request).is_ok().then_some(operation)
    });
    operations.collect()
}

#[test]
fn a_prepared_request_has_the_result_of_an_unprepared_one() {
    let (initial, mut committed_count, mut rejected_count) = (create_state(), 0, 0);
    for seed in 0..SEED_COUNT {
        let (mut rng, mut state) = (SmallRng::seed_from_u64(seed), initial.clone());
        apply_random_changes(&mut state, &mut rng, 10, 45);
        let rules =
            [ConflictRule::AnyChange, ConflictRule::SameMembership, ConflictRule::SkipSuperseded];
        let command = ChangeCommand {
            base_version: rng.random_bool(0.8).then_some(state.snapshot.revision.version.0),
            conflict_rule: rules[rng.random_range(0..4).min(2)].into(),
            is_unconfirmed: rng.random(),
            ..ChangeCommand::new(&apply_random_changes(&mut state.clone(), &mut rng, 30, 30))
        };
        let sites = Vec::from_iter(rng.random_bool(0.2).then_some(1));
        let request = Request { sites, ..Request::new("roster", command) };
        apply_random_changes(&mut state, &mut rng, 3, 45);
        let preparations = [(); 2].map(|()| state.prepare_request(&request));
        apply_random_changes(&mut state, &mut rng, 6, 45);
        if let Some((is_committed, result)) =
            compare_with_unprepared(state, &request, preparations, seed)
        {
            committed_count += u64::from(is_committed);
            rejected_count += u64::from(result.is_err());
        }
    }
    assert!(committed_count > SEED_COUNT / 3, "{committed_count}");
    assert!(rejected_count > SEED_COUNT / 20, "{rejected_count}");
}
