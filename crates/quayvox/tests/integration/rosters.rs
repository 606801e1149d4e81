//! `quayvox ctl roster` on a running cluster.

use std::fs;

use crate::support::*;
use quayvox_api::jiff::{SignedDuration, Timestamp};
use quayvox_routing::Role;
use serde_json::{Value, json};

/// Returns the cluster, and the path of a roster that swaps its two users.
fn start_day_shift() -> (DevCluster, String) {
    let cluster = DevCluster::start(&[]);
    let path = cluster.get_path("roster.csv").to_str().unwrap().to_owned();
    fs::write(&path, "Dagvagt\n\nNAVN;KANAL\nSøren;Sjak 1\nÅse;Sjak 2\n").unwrap();
    cluster.run_ctl_json(&["roster", "apply", &path, "--create-users", "--create-channels"]);
    fs::write(&path, "Navn;Kanal\nSøren;Sjak 2\nÅse;Sjak 1\n").unwrap();
    (cluster, path)
}

fn get_channels(cluster: &DevCluster, user: &str) -> Value {
    let output = cluster.run_ctl(&["--json", "user", "show", user]);
    serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()["channels"].clone()
}

#[test]
fn a_roster_applies_whole_and_once_or_not_at_all() {
    let (cluster, path) = start_day_shift();
    let preview = cluster.run_ctl_json(&["roster", "preview", &path]);
    assert_eq!(
        preview["changes"][0]["after"],
        json!([{"channel": "Sjak 2", "listen_only": false}])
    );
    let apply_roster = || cluster.run_ctl_json(&["roster", "apply", &path, "--key", "night"]);
    let acknowledgement = apply_roster();
    cluster.run_ctl_json(&["move", "Søren", "--from", "Sjak 2", "--to", "Sjak 1"]);
    assert_eq!(apply_roster(), acknowledgement);

    fs::write(&path, "Navn;Kanal\nSøren;Sjak 2\nAase;Sjak 2\n").unwrap();
    let message = String::from_utf8(cluster.run_ctl(&["roster", "apply", &path]).stderr).unwrap();
    assert!(
        message.contains(r#"row 3: user "Aase" does not exist; did you mean "Åse"?"#),
        "{message}"
    );
    assert_eq!(get_channels(&cluster, "Søren"), json!(["Sjak 1"]));

    for export_path in [path.clone(), path.replace(".csv", ".xlsx")] {
        cluster.run_ctl_json(&["roster", "export", "--output", &export_path]);
        assert_eq!(
            expect_success(cluster.run_ctl(&["roster", "preview", &export_path])),
            "0 of 2 users change\n"
        );
    }
}

#[test]
fn a_roster_conflicts_with_a_concurrent_move_but_not_with_a_mute() {
    let (cluster, path) = start_day_shift();
    let version = cluster.run_ctl_json(&["roster", "preview", &path])["version"].to_string();
    cluster.run_ctl_json(&["mute", "Søren"]);
    cluster.run_ctl_json(&["leave", "Åse", "Sjak 2"]);
    let arguments = ["roster", "apply", &path, "--base-version", &version, "--skip-conflicts"];

    let message = String::from_utf8(cluster.run_ctl(&arguments[..5]).stderr).unwrap();
    assert!(message.contains("row 3: Åse") && !message.contains("Søren"), "{message}");
    assert_eq!(get_channels(&cluster, "Søren"), json!(["Sjak 1"]));

    let message = String::from_utf8(cluster.run_ctl(&arguments).stderr).unwrap();
    assert!(message.contains(r#""Åse" keeps a newer change"#), "{message}");
    assert_eq!(get_channels(&cluster, "Søren"), json!(["Sjak 2"]));
    assert_eq!(get_channels(&cluster, "Åse"), json!([]));
}

#[test]
fn a_scheduled_roster_survives_a_later_change_and_a_crash_of_each_control_node() {
    let (mut cluster, path) = start_day_shift();
    let at = Timestamp::now() + SignedDuration::from_secs(10);
    cluster.run_ctl_json(&["roster", "apply", &path, "--at", &at.to_string()]);
    let version = cluster.run_ctl_json(&["leave", "Søren", "Sjak 1"])["version"].as_u64().unwrap();
    for name in cluster.list_node_names(Role::Control) {
        cluster.kill_node(&name);
        cluster.restart_node(&name);
    }
    wait_until("the roster applies", || get_channels(&cluster, "Søren") == json!(["Sjak 2"]));
    assert!(Timestamp::now() >= at);
    let preview = cluster.run_ctl_json(&["roster", "preview", &path]);
    assert_eq!((&preview["version"], &preview["changes"]), (&json!(version + 1), &json!([])));
}

#[test]
fn a_scheduled_roster_applies_while_its_users_keep_changing() {
    let (cluster, path) = start_day_shift();
    let write_roster = |channel: &str| {
        let rows: String = (0..9000).map(|index| format!("user-{index};{channel}\n")).collect();
        fs::write(&path, format!("Navn;Kanal\n{rows}")).unwrap();
    };
    write_roster("Sjak 1");
    cluster.run_ctl_json(&["roster", "apply", &path, "--create-users", "--timeout-ms=60000"]);
    write_roster("Sjak 2");
    let at = (Timestamp::now() + SignedDuration::from_secs(5)).to_string();
    cluster.run_ctl_json(&["roster", "apply", &path, "--at", &at, "--timeout-ms=60000"]);
    wait_until("the roster applies", || {
        cluster.run_ctl(&["mute", "user-0"]);
        cluster.run_ctl(&["unmute", "user-0"]);
        get_channels(&cluster, "user-0") == json!(["Sjak 2"])
    });
}

#[test]
fn a_row_that_only_has_another_name_is_no_change_in_the_preview() {
    let (cluster, path) = start_day_shift();
    cluster.run_ctl_json(&["user", "add", "Karin Holm", "--number", "10010"]);
    fs::write(&path, "Number;Name;Channel\n10010;Ole Berg;\n").unwrap();
    let text = String::from_utf8(cluster.run_ctl(&["roster", "preview", &path]).stdout).unwrap();
    assert!(text.starts_with("0 of 1 users change\nrow 2 has the name \"Ole Berg\""), "{text}");
}
