//! Schedules, conflicts, the audit log and `explain` follow people and channels, not their names.

use std::time::Duration;

use quayvox_api::jiff::Timestamp;

use crate::fixture::*;

fn start_crew() -> DevCluster {
    let cluster = DevCluster::start(&["--control-nodes=1", "--relays-per-site=1"]);
    cluster.run_lines(&["channel add Kaj", "channel add Kran"]);
    for user in ["Søren", "Åse", "Bo"] {
        cluster.run_lines(&[&format!("user add {user}"), &format!("join {user} Kaj")]);
    }
    cluster
}

#[test]
fn names_that_differ_in_spacing_are_one_name() {
    let cluster = start_crew();
    let line = "user add Per\u{a0}Lund --key per";
    assert_eq!(cluster.run_line(line), cluster.run_line(line));
    assert_failure(cluster.run_ctl(&["user", "add", "Per  Lund"]), 1, "already exists");
    cluster.run_line("mute Per\u{a0}\u{a0}Lund");
    let user = cluster.run_ctl_json(&["user", "show", "per  lund"]);
    assert_eq!((&user["name"], &user["muted"]), (&json!("Per Lund"), &json!(true)));
}

#[test]
fn schedules_follow_renames_and_skip_removed_users() {
    let cluster = start_crew();
    let roster = "Navn;Kanal\nSøren;Kran\nÅse;Kran\nBo;Kran";
    std::fs::write(cluster.get_path("night.csv"), roster).unwrap();
    cluster
        .write_batch("mute.json", ["Søren", "Bo"].map(|user| json!({"op": "mute", "user": user})));
    let due_at = Timestamp::now() + Duration::from_secs(5);
    let ids = ["roster apply night.csv --create-users", "schedule add mute.json"]
        .map(|line| get_text(&cluster.run_line(&format!("{line} --at {due_at}"))["id"]));
    cluster.write_batch(
        "edits.json",
        [
            json!({"op": "update_user", "user": "Søren", "name": "Sven"}),
            json!({"op": "update_channel", "channel": "Kran", "name": "Skib"}),
            json!({"op": "add_user", "name": "Søren"}),
            json!({"op": "remove_user", "user": "Bo"}),
        ],
    );
    cluster.run_line("apply edits.json");

    let [roster, batch] = ids.each_ref().map(|id| {
        cluster.wait_for_result(&format!("schedule show {id}"), |item| item["state"] == "applied")
    });
    assert_eq!(roster["description"], "night.csv: roster of 3 users");
    assert_eq!(roster["skipped"], json!([r#"row 4 (Bo): user "Bo" was removed"#]));
    assert_eq!(batch["skipped"], json!([r#"mute Bo: user "Bo" was removed"#]));
    assert_eq!(batch["contents"], json!(["mute Sven"]));
    let channels = collect_field(&cluster.run_line("user list"), "channels");
    assert_eq!(channels, [json!(["Skib"]), json!(["Skib"]), json!([])]);

    cluster.expect_failure(&format!("schedule cancel {}", ids[0]), 1, "has already applied");
    let remaining = cluster.run_line(&format!("schedule dismiss {}", ids[0]));
    assert_eq!(collect_field(&remaining, "id"), [ids[1].as_str()]);
}

#[test]
fn edit_of_a_changed_user_or_channel_conflicts_and_names_the_change() {
    let cluster = start_crew();
    let get_option = || format!("--base-version {}", cluster.run_line("user show Bo")["version"]);
    for (concurrent, line, action) in [
        ("mute Bo", "user remove Bo", "mute Bo"),
        ("join Bo Kran --listen-only", "channel remove Kran", "join Bo to Kran (listen only)"),
        (
            "channel update Kaj --site site-0",
            "channel update Kaj --priority true",
            "update channel Kaj, site = site-0",
        ),
    ] {
        let (option, version) = (get_option(), &cluster.run_line(concurrent)["version"]);
        let expected_text = format!("was changed by token:admin at version {version} ({action})");
        cluster.expect_failure(&format!("{line} {option}"), 1, &expected_text);
    }
    let option = get_option();
    cluster.run_lines(&["leave Bo Kaj", &format!("channel update Kaj --priority true {option}")]);
}

#[test]
fn explain_and_search_follow_a_person() {
    let cluster = start_crew();
    let start_time = Timestamp::now();
    cluster.run_lines(&["user update Søren --name Sven", "channel remove Kaj", "mute Sven"]);
    for _ in 0..5 {
        cluster.run_lines(&["token add wall --role viewer", "token revoke wall"]);
    }
    let expected_summaries = [
        "mute Sven",
        "remove channel Kaj",
        "update user Søren, name = Sven",
        "join Søren to Kaj",
        "add user Søren",
    ];
    for text in ["soren", "Soeren", "sven"] {
        let records = &cluster.run_line(&format!("audit --search {text}"))["records"];
        assert_eq!(collect_field(records, "summary"), expected_summaries, "{text}");
    }
    for name in ["Søren", "Sven"] {
        let explanation = cluster.run_line(&format!("explain {name} Åse"));
        assert_eq!(collect_field(&explanation["changes"], "summary")[..3], expected_summaries[..3]);
        assert!(explanation["reasons"].to_string().contains("Kaj was removed by token:admin"));
        let earlier = cluster.run_line(&format!("explain {name} Åse --at {start_time}"));
        assert_eq!(earlier["channels"], json!(["Kaj"]));
    }
    cluster.run_line("user remove Bo");
    assert!(get_text(&cluster.run_line("explain Bo Åse")["reasons"][1]).contains("Bo was removed"));
}

#[test]
fn audit_bounds_include_their_minute_and_the_export_has_local_times() {
    let cluster = start_crew();
    let record = cluster.run_line("audit")["records"][0].take();
    let time: Timestamp = get_text(&record["time"]).parse().unwrap();
    let time = time.in_tz("Europe/Copenhagen").unwrap();
    let minute = time.strftime("%FT%R");
    let line = format!(
        "audit --since {minute} --until {minute} --output audit.csv --time-zone Europe/Copenhagen"
    );
    expect_success(cluster.create_ctl(&line).env("TZ", "Europe/Copenhagen").output().unwrap());
    let csv = std::fs::read_to_string(cluster.get_path("audit.csv")).unwrap();
    let row_format = format!("%F %T;1;{};token:admin;join Bo to Kaj;UTC%:z", record["version"]);
    assert_eq!(csv.lines().nth(1).unwrap(), time.strftime(&row_format).to_string());
}

#[test]
fn undo_follows_renames_and_conflicts_with_a_removal() {
    let cluster = start_crew();
    let get_undo = |line| format!("undo {}", cluster.run_line(line)["version"]);
    let undo = get_undo("leave Søren Kaj");
    cluster.run_lines(&["channel update Kaj --name Skib", "channel update Kran --name Kaj", &undo]);
    assert_eq!(cluster.run_line("user show Søren")["channels"], json!(["Skib"]));

    let undo = get_undo("leave Bo Skib");
    cluster.run_lines(&["user update Bo --name Bent --number 7", "user add Bo", &undo]);
    assert_eq!(cluster.run_line("user show Bent")["channels"], json!(["Skib"]));

    let undo = get_undo("leave Åse Skib");
    cluster.run_lines(&["channel remove Skib", "channel update Kaj --name Skib"]);
    cluster.expect_failure(&undo, 1, "was removed");
}

#[test]
fn versions_of_changes_that_a_restore_reverted_or_above_the_current_one_are_conflicts() {
    let cluster = start_crew();
    cluster.run_lines(&["backup --output port.backup", "mute Åse"]);
    let old_version = &cluster.run_line("mute Bo")["version"];
    cluster.expect_failure("unmute Bo --base-version 1000", 1, "the current version is");
    cluster.run_line("restore port.backup --confirm");
    let new_version = &cluster.run_line("user show Bo")["version"];
    for channel in ["A", "B", "C"] {
        let line = format!("unmute Bo --base-version {old_version}");
        cluster.expect_failure(&line, 1, "was changed");
        cluster.expect_failure(&format!("undo {old_version}"), 1, "was changed");
        cluster.run_line(&format!("channel add {channel}"));
    }
    cluster.run_line(&format!("mute Bo --base-version {new_version}"));
}

#[test]
fn every_control_node_resolves_a_number_that_was_just_acknowledged() {
    let cluster = DevCluster::start(&["--relays-per-site=1"]);
    cluster.wait_until_healthy();
    let config = quayvox_api::ClientConfig { timeout: TIMEOUT, ..cluster.file.to_client_config() };
    let clients = Vec::from_iter(config.addresses.iter().map(|address| {
        let config = quayvox_api::ClientConfig { addresses: vec![*address], ..config.clone() };
        quayvox_api::Client::new(config).unwrap()
    }));
    let post_change = async |index: usize, operations: Vec<Value>| {
        let body = json!({"key": quayvox_api::generate_key(), "operations": operations});
        let request = quayvox_api::Request::post_json("/v1/changes", &body);
        clients[index % clients.len()].fetch_json::<Value>(request).await.unwrap();
    };
    block_on(async {
        for index in 1..=30 {
            // The nodes finish applying a large change at different times.
            let additions = (index * 1000..index * 1000 + 500).map(|number| {
                json!({"op": "add_user", "name": format!("Lasher {number}"), "number": number.to_string()})
            });
            post_change(index, additions.collect()).await;
            let mute = json!({"op": "mute", "user": (index * 1000).to_string()});
            post_change(index + 1, vec![mute]).await;
        }
    });
}

#[test]
fn roster_row_whose_number_belongs_to_a_person_of_another_name_needs_confirmation() {
    let cluster = start_crew();
    cluster.run_lines(&["user update Bo --number 7", "user update Søren --number 8"]);
    let roster = "Navn;Lønnr.;Kanal\nCarl Holm;7;Kran\nLund, Soeren;8;Kran";
    std::fs::write(cluster.get_path("night.csv"), roster).unwrap();
    for line in ["roster apply night.csv", "roster apply night.csv --at 2099-01-01T06:00Z"] {
        cluster.expect_failure(
            line,
            1,
            r#"row 2 has the name "Carl Holm", but the number of "Bo"; pass --confirm"#,
        );
    }
    let changes = &cluster.run_line("roster preview night.csv")["changes"];
    assert_eq!(collect_field(changes, "mismatched_name"), [json!("Carl Holm"), Value::Null]);
    cluster.run_line("roster apply night.csv --at 2099-01-01T06:00Z --confirm");
    cluster.run_line("roster apply night.csv --confirm");
    assert_eq!(cluster.run_line("user show Bo")["channels"], json!(["Kran"]));
}

#[test]
fn previewed_roster_keeps_the_people_and_channels_of_its_preview() {
    let cluster = start_crew();
    cluster.run_line("user update Bo --number 7");
    std::fs::write(cluster.get_path("day.csv"), "Navn;Lønnr.;Kanal\n;7;Kran\nSøren;;Kaj").unwrap();
    let version = &cluster.run_line("roster preview day.csv")["version"];
    let line =
        format!("roster apply day.csv --create-channels --create-users --base-version {version}");
    cluster.run_lines(&["user update Bo --number 8", "user update Åse --number 7"]);
    cluster.run_lines(&["channel update Kaj --name Skib", &line]);
    let channels = collect_field(&cluster.run_line("user list"), "channels");
    assert_eq!(channels, [json!(["Skib"]), json!(["Skib"]), json!(["Kran"])]);

    cluster.run_line("user remove Søren");
    cluster.expect_failure(&line, 1, r#"row 3 (Søren): user "Søren" was removed"#);
    cluster.run_line(&format!("{line} --skip-conflicts"));
    assert_eq!(collect_field(&cluster.run_line("user list"), "name"), ["Åse", "Bo"]);
}

#[test]
fn roster_key_has_one_result_even_if_the_roster_changes_nothing() {
    let cluster = start_crew();
    for channel in ["Kaj", "Kran"] {
        std::fs::write(cluster.get_path(channel), format!("Navn;Kanal\nBo;{channel}")).unwrap();
    }
    for key in ["unchanged", "changed"] {
        let line = format!("roster apply Kaj --key {key}");
        let result = cluster.run_line(&line);
        cluster.run_line("move Bo --from Kaj --to Kran");
        assert_eq!(cluster.run_line(&line), result);
        assert_eq!(cluster.run_line("user show Bo")["channels"], json!(["Kran"]));
        cluster.expect_failure(&format!("roster apply Kran --key {key}"), 1, "different request");
    }
}

#[test]
fn number_in_a_batch_denotes_its_owner_after_the_earlier_operations() {
    let cluster = start_crew();
    cluster.run_line("user update Bo --number 7");
    let operations = json!([
        {"op": "update_user", "user": "7", "number": "8"},
        {"op": "add_user", "name": "Cy", "number": "7"},
        {"op": "update_user", "user": "Åse", "name": "Di"},
        {"op": "add_user", "name": "Åse"},
    ]);
    let badges = json!([{"user": "7", "badge": "B1"}, {"user": "Åse", "badge": "B2"}]);
    cluster.post_json("/v1/changes", json!({"operations": operations, "badges": badges})).unwrap();
    let list_badges = || collect_field(&cluster.run_line("user list"), "has_badge");
    assert_eq!(list_badges(), [false, false, false, true, true]);
    cluster.run_line("user update 8 --number 9 --badge B3");
    assert_eq!(list_badges(), [false, false, true, true, true]);
}

#[test]
fn base_version_does_not_bypass_the_name_check_of_a_roster_row() {
    let cluster = start_crew();
    let version = &cluster.run_line("user update Bo --number 7")["version"];
    let line = format!("roster apply night.csv --base-version {version} --skip-conflicts");
    for (name, expected_text) in [
        ("Åse", r#"number "7" belongs to "Bo", not to "Åse""#),
        ("Carl Holm", r#"row 2 has the name "Carl Holm", but the number of "Bo""#),
    ] {
        let roster = format!("Navn;Lønnr.;Kanal\n{name};7;Kran\nSøren;;Kran");
        std::fs::write(cluster.get_path("night.csv"), roster).unwrap();
        cluster.expect_failure(&line, 1, expected_text);
    }
    cluster.run_line("user update Bo --number 8");
    cluster.expect_failure(&line, 1, r#"but the number of "Bo""#);
    cluster.run_line(&format!("{line} --confirm"));
    assert_eq!(cluster.run_line("user show Bo")["channels"], json!(["Kran"]));
}

#[test]
fn undo_conflicts_with_any_later_operation_that_sets_the_same_value() {
    let cluster = start_crew();
    for (line, later_lines) in [
        ("join Bo Kran", &["move Bo --from Kaj --to Kran"][..]),
        ("channel update Kaj --priority true", &["channel update Kaj --priority true"]),
        ("user update Bo --dispatcher true", &["user update Bo --dispatcher true"]),
        ("patch add Kaj Kran", &["patch add Kran Kaj"]),
        ("join Åse Kran", &["join Åse Kran", "channel update Kran --name Skib"]),
        ("join Søren Skib", &["join Søren Skib", "user update Søren --name Sven"]),
    ] {
        let undo = format!("undo {}", cluster.run_line(line)["version"]);
        cluster.run_lines(later_lines);
        cluster.expect_failure(&undo, 1, "was changed");
    }
}

#[test]
fn changes_to_different_settings_can_be_undone_in_reverse_order() {
    let cluster = start_crew();
    for lines in [
        ["channel update Kaj --priority true", "channel update Kaj --site site-0"],
        ["user update Bo --dispatcher true", "user update Bo --site site-0"],
    ] {
        let [first, second] =
            lines.map(|line| format!("undo {}", cluster.run_line(line)["version"]));
        cluster.run_lines(&[&second, &first]);
    }
}
