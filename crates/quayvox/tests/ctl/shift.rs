//! Employee numbers, badges, pooled devices and patches.

use crate::fixture::*;

#[test]
fn a_shared_name_is_an_error_everywhere_and_a_number_finds_its_person() {
    let cluster = DevCluster::start(&[]);
    cluster.run_lines(&["channel add Yard", "user add Jan --number 0071", "join Jan Yard"]);
    let addition = cluster.run_line("user add Jan --number 72 --badge first");
    for line in [
        "mute Jan",
        "user show Jan",
        "user enrol Jan",
        "user revoke Jan",
        "user credentials Jan --output jan.json",
        "user update Jan --badge second",
        "explain Jan 72",
    ] {
        cluster.expect_failure(line, 1, r#"use one of "Jan (0071)", "Jan (72)""#);
    }
    cluster.expect_failure("user add Bo --number 71", 1, "belongs to user");
    cluster.expect_failure("user add Bo --badge first", 1, r#"already belongs to "Jan (72)""#);
    cluster.expect_failure("user show Bo", 1, "does not exist");
    let explanation = cluster.run_line("explain 71 71");
    assert_eq!(explanation["changes"].as_array().unwrap().len(), 2, "{explanation}");

    cluster.run_line(&format!("undo {}", addition["version"]));
    cluster.run_line("user update Jan --name Ib --number 73 --badge first");
    let user = cluster.run_line("user show 73");
    assert_eq!([&user["name"], &user["has_badge"]], [&json!("Ib"), &json!(true)]);
    let batch = json!({"badges": [{"user": "73", "badge": ""}]});
    expect_success(cluster.run_with_input("apply -", &batch.to_string()));
    assert_eq!(cluster.run_line("user list --search 73")[0]["has_badge"], false);
}

#[test]
fn patches_merge_and_can_be_undone_and_only_an_admin_sets_recording() {
    let cluster = DevCluster::start(&[]);
    cluster.run_lines(&["channel add A --recorded", "channel add B", "channel add C --evacuation"]);
    let first = cluster.run_line("patch add A B");
    let second = cluster.run_line("patch add C B");
    assert_eq!(cluster.run_line("patch list"), json!([{"channels": ["A", "B", "C"]}]));
    cluster.run_lines(&["user add Anna", "user add Bo", "join Anna A", "join Bo C"]);
    assert_eq!(cluster.run_line("explain Anna Bo")["routed"], true);
    cluster.expect_failure(&format!("undo {}", first["version"]), 1, "was changed after");
    cluster.run_line(&format!("undo {}", second["version"]));
    assert_eq!(cluster.run_line("explain Anna Bo")["routed"], false);
    assert_eq!(cluster.run_line("channel show A")["patched_with"], json!(["B"]));

    let token = get_text(&cluster.run_line("token add desk --role dispatcher")["token"]);
    cluster.expect_failure(
        &format!("--token {token} channel update A --recorded false"),
        1,
        "admin",
    );
    cluster.run_line(&format!("--token {token} patch remove A"));
    cluster.expect_failure("patch remove B", 1, "is in no patch");
}

#[cfg(feature = "sound")]
#[test]
fn a_lost_device_can_be_traced_after_a_restart_and_no_disk_holds_a_badge() {
    use std::io::Write;
    const BADGE: &str = "badge-7f3a9c";
    let mut cluster = DevCluster::start(&[]);
    cluster.run_line(&format!("user add Anna --badge {BADGE}"));
    cluster.run_lines(&["channel add Lift --safety-critical", "user add Bo", "device add A17"]);
    cluster.run_lines(&["join Anna Lift", "join Bo Lift"]);
    cluster.expect_failure("device revoke Bo", 1, r#"device "Bo" does not exist"#);
    let [mut device, _bo] = ["A17", "Bo"].map(|name| cluster.start_headset(name));
    let mut sign_in = || {
        writeln!(device.0.stdin.as_mut().unwrap(), "sign-in {BADGE}").unwrap();
        cluster.wait_for_result("user show Anna", |user| user["online"] == true);
    };
    sign_in();
    assert_eq!(
        collect_field(&cluster.run_line("user list"), "device"),
        [json!("A17"), Value::Null]
    );
    cluster.expect_failure("device sign-out A17", 1, "--confirm");
    cluster.run_line("device sign-out A17 --confirm --wait");
    assert_eq!(cluster.run_line("user show Anna")["online"], false);
    sign_in();
    drop(device);

    let names = cluster.list_node_names(quayvox_routing::Role::Control);
    let directory = cluster.get_path("");
    let count_files = |pattern: &str, text: &str| {
        let mut command = std::process::Command::new("grep");
        command.args(["-rilF", "--include", pattern, text]).arg(&directory);
        String::from_utf8(command.output().unwrap().stdout).unwrap().lines().count()
    };
    wait_until("each control node has saved the device's report", || {
        count_files("devices.v1.json", env!("CARGO_PKG_VERSION")) == names.len()
    });
    names.iter().for_each(|name| cluster.kill_node(name));
    names.iter().for_each(|name| cluster.restart_node(name));
    let listed = &cluster.wait_for_result("device list", |list| list[0]["online"] == false)[0];
    assert_eq!(listed["holder"], "Anna");
    assert_eq!(listed["software_version"], env!("CARGO_PKG_VERSION"));
    assert!(listed["last_seen"].is_string());
    assert_eq!(count_files("*", BADGE), 0);

    cluster.run_line("device revoke A17 --confirm");
    let listed = &cluster.run_line("device list")[0];
    assert_eq!([&listed["holder"], &listed["enrolled"]], [&Value::Null, &json!(false)]);
}
