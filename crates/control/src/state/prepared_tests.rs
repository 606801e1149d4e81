//! A prepared request leaves the same state as an unprepared one, whatever commits in between.

use quayvox_routing::operation::*;
use quayvox_routing::{Change, Lineage, Snapshot};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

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
        let request = Request { sites, ..Request::new("roster", command.clone()) };
        apply_random_changes(&mut state, &mut rng, 3, 45);
        let (first, second) = (state.prepare_request(&request), state.prepare_request(&request));
        apply_random_changes(&mut state, &mut rng, 6, 45);

        let (mut expected, mut actual) = (state.clone(), state.clone());
        let result = expected.apply_request(&request);
        assert_eq!(actual.apply_prepared_request(&request, first), result, "seed {seed}");
        assert!(actual == expected && actual.encode() == expected.encode(), "seed {seed}");
        if let Some(prepared) = second {
            committed_count +=
                u64::from(state.commit_prepared(&request, &command, prepared).is_some());
            rejected_count += u64::from(result.is_err());
        }
    }
    assert!(committed_count > SEED_COUNT / 3, "{committed_count}");
    assert!(rejected_count > SEED_COUNT / 20, "{rejected_count}");
}
