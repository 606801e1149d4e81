//! Presence, alerts and the effect of changes, with real headsets.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::time::{Duration, Instant};

use quayvox_api::jiff::Timestamp;
use quayvox_api::types::BoardMessage;

use crate::fixture::*;

fn start_crane_crew(arguments: &[&str]) -> (DevCluster, [ChildGuard; 2]) {
    let cluster = DevCluster::start(arguments);
    cluster.run_lines(&["channel add Crane --safety-critical", "channel add Yard"]);
    let headsets = ["Anna", "Bo"].map(|user| {
        cluster
            .run_lines(&[&format!("user add {user} --site site-0"), &format!("join {user} Crane")]);
        cluster.start_headset(user)
    });
    (cluster, headsets)
}

fn send_command(headset: &mut ChildGuard, command: &str) {
    writeln!(headset.0.stdin.as_mut().unwrap(), "{command}").unwrap();
}

/// Ends with the stream, or after `TIMEOUT`.
fn watch_board(cluster: &DevCluster, line: &str) -> impl Iterator<Item = BoardMessage> + use<> {
    let mut process = ChildGuard::spawn(cluster.create_ctl(line).stdout(Stdio::piped()));
    let lines = BufReader::new(process.0.stdout.take().unwrap()).lines();
    let deadline = Instant::now() + TIMEOUT;
    lines.take_while(move |_| Instant::now() < deadline).map(move |line| {
        let _keep_running = &process;
        serde_json::from_str(&line.unwrap()).unwrap()
    })
}

#[test]
fn board_sends_a_snapshot_and_then_increments_until_the_token_is_revoked() {
    let (cluster, [mut anna, bo]) = start_crane_crew(&[]);
    let token = get_text(&cluster.run_line("token add wall --role viewer")["token"]);
    let mut board = watch_board(&cluster, &format!("watch --token {token}"));
    let snapshot = board.next().unwrap();
    assert_eq!((snapshot.users.len(), snapshot.channels.len()), (2, 2));
    let (anna_id, bo_id, crane_id) =
        (snapshot.users[0].0, snapshot.users[1].0, snapshot.channels[0].0);

    send_command(&mut anna, "press");
    assert!(board.any(|message| {
        message.presence.iter().any(|row| (row.0, row.3) == (anna_id, Some(crane_id)))
    }));
    cluster.run_line("mute Bo --confirm");
    let increment = board.find(|message| message.version > snapshot.version).unwrap();
    let rows: Vec<_> = increment.users.iter().map(|row| (row.0, row.3 & 1)).collect();
    assert_eq!((rows, increment.channels.len()), (vec![(bo_id, 1)], 0));
    drop(bo);
    assert!(board.any(|message| message.offline_users.contains(&bo_id)));

    cluster.run_lines(&["token revoke wall", "unmute Bo"]);
    assert!(board.all(|message| message.version == increment.version));
}

#[test]
fn alert_is_shown_and_acknowledged_without_a_majority() {
    let (cluster, [mut anna, _bo]) = start_crane_crew(&[]);
    cluster.kill_majority();
    let mut board = watch_board(&cluster, "watch");
    assert!(!board.next().unwrap().status.unwrap().has_majority);
    send_command(&mut anna, "emergency");
    let alert = board.find_map(|message| message.alerts?.pop()).unwrap();
    assert_eq!((&*alert.user_name, &*alert.site, alert.acknowledged_by), ("Anna", "site-0", None));
    assert_eq!(
        cluster.run_line(&format!("alert acknowledge {}", alert.id))[0]["acknowledged_by"],
        "admin"
    );
    cluster.wait_for_headset_event("Anna", "emergency_acknowledged");
}

#[test]
fn change_is_not_in_effect_while_the_headsets_site_is_unreachable() {
    let (cluster, _headsets) = start_crane_crew(&[]);
    let relays = ["relay-0-0", "relay-0-1"];
    relays.iter().for_each(|name| cluster.signal_node(name, libc::SIGSTOP));
    let version = cluster.run_line("mute Anna --confirm")["version"].clone();
    let effect = cluster.wait_for_result(&format!("effect {version}"), |effect| {
        assert_eq!(effect["in_effect"], false);
        effect["unreachable_sites"] == json!(["site-0"])
    });
    assert_eq!(collect_field(&effect["lagging_headsets"], "user"), ["Anna", "Bo"]);
    assert_eq!(effect["lagging_headsets"][0]["last_seen"]["site"], "site-0");
    assert_eq!(effect["lagging_relays"], json!(relays));
    cluster.expect_failure("mute Anna --wait --timeout-ms 4500", 5, "not in effect");
    // Neither a closed pipe nor a full disk changes the outcome's exit status.
    let run_with_lost_output = |line: &str| {
        let outputs: [[Stdio; 2]; 2] = [
            [(); 2].map(|()| std::io::pipe().unwrap().1.into()),
            [(); 2].map(|()| std::fs::File::create("/dev/full").unwrap().into()),
        ];
        let children = outputs
            .map(|[stdout, stderr]| cluster.create_ctl(line).stdout(stdout).stderr(stderr).spawn());
        children.map(|child| child.unwrap().wait().unwrap().code().unwrap())
    };
    assert_eq!(run_with_lost_output(&format!("effect {version} --wait --timeout-ms 2000")), [5, 5]);
    assert_eq!(run_with_lost_output("mute Anna"), [0, 6]);
    relays.iter().for_each(|name| cluster.signal_node(name, libc::SIGCONT));
    assert_eq!(cluster.run_line(&format!("effect {version} --wait"))["in_effect"], true);
}

#[test]
fn leaving_a_safety_critical_channel_in_use_needs_confirmation() {
    let (cluster, _headsets) = start_crane_crew(&[]);
    for line in [
        "move Anna --from Crane --to Yard",
        "leave Bo Crane",
        "user remove Bo",
        "channel remove Crane",
    ] {
        cluster.expect_failure(line, 1, "--confirm");
    }
    let held_back = json!({"op": "move", "user": "Anna", "from": "Crane", "to": "Yard"});
    cluster.write_batch(
        "shift.json",
        json!([held_back, {"op": "join", "user": "Bo", "channel": "Yard"}]),
    );
    cluster.run_line(&format!(
        "schedule add shift.json --at {}",
        Timestamp::now() + Duration::from_secs(5)
    ));
    let schedule = &cluster
        .wait_for_result("schedule list", |schedules| schedules[0]["state"] == "applied")[0];
    assert_eq!(schedule["held_back"], json!([held_back]));
    let get_channels = || collect_field(&cluster.run_line("user list"), "channels");
    assert_eq!(get_channels(), [json!(["Crane"]), json!(["Crane", "Yard"])]);

    cluster.run_line(&format!("schedule confirm {} --wait", get_text(&schedule["id"])));
    // With one member left, the channel is no longer in use.
    cluster.run_line("leave Bo Crane");
    assert_eq!(get_channels(), [json!(["Yard"]), json!(["Yard"])]);
}

#[test]
fn confirmation_depends_on_the_effect_of_a_change() {
    let (cluster, _headsets) = start_crane_crew(&[]);
    let rename = json!({"op": "update_user", "user": "Anna", "name": "Anne"});
    let [leave, join] =
        ["leave", "join"].map(|op| json!({"op": op, "user": "Anne", "channel": "Crane"}));
    cluster.write_batch("departure.json", json!([rename, leave]));
    cluster.write_batch("return.json", json!([rename, leave, join]));
    std::fs::write(cluster.get_path("roster.csv"), "Navn;Kanal;Lytter\nAnna;;Crane").unwrap();
    cluster.run_line("mute Bo --confirm");
    let undo = format!("undo {}", cluster.run_line("unmute Bo")["version"]);
    for (line, expected_text) in [
        ("mute Anna", "silences Anna"),
        ("join Anna Crane --listen-only", "silences Anna"),
        ("roster apply roster.csv", "silences Anna"),
        (&undo, "silences Bo"),
        ("apply departure.json", "takes Anna out"),
        ("user revoke Bo", "revokes the headset of Bo"),
        ("channel update Crane --safety-critical false", "ends its alarms"),
    ] {
        cluster.expect_failure(line, 1, &format!("{expected_text}; pass --confirm"));
    }
    let preview = cluster.run_line("roster preview roster.csv");
    assert_eq!(preview["changes"][0]["needs_confirmation"], true);

    cluster.run_line("user credentials Bo --output spare.json");
    let spare_headset = &cluster.run_line("user show Bo")["headsets"][1];
    cluster.run_lines(&[&format!("user revoke Bo --headset {spare_headset}"), "apply return.json"]);
}

#[test]
fn confirmation_is_needed_at_a_site_that_has_not_reported_since_a_restart() {
    let (mut cluster, _headsets) = start_crane_crew(&["--sites=2"]);
    ["relay-0-0", "relay-0-1"].iter().for_each(|name| cluster.signal_node(name, libc::SIGSTOP));
    for name in cluster.list_node_names(quayvox_routing::Role::Control) {
        cluster.kill_node(&name);
        cluster.restart_node(&name);
    }
    cluster.wait_for_result("user list", Value::is_array);
    cluster.expect_failure("mute Anna", 1, "silences Anna");
    cluster.expect_failure("user revoke Bo", 1, "revokes the headset of Bo");
}

#[test]
fn confirmation_is_needed_for_headsets_that_may_be_behind_a_cut_off_relay() {
    let (cluster, headsets) = start_crane_crew(&[]);
    cluster.wait_for_result("status", |status| {
        let loads = collect_field(&status["nodes"], "load");
        loads.iter().filter(|load| load["headset_count"] == 2).count() == 2
    });
    cluster.signal_node("relay-0-0", libc::SIGSTOP);
    drop(headsets);
    cluster.wait_for_result("status", |status| status["online_user_count"] == 0);
    cluster.expect_failure("mute Anna", 1, "silences Anna");
    cluster.signal_node("relay-0-0", libc::SIGCONT);
    cluster.wait_for_result("mute Anna", Value::is_object);
}

#[test]
fn roster_that_applies_at_once_supersedes_the_held_back_moves_of_its_users() {
    let (cluster, _headsets) = start_crane_crew(&[]);
    let apply_roster = |rows: &str, options: &str| {
        std::fs::write(cluster.get_path("roster.csv"), format!("Navn;Kanal\n{rows}")).unwrap();
        cluster.run_line(&format!("roster apply roster.csv {options}"))
    };
    let count_operations = || {
        let schedule = &cluster.run_line("schedule list")[0];
        ["held_back", "skipped"].map(|field| schedule[field].as_array().unwrap().len())
    };
    let preview_version = cluster.run_line("user add Cy")["version"].clone();
    let due_at = Timestamp::now() + Duration::from_secs(5);
    apply_roster("Anna;Yard\nBo;Yard", &format!("--at {due_at}"));
    cluster.wait_for_result("schedule list", |schedules| schedules[0]["held_back"][1].is_object());
    // The schedule ran after this roster's preview.
    apply_roster("Anna;Crane", &format!("--base-version {preview_version}"));
    assert_eq!(count_operations(), [2, 0]);
    cluster.run_line("roster export --output export.csv");
    cluster.expect_failure("roster apply export.csv", 1, "would cancel held-back moves");
    let preview = cluster.run_line("roster preview export.csv");
    assert_eq!(preview["cancelled_moves"].as_array().map(Vec::len), Some(2));
    cluster.run_line("site add south");
    std::fs::write(cluster.get_path("site.csv"), "Name;Channel;Site\nAnna;Crane;south").unwrap();
    cluster.expect_failure("roster apply site.csv", 1, "would cancel held-back moves");
    assert_eq!(count_operations(), [2, 0]);
    apply_roster("Anna;Crane\nCy;Yard", "--confirm");
    assert_eq!(count_operations(), [1, 1]);
    // This roster changes no route.
    apply_roster("Bo;Crane", "--confirm");
    assert_eq!(count_operations(), [0, 2]);
}

#[test]
fn held_back_moves_apply_after_one_was_made_by_hand_and_a_rename() {
    let (cluster, _headsets) = start_crane_crew(&[]);
    std::fs::write(cluster.get_path("roster.csv"), "Navn;Kanal\nAnna;Yard\nBo;Yard").unwrap();
    let due_at = Timestamp::now() + Duration::from_secs(5);
    let id = get_text(&cluster.run_line(&format!("roster apply roster.csv --at {due_at}"))["id"]);
    cluster.wait_for_result("schedule list", |schedules| schedules[0]["held_back"][1].is_object());
    cluster
        .run_lines(&["move Anna --from Crane --to Yard --confirm", "user update Bo --name Bent"]);
    cluster.run_line(&format!("schedule confirm {id}"));
    let channels = collect_field(&cluster.run_line("user list"), "channels");
    assert_eq!(channels, vec![json!(["Yard"]); 2]);

    cluster.run_lines(&["backup --output backup", "move Anna Bent --from Yard --to Crane"]);
    assert_eq!(cluster.run_line("schedule list")[0]["held_back"], json!([]));
    let backup = std::fs::read(cluster.get_path("backup")).unwrap().into();
    let restore =
        quayvox_api::Request::post_bytes("/v1/restore", "application/octet-stream", backup);
    let error = block_on(cluster.create_client().send_request(restore)).unwrap_err();
    assert!(error.to_string().contains("takes Anna out, takes Bent out"), "{error}");
}

#[test]
fn running_headsets_follow_a_restore() {
    let (cluster, _headsets) = start_crane_crew(&[]);
    cluster.run_line("backup --output port.backup");
    cluster.run_lines(&["user add Later", "join Anna Yard --wait"]);
    cluster.expect_failure("restore port.backup", 1, "--confirm");
    let restored = cluster.run_line("restore port.backup --confirm");
    assert_eq!(restored["lineage"], 1);
    assert_eq!(
        collect_field(&cluster.run_line("user list"), "channels"),
        vec![json!(["Crane"]); 2]
    );
    cluster.run_line("channel update Crane --name Restored --wait");
    cluster.wait_for_headset_event("Anna", r#""channels":["Restored"]"#);
}

#[test]
fn headsets_move_to_an_added_relay_when_theirs_is_drained() {
    let (cluster, _headsets) = start_crane_crew(&["--relays-per-site", "1"]);
    let wait_for_listeners = |name: &str| {
        cluster.wait_for_result("status", |status| {
            let mut nodes = status["nodes"].as_array().unwrap().iter();
            nodes.any(|node| node["name"] == name && node["load"]["listener_count"] == 2)
        })
    };
    wait_for_listeners("relay-0-0");
    cluster.expect_failure("node remove relay-0-0", 1, "drain it first");
    let _relay = crate::operations::start_new_node(
        &cluster,
        "add spare --role relay --site site-0",
        "relay",
    );
    cluster.wait_until_healthy();
    cluster.run_line("node drain relay-0-0 --wait");
    wait_for_listeners("spare");
    cluster.run_line("node remove relay-0-0");
    cluster.kill_node("relay-0-0");
    cluster.run_line("join Anna Yard --wait");
    cluster.wait_for_headset_event("Anna", "Yard");
}

#[test]
fn with_one_relay_unreachable_a_mute_needs_each_headset_of_its_user() {
    let (cluster, headsets) = start_crane_crew(&[]);
    cluster.signal_node("relay-0-0", libc::SIGSTOP);
    let version = cluster.run_line("mute Anna --confirm --wait")["version"].clone();
    assert_eq!(
        cluster.run_line(&format!("effect {version}"))["lagging_relays"],
        json!(["relay-0-0"])
    );
    drop(headsets);
    cluster.expect_failure("mute Bo --confirm --wait --timeout-ms 4500", 5, "Bo (last seen");
    cluster.signal_node("relay-0-0", libc::SIGCONT);
    // Bo's headset was killed, which looks like one that is out of range and still has its old view.
    let version = cluster.run_line("mute Bo --confirm")["version"].clone();
    let effect = cluster.wait_for_result(&format!("effect {version}"), |effect| {
        effect["lagging_relays"] == json!([]) && effect["lagging_headset_count"] == 1
    });
    assert_eq!(effect["in_effect"], false);
    assert_eq!(effect["lagging_headsets"][0]["user"], "Bo");
    let mut command =
        create_command(&["headset", "--input", "none", "--output", "none", "--credentials"]);
    command.arg(cluster.get_path("Bo.json")).stdin(std::process::Stdio::piped());
    let mut headset = ChildGuard::spawn(command.stdout(std::process::Stdio::null()));
    cluster.run_lines(&["mute Bo --confirm --wait", "unmute Bo --wait"]);
    headset.stop_with_signal(libc::SIGTERM);
    cluster.run_line("mute Bo --confirm --wait");
}
