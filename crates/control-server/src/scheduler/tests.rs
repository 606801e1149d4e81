use quayvox_control::{Rejection, UNDO_INTENT_PREFIX};
use quayvox_roster::{PlanOptions, Roster};
use quayvox_routing::operation::*;
use quayvox_routing::{Lineage, Revision, Snapshot};

use super::*;
use crate::scheduled_work::{find_blocking_schedule, list_outstanding_operations};

fn add_person(name: &str, number: &str) -> Operation {
    AddUser { name: name.into(), number: Some(number.into()), ..Default::default() }.into()
}

fn rename_user(user: &str, name: &str) -> Operation {
    UpdateUser { user: user.into(), name: Some(name.into()), ..Default::default() }.into()
}

fn set_number(user: &str, number: &str) -> Operation {
    UpdateUser { user: user.into(), number: Some(number.into()), ..Default::default() }.into()
}

fn remove_user(user: &str) -> Operation {
    RemoveUser { user: user.into() }.into()
}

fn rename_channel(channel: &str, name: &str) -> Operation {
    UpdateChannel { channel: channel.into(), name: Some(name.into()), ..Default::default() }.into()
}

fn remove_channel(channel: &str) -> Operation {
    RemoveChannel { channel: channel.into() }.into()
}

fn join_channel(user: &str, channel: &str) -> Operation {
    Operation::join_channel(user, channel, false)
}

/// Anna (1) and Bo (2) are in Lift, which is safety-critical, and in use because no relay reports.
/// Cy (3) is in Yard. Gate is empty.
fn create_state() -> NodeState {
    let (name, address) = ("relay".into(), "192.0.2.1:7400".into());
    let relay = AddNode { name, site: "North".into(), address, ..Default::default() };
    let lift = AddChannel { name: "Lift".into(), safety_critical: true, ..Default::default() };
    let mut operations = vec![Operation::add_site("North"), relay.into(), lift.into()];
    operations.extend(["Yard", "Gate"].map(Operation::add_channel));
    for (user, number, channel) in [("Anna", "1", "Lift"), ("Bo", "2", "Lift"), ("Cy", "3", "Yard")]
    {
        let headset = AddHeadset { user: user.into(), headset: 1 };
        operations.extend([add_person(user, number), join_channel(user, channel), headset.into()]);
    }
    let snapshot = Snapshot::new(Lineage(1)).apply_change(&Change { operations }).unwrap().snapshot;
    let mut state = NodeState::default();
    state.snapshot_cache.record_snapshot(std::time::Instant::now(), &snapshot);
    state.replicated.snapshot = snapshot;
    state
}

impl NodeState {
    fn apply_command(&mut self, command: impl Into<Command>) -> Result<Revision, Rejection> {
        let request = Request::new(quayvox_api::generate_key(), command);
        self.replicated.apply_request(&Request { actor: "token:admin".into(), ..request })
    }

    /// Gives each operation its own version.
    fn apply_operations(&mut self, operations: &[Operation]) {
        for operation in operations {
            self.apply_command(&Change::from(operation.clone())).unwrap();
        }
    }

    fn undo_last_change(&mut self) {
        let version = self.snapshot.revision.version;
        let inverse = self.find_audit_record(version).unwrap().inverse.clone().unwrap();
        let command = ChangeCommand::new(&Change::decode(&inverse).unwrap());
        let intent = Some(format!("{UNDO_INTENT_PREFIX}{version}"));
        self.apply_command(ChangeCommand { intent, ..command }).unwrap();
    }

    fn restore_backup(&mut self, backup: &quayvox_control::State) {
        let plan = self.plan_restore(backup, Default::default()).unwrap();
        self.apply_command(plan.command).unwrap();
    }

    /// Applies `operation`, and reverts it with a restore or an undo.
    fn apply_and_revert(&mut self, operation: &Operation, uses_restore: bool) {
        let backup = self.replicated.clone();
        self.apply_operations(std::slice::from_ref(operation));
        if uses_restore {
            self.restore_backup(&backup);
        } else {
            self.undo_last_change();
        }
    }

    fn schedule_work(&mut self, id: &str, work: ScheduledWork) {
        let schedule = ScheduledChange { id: id.into(), ..work.into_schedule(self, i64::MAX) };
        self.apply_command(Command::Schedule(schedule)).unwrap();
    }

    fn schedule_batch(&mut self, id: &str, operations: &[Operation]) {
        self.schedule_work(id, ScheduledWork::Operations(operations.into()));
    }

    fn schedule_roster(&mut self, id: &str, rows: &str) {
        let file = format!("Name;Number;Channel;Listen;Site\n{rows}");
        let options = PlanOptions { create_users: true, create_channels: true };
        let roster = Roster::parse(file.as_bytes(), None).unwrap();
        self.schedule_work(id, ScheduledWork::Roster(roster, options));
    }

    fn schedule_replacement(&mut self, id: &str, rows: &str) {
        let mut roster = Roster::parse(format!("Name;Channel\n{rows}").as_bytes(), None).unwrap();
        roster.replaces_members = true;
        self.schedule_work(id, ScheduledWork::Roster(roster, PlanOptions::default()));
    }

    /// `concurrent` commits between the run's preparation and its commit.
    fn attempt_run(&mut self, id: &str, concurrent: &[Operation]) -> Result<Revision, Rejection> {
        let run = prepare_run(self, &self.schedules.records[id]).unwrap();
        self.apply_operations(concurrent);
        self.apply_command(Command::RunScheduled(run))
    }

    /// Returns the number of skipped rows or operations.
    #[track_caller]
    fn complete_run(&mut self, id: &str) -> usize {
        self.attempt_run(id, &[]).unwrap();
        let schedule = &self.schedules.records[id];
        assert_eq!(schedule.result.as_ref().unwrap().error, None);
        RunReport::load(schedule).skipped.len()
    }

    fn confirm_run(&mut self, id: &str) {
        let operations = list_outstanding_operations(&self.schedules.records[id], self);
        self.apply_operations(&operations);
    }

    /// A member who only listens is in brackets.
    fn describe_members(&self, channel: &str) -> String {
        let Some(channel) = self.snapshot.find_channel(channel) else { return "absent".into() };
        let members = channel.listeners.iter().map(|id| {
            let name = self.snapshot.users[id].build_reference();
            if channel.speakers.contains_key(id) { name } else { format!("[{name}]") }
        });
        Vec::from_iter(members).join(", ")
    }
}

#[test]
fn batch_follows_a_user_that_an_earlier_schedule_creates() {
    for reference in ["Di", "4"] {
        for (edits, expected_members, expected_skipped_count) in [
            (vec![rename_user("Di", "Eva"), add_person("Di", "5")], "Cy (3), Eva (4)", 0),
            (vec![add_person("Di", "5")], "Cy (3), Di (4)", 0),
            (vec![set_number("Di", "5"), set_number("Bo", "4")], "Cy (3), Di (5)", 0),
            (vec![remove_user("Di"), add_person("Di", "4")], "Cy (3)", 1),
        ] {
            let mut state = create_state();
            state.schedule_batch("first", &[add_person("Di", "4")]);
            state.schedule_batch(
                "second",
                &[reference, "Cy"].map(|user| join_channel(user, "Gate")),
            );
            state.complete_run("first");
            state.apply_operations(&edits);
            assert_eq!(state.complete_run("second"), expected_skipped_count);
            assert_eq!(state.describe_members("Gate"), expected_members);
        }
    }
}

#[test]
fn batch_keeps_a_number_unambiguous_after_it_adds_a_namesake() {
    let mut state = create_state();
    state.schedule_batch("night", &[add_person("Cy", "4"), join_channel("3", "Gate")]);
    state.complete_run("night");
    assert_eq!(state.describe_members("Gate"), "Cy (3)");
}

#[test]
fn batch_skips_a_removed_channel_whose_name_has_passed_to_another() {
    let mut state = create_state();
    state.schedule_batch("night", &[join_channel("Cy", "Gate")]);
    state.apply_operations(&[remove_channel("Gate"), rename_channel("Lift", "Gate")]);
    assert_eq!(state.complete_run("night"), 1);
    assert_eq!(state.describe_members("Gate"), "Anna (1), Bo (2)");
}

#[test]
fn batch_means_the_channel_with_which_an_earlier_schedule_replaces_one() {
    for (channel, expected_members) in [("Gate", "Cy (3)"), ("Lift", "Anna (1), Bo (2)")] {
        let mut state = create_state();
        state.schedule_batch("first", &[remove_channel(channel), Operation::add_channel(channel)]);
        state.schedule_batch("second", &[join_channel("Cy", channel)]);
        state.complete_run("first");
        state.complete_run("second");
        assert_eq!(state.describe_members(channel), expected_members);
    }
}

#[test]
fn reverted_change_does_not_affect_a_roster() {
    for operation in [
        rename_channel("Yard", "Night"),
        rename_user("Bo", "Di"),
        Operation::add_user("Di"),
        remove_channel("Gate"),
        remove_user("Cy"),
    ] {
        for (uses_restore, adds_user) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let mut state = create_state();
            // The audit log of `create_state` has no base snapshot until a restore adds one.
            state.apply_and_revert(&Operation::mute_user("Cy"), true);
            // The removal of a user with a headset cannot be undone.
            state.apply_operations(&[RevokeHeadset { user: "Cy".into(), headset: 1 }.into()]);
            state.schedule_roster("night", "Cy;3;Night\nDi;;Gate");
            state.apply_and_revert(&operation, uses_restore);
            state.apply_operations(adds_user.then(|| Operation::add_user("Di")).as_slice());
            let case = format!("{operation:?}, {uses_restore}, {adds_user}");
            assert_eq!(state.complete_run("night"), 0, "{case}");
            let members = ["Night", "Gate", "Yard"].map(|name| state.describe_members(name));
            assert_eq!(members, ["Cy (3)", "Di", ""], "{case}");
        }
    }
}

#[test]
fn batch_follows_an_undone_removal_through_an_older_and_a_newer_restore() {
    let mut state = create_state();
    state.apply_and_revert(&Operation::mute_user("Cy"), true);
    state.apply_operations(&[RevokeHeadset { user: "Cy".into(), headset: 1 }.into()]);
    state.schedule_batch("night", &[join_channel("Cy", "Gate")]);
    let older_backup = state.replicated.clone();
    state.apply_and_revert(&remove_user("Cy"), false);
    for backup in [older_backup, state.replicated.clone()] {
        state.restore_backup(&backup);
        state.apply_operations(&[Operation::add_user("Di")]);
    }
    assert_eq!(state.complete_run("night"), 0);
    assert_eq!(state.describe_members("Gate"), "Cy (3)");
}

#[test]
fn later_restore_does_not_bind_a_row_to_a_user_whose_rename_was_reverted() {
    let mut state = create_state();
    state.apply_and_revert(&Operation::mute_user("Cy"), true);
    state.schedule_roster("night", "Di;;Gate");
    state.apply_and_revert(&rename_user("Cy", "Di"), true);
    state.apply_operations(&[rename_user("Cy", "Cyrus")]);
    state.apply_and_revert(&Operation::mute_user("Cyrus"), true);
    state.complete_run("night");
    assert_eq!(state.describe_members("Gate"), "Di");
}

#[test]
fn roster_ignores_an_existing_channel_that_had_its_name_temporarily() {
    let mut state = create_state();
    state.schedule_roster("night", "Cy;3;Night");
    state.apply_operations(&[rename_channel("Gate", "Night"), rename_channel("Night", "Port")]);
    state.complete_run("night");
    assert_eq!(["Night", "Port"].map(|name| state.describe_members(name)), ["Cy (3)", ""]);
}

#[test]
fn batch_follows_a_channel_through_each_undo_of_its_removal() {
    for (undo_count, expected_members) in [(1, "Cy (3)"), (2, "absent"), (3, "Cy (3)")] {
        let mut state = create_state();
        state.schedule_batch("night", &[join_channel("Cy", "Gate")]);
        state.apply_operations(&[rename_channel("Gate", "Port"), remove_channel("Port")]);
        (0..undo_count).for_each(|_| state.undo_last_change());
        state.apply_operations(&[Operation::add_channel("Gate")]);
        state.complete_run("night");
        assert_eq!(
            ["Port", "Gate"].map(|name| state.describe_members(name)),
            [expected_members, ""]
        );
    }
}

#[test]
fn batch_follows_the_new_ids_from_an_undo_of_the_previous_release() {
    let mut state = create_state();
    state.apply_and_revert(&Operation::mute_user("Cy"), true);
    state.apply_operations(&[RevokeHeadset { user: "Cy".into(), headset: 1 }.into()]);
    state.schedule_batch("night", &[join_channel("Cy", "Gate")]);
    let removal =
        Request::new("old", &Change::from_iter([remove_user("Cy"), remove_channel("Gate")]));
    state.replicated.apply_request(&Request { rules_version: 3, ..removal }).unwrap();
    state.undo_last_change();
    assert_eq!(state.snapshot.find_user("Cy").unwrap().id.0, 4);
    state.apply_operations(&[rename_user("Cy", "Di"), rename_channel("Gate", "Port")]);
    state.apply_operations(&[add_person("Cy", "5"), Operation::add_channel("Gate")]);
    assert_eq!(state.complete_run("night"), 0);
    assert_eq!(["Port", "Gate"].map(|name| state.describe_members(name)), ["Di (3)", ""]);
}

/// Each name is passed around at random, and each removal may be undone.
#[test]
fn no_rename_reuse_or_undo_redirects_a_batch() {
    use rand::{RngExt, SeedableRng};
    for seed in 0..200 {
        let (mut rng, mut state) = (rand::rngs::SmallRng::seed_from_u64(seed), create_state());
        let is_created_later = seed % 2 == 0;
        let additions = [Operation::add_user("n0"), Operation::add_channel("n0")];
        state.apply_operations(if is_created_later { &[] } else { &additions });
        state.schedule_batch("night", &[join_channel("n0", "n0")]);
        state.apply_operations(if is_created_later { &additions } else { &[] });
        let user = state.snapshot.find_user("n0").unwrap().id;
        let channel = state.snapshot.find_channel("n0").unwrap().id;
        for _ in 0..25 {
            let [name, other] = [0; 2].map(|_| format!("n{}", rng.random_range(0..3)));
            let operation = match rng.random_range(0..8) {
                0 => Operation::add_user(&name),
                1 => Operation::add_channel(&name),
                2 => remove_user(&name),
                3 => remove_channel(&name),
                4 | 5 => rename_user(&name, &other),
                _ => rename_channel(&name, &other),
            };
            if state.apply_command(&Change::from(operation)).is_ok()
                && state.audit.last().unwrap().inverse.is_some()
                && rng.random()
            {
                state.undo_last_change();
            }
        }
        state.complete_run("night");
        let Snapshot { users, channels, .. } = &state.snapshot;
        let later_users = users.values().filter(|other| other.id >= user);
        let memberships =
            later_users.flat_map(|user| user.channels.iter().map(|id| (user.id, *id)));
        let expected = (users.contains_key(&user) && channels.contains_key(&channel))
            .then_some((user, channel));
        assert_eq!(Vec::from_iter(memberships), Vec::from_iter(expected), "seed {seed}");
    }
}

#[test]
fn batch_means_the_last_replacement_that_was_not_cancelled() {
    let replacement = [remove_channel("Gate"), Operation::add_channel("Gate")];
    let retirement = [rename_channel("Gate", "Old"), Operation::add_channel("Gate")];
    for (batches, cancelled_ids) in [
        ([&replacement[..], &replacement], &[][..]),
        ([&replacement, &replacement], &["second"]),
        ([&replacement, &replacement], &["first"]),
        ([&replacement, &replacement], &["first", "second"]),
        ([&replacement, &retirement], &[]),
        ([&replacement[..1], &replacement[1..]], &[]),
        ([&retirement[..1], &retirement[1..]], &[]),
    ] {
        let mut state = create_state();
        state.schedule_batch("first", batches[0]);
        state.schedule_batch("second", batches[1]);
        state.schedule_batch("third", &[join_channel("Cy", "Gate")]);
        for id in ["first", "second", "third"] {
            if cancelled_ids.contains(&id) {
                state.apply_command(Command::CancelScheduled(id.into())).unwrap();
            } else {
                assert_eq!(state.complete_run(id), 0, "{id} of {batches:?}, {cancelled_ids:?}");
            }
        }
        assert_eq!(state.describe_members("Gate"), "Cy (3)", "{batches:?}, {cancelled_ids:?}");
    }
}

#[test]
fn roster_row_keeps_its_person() {
    for (row, edits, expected_members) in [
        ("Cy;3;Gate", vec![set_number("Cy", "9")], "Cy (9)"),
        (";3;Gate", vec![remove_user("Cy"), add_person("Di", "3")], ""),
        (";3;Gate", vec![set_number("Cy", ""), add_person("Di", "3")], "Cy"),
        ("Cy;4;Gate", vec![rename_user("Cy", "Di")], "Cy (4)"),
        ("Cy;4;Gate", vec![add_person("Cy", "4")], "Cy (4)"),
        ("Cy;4;Gate", vec![add_person("Cy", "4"), remove_user("Cy (4)")], ""),
        ("Di;4;Gate", vec![add_person("Eva", "4")], ""),
    ] {
        let mut state = create_state();
        state.schedule_roster("night", row);
        state.apply_operations(&edits);
        assert_eq!(state.complete_run("night"), usize::from(expected_members.is_empty()), "{row}");
        assert_eq!(state.describe_members("Gate"), expected_members, "{row}");
    }
}

#[test]
fn roster_does_not_create_a_removed_namesake_again() {
    let mut state = create_state();
    state.apply_operations(&[add_person("Cy", "4")]);
    state.schedule_roster("night", "Cy;3;Gate\nCy;4;Gate");
    state.apply_operations(&[remove_user("Cy (4)")]);
    assert_eq!(state.complete_run("night"), 1);
    assert_eq!(state.describe_members("Gate"), "Cy (3)");
}

#[test]
fn schedules_of_the_previous_release_run() {
    let batch = r#"{"operations":[{"op":"join","user":"Cy","channel":"Gate"}]}"#;
    let roster = r#"{"roster":[{"entries":[{"row":2,"name":"Cy","number":"3","site":null,
        "memberships":[{"channel":"Gate","listen_only":false}]}],"sets_talk_channels":true,
        "sets_listen_channels":false,"ignored_columns":[],"hidden_columns":[],"hidden_row_count":0},
        {"create_users":true,"create_channels":false}]}"#;
    for payload in [batch, roster] {
        for (edit, expected_members) in
            [(rename_user("Cy", "Di"), "Di (3)"), (remove_user("Cy"), "")]
        {
            let mut state = create_state();
            let name_ids = r#"{"users":{"cy":3},"channels":{"gate":3}}"#.into();
            let (id, payload) = ("night".into(), payload.into());
            let schedule = ScheduledChange { id, payload, name_ids, ..Default::default() };
            state.apply_command(Command::Schedule(schedule)).unwrap();
            state.apply_operations(&[edit, rename_channel("Gate", "Port")]);
            state.complete_run("night");
            assert_eq!(state.describe_members("Port"), expected_members);
        }
    }
}

#[test]
fn held_back_operations_keep_the_crew_and_then_give_the_result_of_the_batch() {
    let add_listener = |user, channel| Operation::join_channel(user, channel, true);
    let retirement = UpdateChannel {
        channel: "Lift".into(),
        name: Some("Old".into()),
        safety_critical: Some(false),
        ..Default::default()
    };
    let departure = || Operation::move_user("Anna", "Lift", "Yard");
    for batch in [
        vec![remove_channel("Lift"), Operation::add_channel("Lift"), join_channel("Cy", "Lift")],
        vec![retirement.into(), Operation::add_channel("Lift"), add_listener("Cy", "Lift")],
        vec![remove_user("Bo"), add_person("Bo", "9"), join_channel("Bo", "Gate")],
        vec![departure(), add_listener("Anna", "Yard")],
        vec![departure(), remove_channel("Yard")],
        vec![
            Operation::move_user("Bo", "Lift", "Gate"),
            Operation::move_user("Anna", "Lift", "Yard"),
            remove_channel("Yard"),
            rename_channel("Gate", "Yard"),
            Operation::move_user("Bo", "Yard", "Lift"),
        ],
        vec![departure(), add_person("Anna", "9")],
        vec![departure(), rename_channel("Yard", "Old"), rename_channel("Gate", "Yard")],
    ] {
        let (mut state, mut expected) = (create_state(), create_state());
        expected.apply_operations(&batch);
        state.schedule_batch("night", &batch);
        state.complete_run("night");
        assert_eq!(state.describe_members("Lift"), "Anna (1), Bo (2)", "{batch:?}");
        state.confirm_run("night");
        for channel in ["Lift", "Yard", "Gate", "Old"] {
            let members = state.describe_members(channel);
            assert_eq!(members, expected.describe_members(channel), "{channel} after {batch:?}");
        }
    }
}

#[test]
fn confirmation_joins_nobody_to_a_channel_that_took_the_name_of_a_held_back_one() {
    let mut state = create_state();
    let batch =
        [remove_channel("Lift"), Operation::add_channel("Lift"), join_channel("Anna", "Lift")];
    state.schedule_batch("night", &batch);
    state.complete_run("night");
    state.apply_operations(&[remove_channel("Lift"), rename_channel("Yard", "Lift")]);
    state.confirm_run("night");
    assert_eq!(state.describe_members("Lift"), "Cy (3)");
}

#[test]
fn run_commits_despite_concurrent_changes_to_its_users_and_channels() {
    let concurrent = [Operation::mute_user("Cy"), Operation::join_channel("Cy", "Gate", true)];
    for batch in [
        Operation::move_user("Cy", "Yard", "Gate"),
        Operation::unmute_user("Cy"),
        remove_channel("Gate"),
    ] {
        let mut state = create_state();
        state.schedule_batch("night", &[batch]);
        state.attempt_run("night", &concurrent).unwrap();
    }
    for row in ["Cy;3;Yard;;North", "Cy;3;;Yard", "Cy;3;Gate"] {
        let mut state = create_state();
        state.schedule_roster("night", row);
        state.attempt_run("night", &concurrent).unwrap();
    }
}

#[test]
fn run_is_prepared_again_after_a_concurrent_change_to_its_names() {
    for (concurrent, channel, expected_members) in [
        (vec![rename_user("Cy", "Di")], "Gate", "Di (3)"),
        (vec![rename_channel("Gate", "Port")], "Port", "Cy (3)"),
        (vec![remove_channel("Gate"), Operation::add_channel("Gate")], "Gate", ""),
    ] {
        let mut state = create_state();
        state.schedule_batch("night", &[join_channel("Cy", "Gate")]);
        state.attempt_run("night", &concurrent).unwrap_err();
        state.complete_run("night");
        assert_eq!(state.describe_members(channel), expected_members);
    }
}

#[test]
fn run_is_prepared_again_if_it_would_silence_a_user_who_has_just_joined_a_lift() {
    let mut state = create_state();
    state.schedule_batch("night", &[Operation::mute_user("Cy")]);
    state.attempt_run("night", &[join_channel("Cy", "Lift")]).unwrap_err();
    state.complete_run("night");
    assert!(!state.snapshot.find_user("Cy").unwrap().muted);
}

#[test]
fn schedule_of_the_previous_release_follows_a_channel_that_was_added_again() {
    for (replacement, expected_members) in [
        (None, "Cy (3)"),
        (Some(Operation::add_channel("Gate")), "Cy (3)"),
        (Some(rename_channel("Lift", "Gate")), "Anna (1), Bo (2)"),
    ] {
        let mut state = create_state();
        let payload = r#"{"operations":[{"op":"join","user":"Cy","channel":"Gate"}]}"#.into();
        let name_ids = r#"{"users":{"cy":3},"channels":{"gate":3}}"#.into();
        let id = "night".into();
        let schedule = ScheduledChange { id, payload, name_ids, ..Default::default() };
        state.apply_command(Command::Schedule(schedule)).unwrap();
        state.apply_operations(&[remove_channel("Gate")]);
        match replacement {
            Some(operation) => state.apply_operations(&[operation]),
            None => state.undo_last_change(),
        }
        state.complete_run("night");
        assert_eq!(state.describe_members("Gate"), expected_members);
    }
}

#[test]
fn browser_counts_as_crew_only_with_a_speak_right() {
    for listen_only in [true, false] {
        let mut state = create_state();
        state.apply_operations(&[PutBrowserUser { name: "Di".into(), sites: Vec::new() }.into()]);
        let enrolment = Change::from_iter([AddHeadset { user: "Di".into(), headset: 1 }]);
        state.replicated.snapshot = state.snapshot.apply_change(&enrolment).unwrap().snapshot;
        state.apply_operations(&[Operation::join_channel("Di", "Lift", listen_only)]);
        let has_risk = |state: &NodeState, user| {
            let operations = [Operation::leave_channel(user, "Lift")];
            SafetyRisks::from_operations(state, &operations).describe_risks().is_some()
        };
        assert!(has_risk(&state, "Anna"));
        assert_eq!(has_risk(&state, "Di"), !listen_only);
        state.apply_operations(&[Operation::leave_channel("Bo", "Lift")]);
        assert_eq!(has_risk(&state, "Anna"), !listen_only);
    }
}

#[test]
fn later_roster_supersedes_the_held_back_moves_of_its_users() {
    for (row, expected_members, expected_skipped_count) in [
        ("Anna;1;Yard", ["", "Bo (2)", "Anna (1), Cy (3)"], 1),
        ("Anna;1;Lift", ["Anna (1)", "Bo (2)", "Cy (3)"], 1),
        ("Anna;1;Yard;;Unknown site", ["", "Anna (1), Bo (2)", "Cy (3)"], 0),
    ] {
        let mut state = create_state();
        state.schedule_roster("first", "Anna;1;Gate\nBo;2;Gate");
        state.schedule_roster("second", row);
        state.complete_run("first");
        state.complete_run("second");
        state.confirm_run("first");
        state.confirm_run("second");
        state.apply_command(Command::DismissScheduled("second".into())).unwrap();
        state.confirm_run("first");
        let members = ["Lift", "Gate", "Yard"].map(|name| state.describe_members(name));
        assert_eq!(members, expected_members, "{row}");
        let skipped = RunReport::load(&state.schedules.records["first"]).skipped;
        assert_eq!(skipped.len(), expected_skipped_count, "{row}");
    }
}

#[test]
fn roster_of_listen_channels_keeps_a_held_back_move_of_a_speaker() {
    let mut state = create_state();
    state.schedule_roster("first", "Anna;1;Gate");
    let roster = Roster::parse(b"Name;Listen\nAnna;Yard", None).unwrap();
    state.schedule_work("second", ScheduledWork::Roster(roster, PlanOptions::default()));
    state.complete_run("first");
    state.complete_run("second");
    state.confirm_run("first");
    assert_eq!(state.describe_members("Gate"), "Anna (1)");
}

#[test]
fn roster_that_returns_a_user_does_not_reactivate_a_held_back_move() {
    let mut state = create_state();
    state.schedule_roster("first", "Anna;1;Gate");
    state.schedule_roster("second", "Anna;1;Lift");
    state.complete_run("first");
    state.apply_operations(&[Operation::move_user("Anna", "Lift", "Gate")]);
    state.complete_run("second");
    let first = &state.schedules.records["first"];
    assert_eq!(list_outstanding_operations(first, &state), []);
    assert!(RunReport::load(first).skipped.is_empty());
}

#[test]
fn later_move_supersedes_a_held_back_move_from_the_same_channel() {
    let mut state = create_state();
    for (id, channel) in [("first", "Yard"), ("second", "Gate")] {
        state.schedule_batch(id, &[Operation::move_user("Anna", "Lift", channel)]);
        state.complete_run(id);
    }
    state.confirm_run("first");
    state.confirm_run("second");
    assert_eq!(state.describe_members("Gate"), "Anna (1)");
}

#[test]
fn later_leave_with_a_join_supersedes_a_held_back_move_from_the_same_channel() {
    let mut state = create_state();
    state.schedule_batch("first", &[Operation::move_user("Anna", "Lift", "Yard")]);
    let batch = [Operation::leave_channel("Anna", "Lift"), join_channel("Anna", "Gate")];
    state.schedule_batch("second", &batch);
    for id in ["first", "second"] {
        state.complete_run(id);
    }
    state.confirm_run("first");
    state.confirm_run("second");
    let members = ["Lift", "Gate", "Yard"].map(|name| state.describe_members(name));
    assert_eq!(members, ["Bo (2)", "Anna (1)", "Cy (3)"]);
}

#[test]
fn stored_run_with_a_whole_report_replaces_the_earlier_report() {
    use prost::Message;
    let mut state = create_state();
    state.schedule_roster("first", "Anna;1;Gate\nBo;2;Gate;;Unknown site");
    state.schedule_roster("second", "Cy;3;Yard");
    assert_eq!(state.complete_run("first"), 1);
    let report = encode_json(&RunReport::load(&state.schedules.records["first"]));
    let reports = std::collections::BTreeMap::from([("first".to_owned(), report.to_vec())]);
    let mut entry = ScheduledRun { id: "second".into(), ..Default::default() }.encode_to_vec();
    use prost::encoding::{btree_map, bytes, string};
    let (encode_key, measure_key) = (string::encode, string::encoded_len);
    btree_map::encode(
        encode_key,
        measure_key,
        bytes::encode,
        bytes::encoded_len,
        6,
        &reports,
        &mut entry,
    );
    state.apply_command(Command::RunScheduled(ScheduledRun::decode(&*entry).unwrap())).unwrap();
    assert_eq!(RunReport::load(&state.schedules.records["first"]).skipped.len(), 1);
}

#[test]
fn superseded_move_is_listed_after_the_maximum_of_skipped_rows() {
    let mut state = create_state();
    let invalid_rows =
        (0..MAX_SKIPPED_LINE_COUNT).map(|index| format!("\nUser {index};;Gate;;Unknown"));
    state.schedule_roster("first", &format!("Anna;1;Gate{}", String::from_iter(invalid_rows)));
    state.schedule_roster("second", "Anna;1;Lift");
    assert_eq!(state.complete_run("first"), MAX_SKIPPED_LINE_COUNT);
    state.complete_run("second");
    let skipped = RunReport::load(&state.schedules.records["first"]).skipped;
    assert_eq!(skipped.len(), MAX_SKIPPED_LINE_COUNT + 1);
}

#[test]
fn concurrent_requests_keep_the_supersessions_of_each_other() {
    let mut state = create_state();
    state.schedule_roster("first", "Anna;1;Gate\nBo;2;Gate");
    state.schedule_roster("second", "Anna;1;Lift");
    state.schedule_roster("third", "Bo;2;Lift");
    state.complete_run("first");
    for run in ["second", "third"].map(|id| prepare_run(&state, &state.schedules.records[id])) {
        state.apply_command(Command::RunScheduled(run.unwrap())).unwrap();
    }
    assert_eq!(list_outstanding_operations(&state.schedules.records["first"], &state), []);
}

#[test]
fn run_is_prepared_again_after_the_confirmation_of_a_move_that_it_supersedes() {
    let mut state = create_state();
    state.schedule_roster("first", "Anna;1;Yard");
    state.schedule_roster("second", "Anna;1;Gate");
    state.complete_run("first");
    let run = prepare_run(&state, &state.schedules.records["second"]).unwrap();
    let mut confirmation = ChangeCommand::new(&Operation::move_user("Anna", "Lift", "Yard").into());
    confirmation.confirmed_schedule = Some("first".into());
    state.apply_command(confirmation).unwrap();
    state.apply_command(Command::RunScheduled(run)).unwrap_err();
    state.complete_run("second");
    assert_eq!(state.describe_members("Gate"), "Anna (1)");
}

#[test]
fn batch_holds_back_only_what_depends_on_an_earlier_held_back_move() {
    let mut state = create_state();
    let batches = [
        ("unrelated", vec![Operation::mute_user("Bo")]),
        ("first", vec![Operation::move_user("Anna", "Lift", "Yard")]),
        ("second", ["Anna", "Cy"].map(|user| Operation::move_user(user, "Yard", "Gate")).into()),
        ("third", vec![Operation::move_user("Anna", "Gate", "Lift")]),
    ];
    for (id, batch) in &batches {
        state.schedule_batch(id, batch);
        state.complete_run(id);
        assert_eq!(list_outstanding_operations(&state.schedules.records[*id], &state), batch[..1]);
    }
    assert_eq!(state.describe_members("Gate"), "Cy (3)");
    let find_blocking_id = |state: &NodeState, id: &str| {
        Some(find_blocking_schedule(&state.schedules.records[id], state)?.id.clone())
    };
    assert_eq!(find_blocking_id(&state, "second").as_deref(), Some("first"));
    state.confirm_run("first");
    assert_eq!(find_blocking_id(&state, "second"), None);
    assert_eq!(find_blocking_id(&state, "third").as_deref(), Some("second"));
    state.confirm_run("second");
    assert_eq!(state.describe_members("Gate"), "Anna (1), Cy (3)");
    state.confirm_run("third");
    assert_eq!(state.describe_members("Lift"), "Anna (1), Bo (2)");
}

#[test]
fn batch_fails_whole_if_no_held_back_move_makes_it_valid() {
    let mut state = create_state();
    state.schedule_batch("first", &[Operation::move_user("Anna", "Lift", "Yard")]);
    let batch = ["Anna", "Bo", "Cy"].map(|user| Operation::move_user(user, "Yard", "Gate"));
    state.schedule_batch("second", &batch);
    state.complete_run("first");
    state.attempt_run("second", &[]).unwrap();
    assert!(state.schedules.records["second"].result.as_ref().unwrap().error.is_some());
    assert_eq!(state.describe_members("Gate"), "");
}

#[test]
fn superseded_move_takes_its_dependent_moves_with_it() {
    for route in [&["Lift", "Gate", "Lift", "Gate"][..], &["Lift", "Yard", "Gate", "Lift", "Gate"]]
    {
        let mut state = create_state();
        let ids = Vec::from_iter((1..route.len()).map(|index| index.to_string()));
        for (id, channels) in ids.iter().zip(route.windows(2)) {
            state.schedule_batch(id, &[Operation::move_user("Anna", channels[0], channels[1])]);
            state.complete_run(id);
        }
        let (last_id, earlier_ids) = ids.split_last().unwrap();
        state.confirm_run(last_id);
        assert_eq!(state.describe_members("Gate"), "Anna (1)");
        for id in earlier_ids {
            assert_eq!(list_outstanding_operations(&state.schedules.records[id], &state), []);
            assert_eq!(RunReport::load(&state.schedules.records[id]).skipped.len(), 1);
        }
    }
}

#[test]
fn replacement_follows_renames_and_holds_back_the_previous_shift_of_a_lift() {
    let mut state = create_state();
    state.apply_operations(&[add_person("Di", "4")]);
    state.schedule_replacement("night", "Anna;Lift\nDi;Yard");
    state.apply_operations(&[rename_user("Anna", "Ann"), rename_channel("Yard", "Stack")]);
    state.complete_run("night");
    assert_eq!(state.describe_members("Stack"), "Di (4)");
    assert_eq!(state.describe_members("Lift"), "Ann (1), Bo (2)");
    state.confirm_run("night");
    assert_eq!(state.describe_members("Lift"), "Ann (1)");
}

#[test]
fn replacement_supersedes_a_held_back_move_into_its_channel() {
    let mut state = create_state();
    state.schedule_roster("day", "Bo;2;Yard");
    state.complete_run("day");
    state.schedule_replacement("night", "Cy;Yard");
    state.complete_run("night");
    assert_eq!(list_outstanding_operations(&state.schedules.records["day"], &state), []);
}
