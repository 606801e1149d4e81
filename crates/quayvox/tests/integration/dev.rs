//! `quayvox dev` and `quayvox init`.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Output;

use crate::support::{
    ChildGuard, DevCluster, create_command, expect_success, is_process_running, wait_until,
};
use quayvox_cluster::ports::{DEFAULT_PORT_RANGE, PortAllocator};
use quayvox_routing::Role;
use serde_json::json;

fn count_running_nodes(cluster: &DevCluster) -> usize {
    cluster.file.nodes.iter().filter(|node| is_process_running(node.pid.unwrap())).count()
}

#[test]
fn stops_all_nodes_and_resumes_the_same_cluster() {
    let mut cluster = DevCluster::start(&[]);
    assert_eq!(cluster.list_node_names(Role::Control).len(), 3);
    assert_eq!(cluster.list_node_names(Role::Relay).len(), 2);
    assert_eq!(cluster.run_ctl_json(&["status"])["user_count"], 0);
    cluster.run_ctl_json(&["channel", "add", "crane"]);
    cluster.add_member("anna", "crane");

    for signal in [libc::SIGTERM, libc::SIGINT] {
        assert!(cluster.supervisor.stop_with_signal(signal).success());
        assert_eq!(count_running_nodes(&cluster), 0);
        cluster.resume_cluster(&[]);
        assert_eq!(cluster.run_ctl_json(&["user", "show", "anna"])["channels"], json!(["crane"]));
    }
}

#[test]
fn leaves_no_node_running_after_sigkill() {
    let mut cluster = DevCluster::start(&["--control-nodes", "1"]);
    cluster.signal_node("relay-0-0", libc::SIGSTOP);
    cluster.supervisor.stop_with_signal(libc::SIGKILL);
    wait_until("all nodes exit", || count_running_nodes(&cluster) == 0);
}

#[test]
fn keeps_a_killed_node_down_until_its_command_runs() {
    let mut cluster = DevCluster::start(&["--control-nodes", "1"]);
    cluster.kill_node("control-0");
    assert_eq!(cluster.run_ctl(&["user", "add", "anna"]).status.code(), Some(3));
    assert_eq!(count_running_nodes(&cluster), 2);

    cluster.restart_node("control-0");
    wait_until("a change succeeds", || cluster.run_ctl(&["user", "add", "anna"]).status.success());
}

#[test]
fn refuses_a_directory_that_is_in_use() {
    let cluster = DevCluster::start(&["--control-nodes", "1"]);
    let output = create_command(&["dev", "--data-dir"]).arg(cluster.get_path("")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("another `quayvox dev` uses"));
    assert_eq!(cluster.run_ctl_json(&["status"])["has_majority"], true);
}

#[test]
fn names_the_remedy_when_every_control_disk_is_empty() {
    let mut cluster = DevCluster::start(&[]);
    cluster.supervisor.stop_with_signal(libc::SIGTERM);
    for name in cluster.list_node_names(Role::Control) {
        std::fs::remove_dir_all(&cluster.get_node(&name).data_dir).unwrap();
    }
    let output = create_command(&["dev", "--data-dir"]).arg(cluster.get_path("")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("--restore-disk"));
}

#[test]
#[cfg(feature = "testing")]
fn demo_crews_come_online_again_after_a_resume() {
    let mut cluster = DevCluster::start(&["--demo", "--sites", "2"]);
    let is_online =
        |cluster: &DevCluster| cluster.run_ctl_json(&["status"])["online_user_count"] == 72;
    wait_until("the crews are online", || is_online(&cluster));
    wait_until("the drill's roll call has a named place for everyone at its site", || {
        let status = cluster.run_ctl_json(&["evacuation", "status", "site-0"]);
        let entries = ["confirmed", "unconfirmed"].map(|list| status[list].as_array().unwrap());
        let places = Vec::from_iter(entries.into_iter().flatten().map(|entry| &entry["place"]));
        status["evacuation"]["drill"] == true
            && places.len() == 36
            && places.iter().all(|place| place.as_str().is_some_and(|name| !name.contains(':')))
    });

    cluster.supervisor.stop_with_signal(libc::SIGTERM);
    cluster.resume_cluster(&["--demo"]);
    wait_until("the crews are online again", || is_online(&cluster));
    assert_eq!(cluster.run_ctl_json(&["status"])["user_count"], 85);
    let user = cluster.run_ctl_json(&["user", "show", "Anna Holm"]);
    assert_eq!(user["headsets"].as_array().unwrap().len(), 1);
}

fn describe_cluster() -> String {
    let mut ports = PortAllocator::new([127, 0, 0, 1].into(), DEFAULT_PORT_RANGE);
    let tables = ["control", "relay"].map(|role| {
        let address = ports.allocate_address().unwrap();
        format!(
            "[[nodes]]\nname = '{role}-1'\nrole = '{role}'\nsite = 'north'\n\
             address = '{address}'\nruntime_dir = 'run'\n"
        )
    });
    format!("sites = ['north']\n{}", tables.concat())
}

fn run_init(directory: &Path, description: &str) -> Output {
    std::fs::write(directory.join("port.toml"), description).unwrap();
    let mut command = create_command(&["init", "port.toml", "--output", "port"]);
    command.current_dir(directory).output().unwrap()
}

#[test]
fn init_creates_node_directories_that_run_at_another_path() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, description) = (directory.path(), describe_cluster());
    expect_success(run_init(directory, &description));
    let cluster_path = directory.join("port/cluster.json");
    assert_eq!(cluster_path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let second_init = run_init(directory, &description);
    assert!(String::from_utf8_lossy(&second_init.stderr).contains("is not empty"));

    let _nodes = ["control", "relay"].map(|role| {
        let destination = directory.join(role);
        std::fs::rename(directory.join(format!("port/{role}-1")), &destination).unwrap();
        ChildGuard::spawn(create_command(&[role, "--config"]).arg(destination.join("node.toml")))
    });
    let mut add_user = create_command(&["ctl", "user", "add", "anna"]);
    add_user.env("QUAYVOX_CLUSTER", cluster_path);
    wait_until("a change succeeds", || add_user.output().unwrap().status.success());
}

#[test]
fn init_names_the_invalid_value_and_creates_nothing() {
    let cases = [
        ("site = 'north'", "site = 'south'", "south"),
        ("name = 'relay-1'", "name = '../relay'", "../relay"),
        ("name = 'relay-1'", "name = 'CONTROL-1'", "control-1"),
        ("role = 'control'", "role = 'relay'", "control"),
        ("127.0.0.1", "0.0.0.0", "0.0.0.0"),
        ("runtime_dir", "run_directory", "run_directory"),
    ];
    for (valid_text, invalid_text, expected) in cases {
        let directory = tempfile::tempdir().unwrap();
        let output =
            run_init(directory.path(), &describe_cluster().replace(valid_text, invalid_text));
        let message = String::from_utf8_lossy(&output.stderr).to_lowercase();
        assert!(
            !output.status.success() && message.contains(expected),
            "{invalid_text}: {message}"
        );
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
