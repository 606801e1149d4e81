//! Changes, their outcomes, undo and the audit log.

use std::time::Duration;

use quayvox_api::jiff::Timestamp;

use crate::fixture::*;

fn start_cluster() -> DevCluster {
    let cluster = DevCluster::start(&[]);
    cluster.run_lines(&["channel add Kaj", "channel add Kran", "user add Søren", "user add Åse"]);
    cluster.run_lines(&["join SØREN kaj", "join åse kaj --listen-only"]);
    cluster
}

#[test]
fn applies_valid_changes_once_and_invalid_ones_never() {
    let cluster = start_cluster();
    let moved = cluster.run_line("move Søren --from Kaj --to Kran --key move-1 --wait");
    assert_eq!(
        cluster.run_line("move Søren --from Kaj --to Kran --key move-1")["version"],
        moved["version"]
    );
    cluster.expect_failure("mute Søren --key move-1", 1, "different request");
    cluster.expect_failure("user add SØREN", 1, "already exists");
    cluster.expect_failure("mute Søren --expected-version 1", 1, "expected_version");
    cluster.expect_failure("move Søren --from Kaj", 2, "--to");
    cluster.expect_failure(
        "mute Søren Nobody",
        1,
        r#"cannot mute Nobody (step 2 of 2): user "Nobody" does not exist"#,
    );
    let user = cluster.run_line("user show søren");
    assert_eq!(
        [&user["channels"], &user["muted"], &user["version"]],
        [&json!(["Kran"]), &json!(false), &moved["version"]]
    );

    cluster.run_line("user credentials Åse --output headset.json");
    assert_eq!(
        cluster.run_line("user revoke Åse --key revoke-1"),
        cluster.run_line("user revoke Åse --key revoke-1")
    );

    for name in ["..", "a/b?c=%20&d#e", "<b>+</b>"] {
        cluster.run_line(&format!("user add {name}"));
        assert_eq!(cluster.run_line(&format!("user show {name}"))["name"], name);
    }
    let operations =
        (0..5000).map(|index| json!({"op": "add_user", "name": format!("Lasher {index}")}));
    cluster.write_batch("users.json", Value::from_iter(operations));
    cluster.run_line("apply users.json");
    assert_eq!(collect_field(&cluster.run_line("user list --search LASHER"), "name").len(), 5000);
}

#[test]
fn concurrent_edits_of_one_user_conflict() {
    let cluster = start_cluster();
    let base_version = cluster.run_line("user show Søren")["version"].clone();
    cluster.run_line(&format!("join Søren Kran --base-version {base_version}"));
    cluster.expect_failure(&format!("mute Søren --base-version {base_version}"), 1, "was changed");
    cluster.run_line(&format!("mute Åse --base-version {base_version}"));
}

#[test]
fn undo_reverts_a_change_unless_it_would_overwrite_a_later_one() {
    let cluster = start_cluster();
    let get_undo = |line| format!("undo {}", cluster.run_line(line)["version"]);
    cluster.run_line(&get_undo("move Søren Åse --from Kaj --to Kran"));
    assert_eq!(cluster.run_line("user show Åse")["listen_only_channels"], json!(["Kaj"]));
    for (first, second) in [
        ("mute Åse", "leave Åse Kaj"),
        ("channel update Kaj --priority true", "channel update Kaj --evacuation true"),
        (
            "channel update Kaj --safety-critical true",
            "channel update Kaj --safety-critical false|channel update Kaj --safety-critical true",
        ),
        ("channel add Port", "join Søren Port"),
        ("move Søren --from Kaj --to Kran", "join Søren Kran --listen-only"),
        (
            "user update Søren --dispatcher true",
            "user update Søren --dispatcher false|user update Søren --dispatcher true",
        ),
        ("leave Søren Port", "join Søren Port|leave Søren Port"),
        ("user add Bo", "user credentials Bo --output bo.json"),
    ] {
        let undo = get_undo(first);
        second.split('|').for_each(|line| drop(cluster.run_line(line)));
        cluster.expect_failure(&undo, 1, "was changed");
    }
}

#[test]
fn undo_keeps_later_changes_to_other_fields_of_its_users() {
    let cluster = start_cluster();
    cluster.write_batch(
        "roster.json",
        [
            json!({"op": "move", "user": "Søren", "from": "Kaj", "to": "Kran"}),
            json!({"op": "update_user", "user": "Åse", "dispatcher": true}),
            json!({"op": "add_user", "name": "Bo"}),
        ],
    );
    let undo = format!("undo {} --key undo-1", cluster.run_line("apply roster.json")["version"]);
    cluster.run_lines(&["mute Søren Åse Bo", "join Åse Kran"]);
    assert_eq!(cluster.run_line(&undo), cluster.run_line(&undo));
    let users = cluster.run_line("user list");
    assert_eq!(collect_field(&users, "channels"), [json!(["Kaj"]), json!(["Kaj", "Kran"])]);
    assert_eq!(collect_field(&users, "muted"), [true, true]);
    assert_eq!(collect_field(&users, "dispatcher"), [false, false]);
}

#[test]
fn audit_log_explains_past_routes_and_exports_names_as_text() {
    let cluster = start_cluster();
    let before_mute = Timestamp::now();
    let token = get_text(&cluster.run_line("token add rostering --role dispatcher")["token"]);
    cluster.run_line(&format!("mute Søren --token {token}"));
    assert_eq!(
        cluster.run_line(&format!("explain Søren Åse --at {before_mute}"))["channels"],
        json!(["Kaj"])
    );
    for (line, reason) in [
        ("explain Søren Åse", "Søren is muted."),
        ("explain Åse Søren", "Åse may only listen in Kaj."),
    ] {
        let explanation = cluster.run_line(line);
        assert_eq!(
            (&explanation["routed"], &explanation["reasons"][1]),
            (&json!(false), &json!(reason))
        );
    }
    cluster.expect_failure("explain Søren Åse --at 2001-01-01T00:00Z", 1, "no change at or before");

    let records =
        &cluster.run_line(&format!("audit --search SØREN --since {before_mute}"))["records"];
    assert_eq!(collect_field(records, "actor"), ["token:rostering"]);
    expect_success(cluster.run_with_input("account set =1+1 --role admin", "a long password"));
    let session = expect_success(cluster.run_with_input("sign-in =1+1", "a long password"));
    cluster.run_line(&format!("user add =A1,B1 --token {}", session.trim()));
    cluster.run_line("audit --output audit.csv");
    let csv = std::fs::read_to_string(cluster.get_path("audit.csv")).unwrap();
    assert!(csv.lines().nth(1).unwrap().ends_with(r#",'=1+1,"add user =A1,B1""#), "{csv}");
    cluster.run_line(&format!("user add =A1;B1 --token {}", session.trim()));
    cluster.run_line("audit --output local.csv --time-zone Asia/Tokyo");
    let csv = std::fs::read_to_string(cluster.get_path("local.csv")).unwrap();
    assert!(
        csv.lines().nth(1).unwrap().ends_with(r#";'=1+1;"add user =A1;B1";UTC+09:00"#),
        "{csv}"
    );
}

#[test]
fn refused_change_never_applies() {
    let mut cluster = start_cluster();
    let names = cluster.kill_majority();
    cluster.expect_failure("mute Søren --timeout-ms 4500", 3, "refused");
    cluster.expect_failure("user show Søren --timeout-ms 4500", 3, "refused");
    assert_eq!(cluster.run_line("user show Søren --stale")["channels"], json!(["Kaj"]));
    names[1..].iter().for_each(|name| cluster.restart_node(name));
    cluster.wait_until_healthy();
    assert_eq!(cluster.run_line("user show Søren")["muted"], false);
}

#[test]
fn scheduled_change_applies_once_through_a_leader_crash() {
    let mut cluster = start_cluster();
    cluster.write_batch("night.json", json!([{"op": "mute", "user": "Søren"}]));
    cluster.expect_failure("schedule add night.json --at 2001-01-01T00:00Z", 1, "future");
    let cancelled = cluster
        .run_line("schedule add night.json --at 2099-07-01T06:00 --time-zone Europe/Copenhagen");
    assert_eq!(cancelled["at"], "2099-07-01T04:00:00Z");
    cluster.run_line(&format!("schedule cancel {}", get_text(&cancelled["id"])));

    let leader = cluster.get_leader_name();
    let due_at = Timestamp::now() + Duration::from_secs(5);
    cluster.run_line(&format!("schedule add night.json --at {due_at}"));
    std::thread::sleep(due_at.duration_since(Timestamp::now()).try_into().unwrap_or_default());
    cluster.kill_node(&leader);
    let schedules =
        cluster.wait_for_result("schedule list", |schedules| schedules[0]["state"] == "applied");
    cluster.restart_node(&leader);
    cluster.wait_until_healthy();
    let records = &cluster.run_line("audit --search mute")["records"];
    assert_eq!(collect_field(records, "version"), collect_field(&schedules, "version"));
}

#[test]
fn each_command_has_help_with_an_example() {
    let mut paths = vec![vec!["ctl".to_owned()]];
    while let Some(path) = paths.pop() {
        let help = expect_success(create_command(&[]).args(&path).arg("-h").output().unwrap());
        assert!(help.contains("Example"), "{path:?} has no example");
        let lines = help.lines().skip_while(|line| *line != "Commands:").skip(1);
        let lines =
            lines.take_while(|line| !line.is_empty()).filter(|line| !line.starts_with("   "));
        let names =
            lines.filter_map(|line| line.split_whitespace().next()).filter(|name| *name != "help");
        paths.extend(names.map(|name| [&path[..], &[name.to_owned()]].concat()));
    }
}

#[test]
fn schedules_with_one_time_run_in_the_order_of_their_creation() {
    let cluster = start_cluster();
    let at = Timestamp::now() + Duration::from_secs(10);
    let names = ["Kaj", "A", "B", "C", "D", "E", "F", "G", "H"];
    let ids = Vec::from_iter(names.windows(2).map(|names| {
        let rename = json!({"op": "update_channel", "channel": names[0], "name": names[1]});
        let schedule =
            cluster.post_json("/v1/schedules", json!({"at": at, "operations": [rename]}));
        schedule.unwrap()["id"].clone()
    }));
    let schedules = cluster.wait_for_result("schedule list", |schedules| {
        !collect_field(schedules, "state").contains(&json!("pending"))
    });
    assert_eq!(cluster.run_line("user show Søren")["channels"], json!(["H"]));
    assert_eq!(collect_field(&schedules, "id"), ids);
}

#[test]
fn repeated_schedule_key_reports_another_time_or_a_cancellation() {
    let cluster = start_cluster();
    cluster.write_batch("night.json", json!([{"op": "mute", "user": "Søren"}]));
    let [first, second] = ["06", "22"]
        .map(|hour| format!("schedule add night.json --key night --at 2099-07-01T{hour}:00Z"));
    let schedule = cluster.run_line(&first);
    cluster.expect_failure(&second, 1, "different request");
    assert_eq!(cluster.run_line(&first), schedule);
    cluster.run_line(&format!("schedule cancel {}", get_text(&schedule["id"])));
    cluster.expect_failure(&first, 1, "cancelled");
}

#[test]
fn oversized_json_structures_are_refused_before_they_are_parsed_or_replicated() {
    let cluster = start_cluster();
    let mute = r#"{"op":"mute","user":"A"}"#;
    for operations in [
        vec![mute; quayvox_routing::MAX_OPERATION_COUNT + 1].join(","),
        format!(r#"{{"op":"mute","user":"A","note":[{}0]}}"#, "0,".repeat(100_000)),
    ] {
        let body = format!(r#"{{"operations":[{operations}]}}"#).into();
        let request = quayvox_api::Request::post_bytes("/v1/changes", "application/json", body);
        match block_on(cluster.create_client().send_request(request)).unwrap_err() {
            quayvox_api::RequestError::Invalid(error) => {
                assert!(!error.committed && error.message.contains("at most"), "{error:?}")
            }
            error => panic!("{error}"),
        }
    }
}

#[test]
fn times_mean_the_zone_that_is_named() {
    let cluster = start_cluster();
    let start = (Timestamp::now() - Duration::from_secs(600)).in_tz("Asia/Kathmandu").unwrap();
    let [since, until] =
        [start.clone(), &start + Duration::from_secs(1200)].map(|time| time.datetime());
    cluster.run_line(&format!(
        "audit --since {since} --until {until} --time-zone Asia/Kathmandu --output audit.csv"
    ));
    assert!(std::fs::read_to_string(cluster.get_path("audit.csv")).unwrap().contains("Søren"));
}

#[test]
fn undo_conflicts_with_a_later_mute_or_join_that_repeats_the_change() {
    let cluster = start_cluster();
    for line in ["mute Åse", "unmute Åse", "join Åse Kran"] {
        let undo = format!("undo {}", cluster.run_line(line)["version"]);
        cluster.run_line(line);
        cluster.expect_failure(&undo, 1, "was changed");
    }
}

#[test]
fn undo_of_a_setting_keeps_later_changes_to_other_settings() {
    let cluster = start_cluster();
    let get_undo = |line| format!("undo {}", cluster.run_line(line)["version"]);
    let undo = get_undo("channel update Kaj --priority true");
    cluster.run_lines(&["channel update Kaj --safety-critical true --name Skib", &undo]);
    let channel = cluster.run_line("channel show Skib");
    assert_eq!([&channel["priority"], &channel["safety_critical"]], [false, true]);

    let undo = get_undo("user update Søren --dispatcher true");
    cluster.run_lines(&["user update Søren --site site-0", &undo]);
    let user = cluster.run_line("user show Søren");
    assert_eq!([&user["dispatcher"], &user["site"]], [&json!(false), &json!("site-0")]);
}

#[test]
#[cfg(feature = "sound")]
fn unconfirmed_mute_never_commits_after_a_concurrent_join_to_a_lift() {
    let cluster = start_cluster();
    cluster.run_lines(&["channel update Kaj --safety-critical true", "user add Bo"]);
    let _headsets = ["Søren", "Åse"].map(|user| cluster.start_headset(user));
    let client = cluster.create_client();
    let post_change = async |operations: Value, confirmed: bool| {
        let body = json!({"key": quayvox_api::generate_key(), "operations": operations, "confirmed": confirmed});
        let reply =
            client.fetch_json::<Value>(quayvox_api::Request::post_json("/v1/changes", &body));
        reply.await.ok()?["version"].as_u64()
    };
    let [join, leave] =
        ["join", "leave"].map(|op| json!({"op": op, "user": "Bo", "channel": "Kaj"}));
    let [mute, unmute] = ["mute", "unmute"].map(|op| json!({"op": op, "user": "Bo"}));
    block_on(async {
        for _ in 0..30 {
            let (join_version, mute_version) =
                tokio::join!(post_change(json!([join]), false), post_change(json!([mute]), false));
            assert!(mute_version < join_version, "mute {mute_version:?}, join {join_version:?}");
            post_change(json!([leave, unmute]), true).await.unwrap();
        }
    });
}
