//! A scheduled roster while headsets use a safety-critical channel.

use quayvox_api::jiff::{SignedDuration, Timestamp};

use crate::fixtures::*;

#[test]
fn a_scheduled_roster_holds_back_only_moves_out_of_a_safety_critical_channel_in_use() {
    let (cluster, [carl, dora]) = start_crew(1, ["carl", "dora"]);
    run_ctl(&cluster, "channel add yard");
    run_ctl(&cluster, "channel add crane --safety-critical");
    run_ctl(&cluster, "channel add idle-crane --safety-critical");
    let [anna, ben] = ["anna", "ben"].map(|user| cluster.add_member(user, "crane"));
    for user in ["erik", "fia"] {
        cluster.add_member(user, "idle-crane");
    }
    let _signaller = HeadsetProcess::start_with_tone(&anna, 440, "--talk open");
    let [mut driver, mut new_member, _lasher] =
        [ben, carl, dora].map(|path| HeadsetProcess::start(&path, "none", "--no-cues"));
    let users = ["anna", "ben", "carl", "dora", "erik", "fia"];
    let collect_field = |field: &str| {
        users.map(|user| run_ctl(&cluster, &format!("user show {user}"))[field].take())
    };
    wait_until("four users are online", || {
        collect_field("online") == [true, true, true, true, false, false]
    });

    // Out of the channel in use, into it, out of an ordinary one in use, and out of an idle one.
    let roster = "Name,Channel\nanna,yard\nben,crew\ncarl,crane\ndora,yard\nerik,yard\nfia,crew\n";
    let path = cluster.get_path("roster.csv");
    std::fs::write(&path, roster).unwrap();
    let due_time = Timestamp::now() + SignedDuration::from_secs(5);
    run_ctl(&cluster, &format!("roster apply {} --at {due_time}", path.display()));
    let schedule = wait_for_value("the schedule runs", || {
        let schedule = run_ctl(&cluster, "schedule list")[0].take();
        (schedule["state"] != "pending").then_some(schedule)
    });

    assert_eq!(schedule["state"], "applied", "{schedule}");
    let expected_moves = [("anna", "yard"), ("ben", "crew")];
    let expected_operations = expected_moves
        .map(|(user, channel)| json!({"op": "move", "user": user, "from": "crane", "to": channel}));
    assert_eq!(schedule["held_back"], json!(expected_operations));
    let listing = expect_success(cluster.run_ctl(&["schedule", "list"]));
    let lines: Vec<_> = listing.lines().filter(|line| line.contains("held back:")).collect();
    assert_eq!(lines.len(), expected_moves.len(), "{listing}");
    for (line, (user, channel)) in lines.iter().zip(expected_moves) {
        assert!([user, "crane", channel].iter().all(|name| line.contains(name)), "{line}");
    }
    let assert_channels = |expected_channels: [&str; 6]| {
        assert_eq!(collect_field("channels"), expected_channels.map(|channel| json!([channel])));
    };
    assert_channels(["crane", "crane", "crane", "yard", "yard", "crew"]);
    new_member.wait_for_event(json!({"event": "talker_started", "talker": "anna"}));
    run_ctl(&cluster, &format!("effect {} --wait", schedule["version"]));
    driver.wait_for_tone(440, 1.0);

    run_ctl(&cluster, &format!("schedule confirm {}", schedule["id"].as_str().unwrap()));
    assert_channels(["yard", "crew", "crane", "yard", "yard", "crew"]);
    driver.wait_for_event(json!({"event": "view_applied", "channels": ["crew"]}));
    driver.assert_silence();
}
