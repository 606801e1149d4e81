//! Emergency alerts, with real headsets.

use std::io::Write;
use std::time::Duration;

use quayvox_api::jiff::Timestamp;

use crate::fixture::*;

fn send_command(headset: &mut ChildGuard, command: &str) {
    writeln!(headset.0.stdin.as_mut().unwrap(), "{command}").unwrap();
}

fn restart_all_nodes(cluster: &mut DevCluster) {
    let names: Vec<_> = cluster.file.nodes.iter().map(|node| node.name.clone()).collect();
    names.iter().for_each(|name| cluster.kill_node(name));
    names.iter().for_each(|name| cluster.restart_node(name));
    cluster.wait_until_healthy();
}

#[test]
fn an_emergency_outlives_its_sender_and_restarts_and_stays_on_record() {
    let mut cluster = DevCluster::start(&[]);
    cluster.run_lines(&["channel add Crane", "channel add Yard", "user add Anna", "user add Bo"]);
    cluster.run_lines(&["user add Dora --dispatcher", "join Anna Crane", "join Bo Crane"]);
    let [mut anna, _bo] = ["Anna", "Bo"].map(|user| cluster.start_headset(user));
    send_command(&mut anna, "emergency");
    cluster.wait_for_headset_event("Bo", "\"emergency\"");
    let raised = cluster.wait_for_result("alert list", |alerts| alerts[0]["logged"] == true);
    drop(anna);
    cluster.run_lines(&["leave Anna Crane", "join Anna Yard"]);

    restart_all_nodes(&mut cluster);
    let alerts =
        cluster.wait_for_result("alert list", |alerts| alerts[0]["channels"] == json!(["Crane"]));
    assert_eq!(alerts[0]["raised_at"], raised[0]["raised_at"]);
    let mut dora = cluster.start_headset("Dora");
    cluster.wait_for_headset_event("Dora", "\"emergency\"");
    send_command(&mut dora, "acknowledge-emergency Anna");
    cluster.wait_for_headset_event("Bo", "emergency_acknowledged");

    restart_all_nodes(&mut cluster);
    let id = get_text(&raised[0]["id"]);
    cluster.wait_for_result("audit --administration", |log| {
        ["raised", "acknowledge"]
            .iter()
            .all(|verb| log.to_string().contains(&format!("{verb} emergency {id}")))
    });
    cluster.wait_for_result("alert list --since 2020-01-01T00:00Z", |alerts| {
        alerts[0]["acknowledged_by"] == "Dora"
    });
}

#[test]
fn a_rebooted_control_node_with_no_majority_lists_and_acknowledges_an_emergency() {
    let mut cluster = DevCluster::start(&[]);
    cluster.run_line("user add Anna");
    let mut anna = cluster.start_headset("Anna");
    cluster.wait_until_healthy();
    let survivor = &cluster.kill_majority()[0];
    cluster.kill_node(survivor);
    std::fs::remove_dir_all(&cluster.get_node(survivor).runtime_dir).unwrap();
    cluster.restart_node(survivor);
    send_command(&mut anna, "emergency");
    let alerts = cluster.wait_for_result("alert list", |alerts| alerts[0]["user_name"] == "Anna");
    cluster.run_line(&format!("alert acknowledge {}", get_text(&alerts[0]["id"])));
    cluster.wait_for_headset_event("Anna", "emergency_acknowledged");
}

#[test]
fn explain_routes_the_voice_of_an_emergency_while_it_lasts() {
    let cluster = DevCluster::start(&[]);
    cluster.run_lines(&["channel add Crane", "user add Anna", "user add Bo", "user add Carl"]);
    cluster.run_lines(&["user add Dora --dispatcher", "join Anna Crane", "join Bo Crane"]);
    let earlier = Timestamp::now();
    let mut anna = cluster.start_headset("Anna");
    send_command(&mut anna, "emergency");
    let alerts = cluster.wait_for_result("alert list", |alerts| alerts[0]["logged"] == true);
    let get_channels = |line: &str| cluster.run_line(&format!("explain {line}"))["channels"].take();
    let emergency = json!(["emergency of Anna"]);
    assert_eq!(get_channels("Anna Dora"), emergency);
    assert_eq!(get_channels("Dora Bo"), emergency);
    for line in ["Bo Dora", "Anna Carl", &format!("Anna Dora --at {earlier}")] {
        assert_eq!(get_channels(line), json!([]), "{line}");
    }
    cluster.run_line("leave Bo Crane");
    cluster.run_line(&format!("alert acknowledge {}", get_text(&alerts[0]["id"])));
    assert_eq!(get_channels("Anna Bo"), emergency);
    // `--at` accepts a time up to a minute ahead.
    let expired = Timestamp::now() + Duration::from_secs(61);
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(get_channels(&format!("Anna Dora --at {expired}")), json!([]));
    cluster.run_line("mute Anna");
    assert_eq!(get_channels("Anna Dora"), json!([]));
}

#[test]
fn explain_routes_a_callee_to_a_call_only_after_the_answer() {
    let cluster = DevCluster::start(&[]);
    cluster.run_lines(&["channel add Crane", "user add Anna", "user add Bo", "user add Carl"]);
    cluster.run_lines(&["join Bo Crane", "join Carl Crane"]);
    let [mut anna, mut bo] = ["Anna", "Bo"].map(|user| cluster.start_headset(user));
    send_command(&mut anna, "call Bo");
    cluster.wait_for_headset_event("Bo", "ringing");
    assert_eq!(cluster.run_line("explain Anna Bo")["routed"], true);
    assert_eq!(cluster.run_line("explain Bo Anna")["routed"], false);
    let is_diverted = || cluster.run_line("explain Bo Carl").to_string().contains("is in a call");
    assert!(!is_diverted());
    send_command(&mut bo, "answer");
    cluster.wait_for_result("explain Bo Anna", |explanation| explanation["routed"] == true);
    assert!(is_diverted());
}

#[test]
fn an_emergency_is_unheard_only_once_its_former_crew_is_offline() {
    let cluster = DevCluster::start(&[]);
    cluster.run_lines(&[
        "channel add Gang",
        "user add Anna",
        "user add Bo",
        "join Anna Gang",
        "join Bo Gang",
    ]);
    let [mut anna, bo] = ["Anna", "Bo"].map(|user| cluster.start_headset(user));
    send_command(&mut anna, "emergency");
    cluster.wait_for_headset_event("Bo", "emergency");
    cluster.wait_for_result("alert list", |alerts| alerts[0]["logged"] == true);
    let is_unheard = |status: &Value| {
        collect_field(&status["problems"], "kind").contains(&json!("emergency_unheard"))
    };
    for line in ["leave Anna Gang --wait", "user remove Anna"] {
        cluster.run_line(line);
        cluster.wait_for_result("status", |status| !is_unheard(status));
    }
    drop(bo);
    cluster.wait_for_result("status", is_unheard);
}
