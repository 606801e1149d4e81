//! Changes to the control group, restarts and recovery.

use std::net::Ipv4Addr;

use quayvox_api::Request;
use quayvox_cluster::ports::{DEFAULT_PORT_RANGE, PortAllocator};
use quayvox_control::{AlertLog, AlertRecord, State};
use quayvox_protocol::access::{Alert, AlertId};
use quayvox_routing::Role;

use crate::fixture::*;

/// Runs `ctl node LINE` with a free address, then enrols and starts that node.
pub fn start_new_node(cluster: &DevCluster, line: &str, role: &str) -> ChildGuard {
    let mut ports = PortAllocator::new(Ipv4Addr::LOCALHOST.into(), DEFAULT_PORT_RANGE);
    let address = ports.allocate_address().unwrap();
    let token = get_text(&cluster.run_line(&format!("node {line} --address {address}"))["token"]);
    let directory = address.port().to_string();
    let enrol_node = |directory: &str| {
        cluster.run_with_input(
            &format!("node enrol {token} --directory {directory} --runtime-dir {directory}-run"),
            "",
        )
    };
    expect_success(enrol_node(&directory));
    assert_failure(enrol_node("second"), 1, "already been used");
    ChildGuard::spawn(
        create_command(&[role, "--config"]).arg(cluster.get_path(&directory).join("node.toml")),
    )
}

fn wait_for_voter_count(cluster: &DevCluster, count: usize) {
    wait_until("the voters have changed", || {
        let metrics =
            block_on(cluster.create_client().send_request(Request::get("/metrics"))).unwrap();
        let metrics = String::from_utf8_lossy(&metrics);
        let line = metrics.lines().find(|line| line.starts_with("quayvox_control_voters")).unwrap();
        line.ends_with(&format!(" {count}.0"))
    });
}

fn wait_until_applied(cluster: &DevCluster, version: &Value) {
    cluster.wait_for_result("status", |status| {
        collect_field(&status["nodes"], "applied_version").iter().all(|applied| applied == version)
    });
}

pub fn erase_disk(cluster: &DevCluster, name: &str) {
    let node = cluster.get_node(name);
    for directory in [&node.data_dir, &node.runtime_dir] {
        std::fs::remove_dir_all(directory).unwrap();
    }
}

#[test]
fn audit_log_survives_the_replacement_of_every_control_node() {
    let cluster = DevCluster::start(&[]);
    cluster.run_line("user add Anna");
    cluster.kill_node("control-2");
    let _replacement = start_new_node(&cluster, "replace control-2", "control");
    cluster.wait_until_healthy();
    let _added = ["control-3", "control-4"].map(|name| {
        start_new_node(&cluster, &format!("add {name} --role control --site site-0"), "control")
    });
    wait_for_voter_count(&cluster, 5);
    cluster.run_lines(&["node refresh", "node remove control-1"]);
    cluster.kill_node("control-1");
    wait_for_voter_count(&cluster, 4);
    cluster.run_line("node remove control-0");
    cluster.kill_node("control-0");
    cluster.run_line("mute Anna");
    assert_eq!(
        collect_field(&cluster.run_line("audit --search Anna")["records"], "summary"),
        ["mute Anna", "add user Anna"]
    );
    assert_eq!(collect_field(&cluster.wait_until_healthy()["nodes"], "name").len(), 5);
}

#[test]
fn a_control_node_with_a_new_disk_fetches_the_intact_files_of_the_route_archive() {
    // An empty file, compressed with gzip.
    const INTACT: [u8; 20] = [31, 139, 8, 0, 0, 0, 0, 0, 0, 3, 3, 0, 0, 0, 0, 0, 0, 0, 0, 0];
    let mut cluster = DevCluster::start(&[]);
    let file_names = ["1_20_100_200.gz", "1_40_200_300.gz"];
    for (name, contents) in
        [("control-0", [&INTACT[..], b"damaged"]), ("control-1", [b"damaged", &INTACT])]
    {
        let directory = cluster.get_node(name).data_dir.join("route-archive");
        std::fs::create_dir(&directory).unwrap();
        for (file_name, content) in file_names.iter().zip(contents) {
            std::fs::write(directory.join(file_name), content).unwrap();
        }
    }
    cluster.kill_node("control-2");
    erase_disk(&cluster, "control-2");
    cluster.restart_node("control-2");
    let directory = &cluster.get_node("control-2").data_dir;
    wait_until("the archive is complete", || directory.join("route-archive.complete").exists());
    for file_name in file_names {
        assert_eq!(std::fs::read(directory.join("route-archive").join(file_name)).unwrap(), INTACT);
    }
}

#[test]
fn every_change_is_acknowledged_during_a_rolling_restart() {
    let mut cluster = DevCluster::start(&[]);
    let names = [Role::Control, Role::Relay].map(|role| cluster.list_node_names(role)).concat();
    let mut user_count = 0;
    for name in &names {
        let pid = cluster.get_node(name).pid.unwrap();
        send_signal(pid, libc::SIGTERM);
        wait_until("the node exits", || {
            user_count += 1;
            cluster.run_line(&format!("user add user-{user_count}"));
            !is_process_running(pid)
        });
        cluster.restart_node(name);
        cluster.wait_until_healthy();
    }
    assert_eq!(collect_field(&cluster.run_line("user list"), "name").len(), user_count);

    let leader = cluster.get_leader_name();
    cluster.run_line(&format!("node drain {leader} --wait"));
    cluster.wait_for_result("status", |status| {
        status["leader"].as_str().is_some_and(|name| name != leader)
    });
}

#[test]
fn operator_forces_recovery_when_a_control_node_never_returns() {
    let mut cluster = DevCluster::start(&[]);
    let version = cluster.run_line("user add Anna")["version"].clone();
    wait_until_applied(&cluster, &version);
    cluster.run_line("recover");
    cluster.list_node_names(Role::Control).iter().for_each(|name| cluster.kill_node(name));
    std::fs::remove_dir_all(&cluster.get_node("control-0").runtime_dir).unwrap();
    erase_disk(&cluster, "control-1");
    ["control-0", "control-1"].iter().for_each(|name| cluster.restart_node(name));

    let recover = "recover --node-credentials nodes/control-0/credentials.json";
    cluster.wait_for_result(recover, |statuses| {
        let status = &statuses[1]["status"];
        status["message"].as_str().is_some_and(|message| message.ends_with("waiting for control-2"))
            && status["nodes"][3]["applied_version"] == version
    });
    cluster.expect_failure("mute Anna --timeout-ms 4500", 3, "refused");
    cluster.expect_failure("recover --confirm", 1, "--node-credentials");
    cluster.expect_failure(recover, 1, "--confirm");
    cluster.run_line(&format!("{recover} --confirm"));
    cluster.run_line("mute Anna");
}

/// Restarts every control node on a disk that holds only `port.backup`.
fn restore_control_disks(cluster: &mut DevCluster) {
    let names = cluster.list_node_names(Role::Control);
    names.iter().for_each(|name| cluster.kill_node(name));
    for name in &names {
        let arguments = &cluster.get_node(name).command[1..];
        let mut command = create_command(&[]);
        command.args(arguments).arg("--restore-disk").arg(cluster.get_path("port.backup"));
        assert_failure(command.output().unwrap(), 1, "not empty");
        erase_disk(cluster, name);
        expect_success(command.output().unwrap());
    }
    names.iter().for_each(|name| cluster.restart_node(name));
}

#[test]
fn backup_restarts_a_cluster_that_lost_every_control_disk() {
    let mut cluster = DevCluster::start(&[]);
    let old_token = get_text(&cluster.run_line("token add old --role dispatcher")["token"]);
    let late_change = format!("user add Later --key later --token {old_token}");
    cluster.run_lines(&["user add Anna", "backup --output port.backup"]);
    let version = cluster.run_line(&late_change)["version"].clone();
    let new_token = get_text(&cluster.run_line("token add new --role admin")["token"]);
    cluster.run_line(&format!("token revoke admin --token {new_token}"));
    cluster.wait_for_result(&format!("status --token {new_token}"), |status| {
        status["nodes"][3]["applied_version"].as_u64() > version.as_u64()
    });
    restore_control_disks(&mut cluster);

    let issue_token = "recover --issue-token --node-credentials nodes/control-0/credentials.json";
    let token = get_text(&cluster.wait_for_result(issue_token, |_| true));
    cluster.expect_failure("user list", 1, "revoked");
    let users = cluster.run_line(&format!("user list --token {token}"));
    assert_eq!(cluster.run_line(&late_change)["version"], version);
    assert_eq!(collect_field(&users, "name"), ["Anna", "Later"]);
}

#[test]
fn retries_get_their_first_results_after_every_control_disk_rolls_back() {
    let mut cluster = DevCluster::start(&[]);
    let enrol = "user credentials Anna --output anna.json";
    cluster.run_lines(&["user add Anna", enrol, "backup --output port.backup"]);
    cluster.expect_failure("mute Bo --key mute", 1, "does not exist");
    let undo = format!("undo {} --key undo", cluster.run_line("mute Anna")["version"]);
    let lines = [&undo, "user revoke Anna --key revoke"];
    let first_results = lines.map(|line| cluster.run_line(line));
    cluster.run_line("user add Bo");
    let version = cluster.run_line(enrol)["version"].clone();
    wait_until_applied(&cluster, &version);
    // A restarted relay returns a snapshot, from which no audit record can be recovered.
    for name in cluster.list_node_names(Role::Relay) {
        cluster.signal_node(&name, libc::SIGTERM);
        cluster.wait_for_node_exit(&name);
        cluster.restart_node(&name);
    }
    restore_control_disks(&mut cluster);
    cluster.wait_until_healthy();

    assert_eq!(lines.map(|line| cluster.run_line(line)), first_results);
    cluster.expect_failure("user revoke Bo --key revoke", 1, "different request");
    cluster.expect_failure("mute Bo --key mute", 1, "was rejected");
    assert_eq!(cluster.run_line("user show Bo")["version"], version);
}

#[test]
fn changes_that_relays_return_after_a_rollback_have_unknown_times() {
    let mut cluster = DevCluster::start(&[]);
    wait_until_applied(&cluster, &cluster.run_line("user add Anna")["version"]);
    cluster.run_line("backup --output port.backup");
    let since = quayvox_api::jiff::Timestamp::now();
    wait_until_applied(&cluster, &cluster.run_line("mute Anna")["version"]);
    restore_control_disks(&mut cluster);
    cluster.wait_until_healthy();

    assert_eq!(collect_field(&cluster.run_line("audit")["records"], "time_unknown"), [true, false]);
    cluster.run_line(&format!("audit --since {since} --output audit.csv"));
    let csv = std::fs::read_to_string(cluster.get_path("audit.csv")).unwrap();
    assert!(csv.contains("\nunknown,1,3,recovery,mute Anna\n"), "{csv}");
    let records = cluster.run_line(&format!("audit --administration --since {since}"));
    assert!(records.to_string().contains("adopt version 3"), "{records}");
    let explanation = cluster.run_line(&format!("explain Anna Anna --at {since}"));
    assert!(explanation["reasons"].to_string().contains("another version may have held"));
}

#[test]
fn restore_waits_for_the_headsets_that_it_alters_and_ignores_no_precondition() {
    let cluster = DevCluster::start(&[]);
    cluster.run_lines(&["user add Anna", "channel add Crane", "backup --output backup"]);
    for line in ["restore backup --confirm", "undo 2"] {
        cluster.expect_failure(&format!("{line} --expected-version 1"), 2, "--expected-version");
    }
    let _headset = cluster.start_headset("Anna");
    cluster.run_line("join Anna Crane --wait");
    assert_eq!(cluster.run_line("restore backup --confirm --wait")["in_effect"], true);
    cluster.run_line("join Anna Crane --wait");
    cluster.list_node_names(Role::Relay).iter().for_each(|relay| cluster.kill_node(relay));
    cluster.expect_failure("restore backup --confirm --wait --timeout-ms 8000", 5, "version");
}

#[test]
fn a_removed_control_nodes_credentials_force_no_recovery() {
    let cluster = DevCluster::start(&[]);
    cluster.run_line("node remove control-2");
    wait_for_voter_count(&cluster, 2);
    wait_until_applied(&cluster, &cluster.run_line("user add Anna")["version"]);
    cluster.kill_node("control-2");
    let line = "--token invalid recover --node-credentials nodes/control-2/credentials.json";
    cluster.expect_failure(line, 1, "recovery needs an admin token");
}

#[test]
fn root_enrols_a_node_for_the_owner_of_its_directory() {
    use std::os::unix::fs::{MetadataExt, chown};
    let cluster = DevCluster::start(&["--control-nodes", "1"]);
    let directory = cluster.get_path("new");
    std::fs::create_dir(&directory).unwrap();
    let get_owner = |name: &str| std::fs::metadata(directory.join(name)).unwrap().uid();
    if get_owner("") == 0 {
        chown(&directory, Some(65534), Some(65534)).unwrap();
    }
    let added =
        cluster.run_line("node add new --role control --site site-0 --address 127.0.0.9:7400");
    cluster.run_line(&format!("node enrol {} --directory new", get_text(&added["token"])));
    assert_eq!(["node.toml", "credentials.json", "ca-key.pem"].map(get_owner), [get_owner(""); 3]);
}

#[test]
fn the_audit_export_has_the_settings_of_what_is_added() {
    let cluster = DevCluster::start(&["--control-nodes", "1"]);
    cluster.run_lines(&[
        "channel add Crane --priority --safety-critical",
        "user add Dana --dispatcher",
        "node add new --role relay --site site-0 --address 127.0.0.9:7400",
        "audit --output audit.csv",
    ]);
    let text = std::fs::read_to_string(cluster.get_path("audit.csv")).unwrap();
    for field in
        ["priority = true", "safety_critical = true", "dispatcher = true", "127.0.0.9:7400"]
    {
        assert!(text.contains(field), "{field} is not in {text}");
    }
}

#[test]
fn retried_enrolment_says_that_it_applied_before_a_rename_or_removal() {
    let cluster = DevCluster::start(&[]);
    let lines = [
        "user enrol Anna --key token",
        "user credentials Anna --output anna.json --key credentials",
        "node add new --role relay --site site-0 --address 127.0.0.9:7400 --key node",
    ];
    cluster.run_line("user add Anna");
    cluster.run_lines(&lines);
    cluster.run_lines(&["user update Anna --name Ann", "node remove new"]);
    std::fs::remove_file(cluster.get_path("anna.json")).unwrap();
    for line in lines {
        cluster.expect_failure(line, 1, "was used before, and");
    }
    cluster.run_line("channel add Yard --key channel");
    cluster.expect_failure("user enrol Nobody --key channel", 1, "if that request was for it");
}

#[test]
fn alert_list_refuses_a_period_that_starts_before_the_retained_emergencies() {
    let mut cluster = DevCluster::start(&["--control-nodes", "1"]);
    cluster.run_lines(&["alert list --since 1970-01-01T00:00Z", "backup --output port.backup"]);
    let path = cluster.get_path("port.backup");
    let mut state = State::decode(&std::fs::read(&path).unwrap()).unwrap();
    // One a second, so the limit of 100,000 drops only the emergency at the Unix epoch.
    let records = Vec::from_iter((0..=100_000).map(|nonce| {
        let alert = Alert { id: AlertId { user: 1, nonce }, ..Alert::default() };
        AlertRecord::new(nonce as i64 * 1000, alert.into_acknowledged("Dora"))
    }));
    state.alerts = AlertLog::from_iter(&records);
    std::fs::write(&path, state.encode()).unwrap();
    cluster.kill_node("control-0");
    erase_disk(&cluster, "control-0");
    let mut command = create_command(&[]);
    command.args(&cluster.get_node("control-0").command[1..]).arg("--restore-disk").arg(path);
    expect_success(command.output().unwrap());
    cluster.restart_node("control-0");
    cluster.wait_until_healthy();

    let expected_text = "since must be at least 1970-01-01T00:00:01Z";
    cluster.expect_failure("alert list --since 1970-01-01T00:00:00Z", 1, expected_text);
    let alerts = cluster.run_line("alert list --since 1970-01-01T00:00:01Z");
    assert_eq!(alerts.as_array().unwrap().len(), 99_999, "`since` is exclusive");
    assert_eq!(cluster.run_line("alert list"), json!([]));
}
