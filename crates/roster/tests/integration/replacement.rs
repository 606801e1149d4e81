//! Rosters that end the previous shift.

use quayvox_roster::*;
use quayvox_routing::operation::{AddChannel, AddUser, PutBrowserUser};
use quayvox_routing::{Change, Lineage, Operation, Snapshot};

fn apply_operations(snapshot: &Snapshot, operations: Vec<Operation>) -> Snapshot {
    snapshot.apply_change(&Change { operations }).unwrap().snapshot
}

/// Day and Other are in every channel. Night is in none, and Other is of another site.
fn create_port() -> Snapshot {
    let mut operations = Vec::from(["North", "South"].map(Operation::add_site));
    let site = Some("North".to_owned());
    for name in ["Gang 1", "Gang 2", "Foremen", "All-call", "Evacuation", "Shared"] {
        let (priority, evacuation) = (name == "All-call", name == "Evacuation");
        let (name, site) = (name.into(), site.clone().filter(|_| name != "Shared"));
        operations
            .push(AddChannel { name, site, priority, evacuation, ..Default::default() }.into());
    }
    for (name, site) in [("Day", "North"), ("Night", "North"), ("Other", "South")] {
        let site = Some(site.into());
        operations.push(AddUser { name: name.into(), site, ..Default::default() }.into());
    }
    operations.push(PutBrowserUser { name: "Console".into(), ..Default::default() }.into());
    for user in ["Day", "Other", "Console"] {
        let talk = ["Gang 1", "Gang 2", "All-call", "Shared"];
        operations.extend(talk.map(|channel| Operation::join_channel(user, channel, false)));
        let listen = ["Foremen", "Evacuation"];
        operations.extend(listen.map(|channel| Operation::join_channel(user, channel, true)));
    }
    apply_operations(&Snapshot::new(Lineage(1)), operations)
}

fn parse_roster(file: &str) -> Roster {
    let mut roster = Roster::parse(file.as_bytes(), None).unwrap();
    roster.replaces_members = true;
    roster
}

fn plan_file(snapshot: &Snapshot, file: &str) -> Plan {
    parse_roster(file).plan_change(snapshot, PlanOptions::default(), |_| Ok(()))
}

fn list_channels(snapshot: &Snapshot, user: &str) -> String {
    let channels = snapshot.iter_user_channels(snapshot.find_user(user).unwrap());
    Vec::from_iter(channels.map(|channel| &*channel.name)).join(", ")
}

#[test]
fn people_with_no_row_leave_only_the_ordinary_channels_that_the_roster_names() {
    let before = create_port();
    let file = "Name;Channel;Channel;Channel;Listen;Listen\nNight;Gang 1;All-call;Shared;Foremen;Evacuation";
    let plan = plan_file(&before, file);
    let after = apply_operations(&before, plan.into_operations().unwrap());
    assert_eq!(list_channels(&after, "Night"), "Gang 1, Foremen, All-call, Evacuation, Shared");
    assert_eq!(list_channels(&after, "Day"), "Gang 2, All-call, Evacuation");
    assert_eq!(list_channels(&after, "Other"), "Gang 2, All-call, Evacuation");
    assert_eq!(list_channels(&after, "Console"), list_channels(&before, "Console"));
    assert_eq!(plan_file(&after, file).get_operations(), []);
}

#[test]
fn a_file_with_no_listen_column_keeps_those_who_only_listen() {
    let plan = plan_file(&create_port(), "Name;Channel\nNight;Foremen");
    assert_eq!(plan.get_operations(), [Operation::join_channel("Night", "Foremen", false)]);
}

#[test]
fn a_member_outside_the_sites_of_the_author_stays() {
    let plan = parse_roster("Name;Channel\nNight;Gang 1").plan_change(
        &create_port(),
        PlanOptions::default(),
        |operation| match operation.get_user_name() {
            Some("Other") => Err("forbidden".into()),
            _ => Ok(()),
        },
    );
    assert_eq!(plan.preview.kept_users, ["Other"]);
    assert_eq!(plan.get_operations()[1..], [Operation::leave_channel("Day", "Gang 1")]);
}

#[test]
fn the_user_of_a_skipped_row_is_not_taken_for_the_previous_shift() {
    let (snapshot, file) =
        (create_port(), "Name;Channel;Listen\nNight;Gang 1;\nDay;Gang 1;Removed");
    let mut renamed = parse_roster(file);
    renamed.update_names(|_, name, _| if name == "Removed" { Err(String::new()) } else { Ok(()) });
    for roster in [parse_roster(file), renamed] {
        let (plan, _) = roster.plan_valid_rows(&snapshot, PlanOptions::default(), |_| Ok(()));
        assert_eq!(plan.get_operations()[1..], [Operation::leave_channel("Other", "Gang 1")]);
    }
}

#[test]
fn a_move_after_the_preview_stays_and_conflicts_only_if_the_preview_took_its_user_out() {
    let base = apply_operations(&create_port(), vec![Operation::leave_channel("Other", "Gang 1")]);
    let moves = vec![
        Operation::join_channel("Other", "Gang 1", false),
        Operation::leave_channel("Day", "Gang 2"),
    ];
    let current = apply_operations(&base, moves);
    let mut plan = plan_file(&current, "Name;Channel\nNight;Gang 1");
    assert_eq!(plan.remove_concurrent_departures(&base, &current), ["Day"]);
    assert_eq!(plan.get_operations(), [Operation::join_channel("Night", "Gang 1", false)]);
}

#[test]
fn flags_apply_only_to_new_talk_channels() {
    let mut roster = parse_roster("Name;Channel;Channel;Listen\nNight;Lift  9;Gang 2;Notices");
    roster.new_channel_flags = ChannelFlags { safety_critical: true, recorded: true };
    let (before, options) =
        (create_port(), PlanOptions { create_users: false, create_channels: true });
    let plan = roster.plan_change(&before, options, |_| Ok(()));
    let after = apply_operations(&before, plan.into_operations().unwrap());
    let flagged =
        after.iter_channels().filter(|channel| channel.safety_critical && channel.recorded);
    assert_eq!(Vec::from_iter(flagged.map(|channel| &*channel.name)), ["Lift 9"]);
}
