//! `quayvox loadtest`. A loaded machine may make a run invalid, so these tests assert what the
//! injection does, and no on-time share.

use std::path::Path;
use std::process::{Command, Stdio};

use crate::support::{
    ChildGuard, DevCluster, create_command, is_process_running, wait_for_value, wait_until,
};
use quayvox_cluster::ports::{DEFAULT_PORT_RANGE, PortAllocator};
use serde_json::Value;

const SECRET_VARIABLE: &str = "QUAYVOX_LOADTEST_SECRET";
const SCENARIO: &str = r#"
name = "small"
duration_s = 5
cluster = { sites = 2, relays_per_site = 2, control_nodes = 3 }
population = { enrolled_users = 20, online_users = 16 }
network.wifi = { loss_percent = 5, delay_median_ms = 2, delay_p99_ms = 8 }
network.wan = { delay_median_ms = 60, delay_p99_ms = 60 }

[[channel_groups]]
name = "team"
channel_count = 3
member_count = 16
active_talkers = 3
cross_site_percent = 100
spurt_median_s = 1
spurt_p99_s = 2
"#;
const MOVES: &str =
    r#"{ at_s = 0, action = "move_users", group = "team", count = 8, over_s = 1 },"#;
const SERVER_FAULTS: &str = r#"
{ at_s = 1.5, action = "kill_relay", site = 0, for_s = 1, disk = "stale" },
{ at_s = 2, action = "kill_control", count = 1, for_s = 1, disk = "empty" },
{ at_s = 3, action = "partition_site", site = 1, for_s = 1 },
"#;

fn create_loadtest(directory: &Path, events: &[&str]) -> Command {
    let scenario = format!("events = [{}]{SCENARIO}", events.concat());
    std::fs::write(directory.join("scenario.toml"), scenario).unwrap();
    let mut command = create_command(&["loadtest", "scenario.toml", "--report", "report.json"]);
    command.current_dir(directory);
    command
}

/// Returns the report of a run in which speech and changes flowed, with no violation.
fn run_loadtest(command: &mut Command) -> Value {
    let output = command.output().unwrap();
    let text = std::fs::read(command.get_current_dir().unwrap().join("report.json"));
    let text = text.unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    println!("{}", String::from_utf8_lossy(&output.stdout));
    let report: Value = serde_json::from_slice(&text).unwrap();
    assert!(report["violations"].as_object().unwrap().values().all(|count| count == 0));
    assert_eq!(report["valid"], output.status.success());
    assert!(!report["invalid_reasons"].to_string().contains("ended with"));
    assert!(report["changes"]["acknowledged"].as_u64() > Some(0));
    assert!(report["delay_ms"]["cross_site"].is_object());
    report
}

fn assert_faults_were_injected(report: &Value) {
    // A frame and the codec's lookahead take 26.5 ms, and the WAN adds 60 ms in each direction.
    assert!(report["delay_ms"]["cross_site"]["p50"].as_f64() > Some(86.5));
    assert!(report["changes"]["ack_ms"]["max"].as_f64() > Some(120.0));
    assert!(report["unreachable_pair_count"].as_u64() > Some(0));
    assert!(report["failover_count"].as_u64() > Some(0));
    assert_eq!(report["servers"].as_array().unwrap().len(), 7);
    assert!(report["server_timeline"][0]["relay"]["descriptor_count"].as_u64() > Some(3));
}

#[test]
fn injects_delay_and_faults_on_one_machine() {
    let directory = tempfile::tempdir().unwrap();
    let report = run_loadtest(&mut create_loadtest(directory.path(), &[MOVES, SERVER_FAULTS]));
    assert_faults_were_injected(&report);
}

#[test]
fn injects_a_flood_a_full_line_and_device_failures() {
    let directory = tempfile::tempdir().unwrap();
    let events = r#"
    { at_s = 0, action = "apply_batch", count = 4 },
    { at_s = 0, action = "fail_devices", count = 12, for_s = 1 },
    { at_s = 3, action = "flood_access_points", site = 0, for_s = 2 },
    { at_s = 2, action = "set_network", link = "wan", capacity_mbit_s = 0.001, for_s = 1 },
    "#;
    let mut command = create_loadtest(directory.path(), &[events]);
    command.args(["--set", "network.access_points.headsets_per_access_point=4"]);
    let report = run_loadtest(command.args(["--set", "population.second_headset_percent=25"]));
    assert_eq!(report["machines"][0]["headset_count"], 20);
    assert_eq!(
        report["sites"][0]["late_timer_percent"],
        report["machines"][0]["late_timer_percent"]
    );
    assert!(report["sites"][0]["steal_percent"].is_f64());
    assert!(report["unreachable_pair_count"].as_u64() > Some(0));
    assert!(report["timeline"][2]["played_percent"].as_f64().unwrap() < 80.0);
    assert!(report["airtime_percent"]["max"].as_f64() > Some(35.0));
}

#[test]
fn merges_the_records_of_workers_and_refuses_a_wrong_secret() {
    let directory = tempfile::tempdir().unwrap();
    let mut ports = PortAllocator::new([127, 0, 0, 1].into(), DEFAULT_PORT_RANGE);
    let address = ports.allocate_address().unwrap().to_string();
    let secret = quayvox_api::generate_key();
    let mut coordinator = create_loadtest(directory.path(), &[MOVES, SERVER_FAULTS]);
    coordinator.args(["--workers", "2", "--listen", &address]).env(SECRET_VARIABLE, &secret);
    let run = std::thread::spawn(move || run_loadtest(&mut coordinator));

    let mut worker = create_command(&["loadtest", "--join", &address]);
    let refused = worker.env(SECRET_VARIABLE, quayvox_api::generate_key()).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains(SECRET_VARIABLE));
    let workers = [(); 2].map(|()| ChildGuard::spawn(worker.env(SECRET_VARIABLE, &secret)));

    let report = run.join().unwrap();
    assert_faults_were_injected(&report);
    assert!(report["harness"]["clock_error_ms"].as_f64() > Some(0.0));
    assert!(workers.into_iter().all(|mut worker| worker.0.wait().unwrap().success()));
}

#[test]
fn loads_an_existing_cluster_but_refuses_faults_on_its_servers() {
    let cluster = DevCluster::start(&["--sites", "2"]);
    let options = [
        "--cluster=cluster.json",
        "--set=network.wan.delay_median_ms=0",
        "--set=network.wan.delay_p99_ms=0",
    ];
    let refused = create_loadtest(&cluster.get_path(""), &[SERVER_FAULTS]).args(options).output();
    assert!(String::from_utf8_lossy(&refused.unwrap().stderr).contains("kill_relay"));
    assert_eq!(cluster.run_ctl_json(&["status"])["user_count"], 0);

    run_loadtest(create_loadtest(&cluster.get_path(""), &[MOVES]).args(options));
    assert_eq!(cluster.run_ctl_json(&["status"])["user_count"], 20);
}

/// Returns the ids of the seven servers, once all of them run.
fn wait_for_servers(loadtest: &ChildGuard) -> Vec<u32> {
    wait_for_value("the servers start", || {
        let threads = std::fs::read_dir(format!("/proc/{}/task", loadtest.0.id())).unwrap();
        let lists =
            threads.flat_map(|thread| std::fs::read_to_string(thread?.path().join("children")));
        let pids: Vec<u32> =
            lists.collect::<String>().split_whitespace().flat_map(str::parse).collect();
        (pids.len() == 7).then_some(pids)
    })
}

#[test]
fn leaves_no_server_running_after_a_signal() {
    for signal in [libc::SIGINT, libc::SIGKILL] {
        let directory = tempfile::tempdir().unwrap();
        let mut command = create_loadtest(directory.path(), &[]);
        let mut loadtest =
            ChildGuard::spawn(command.args(["--data-dir=.", "--set=duration_s=600"]));
        let pids = wait_for_servers(&loadtest);
        assert!(!loadtest.stop_with_signal(signal).success());
        wait_until("the servers exit", || !pids.iter().copied().any(is_process_running));
    }
}

#[test]
fn reports_an_invalid_run_when_its_own_timers_are_late() {
    let directory = tempfile::tempdir().unwrap();
    let mut loadtest =
        ChildGuard::spawn(create_loadtest(directory.path(), &[]).stdout(Stdio::null()));
    let status = wait_for_value("the run ends", || {
        crate::support::send_signal(loadtest.0.id(), libc::SIGSTOP);
        std::thread::sleep(std::time::Duration::from_millis(20));
        crate::support::send_signal(loadtest.0.id(), libc::SIGCONT);
        loadtest.0.try_wait().unwrap()
    });
    let report = std::fs::read(directory.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(status.code(), Some(1));
    assert!(report["invalid_reasons"].to_string().contains("timers"), "{report}");
}
