//! Rebuilding the control group after its hosts are lost.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::SystemTime;

use quayvox_cluster::NodeDirectory;
use quayvox_cluster::ports::{DEFAULT_PORT_RANGE, PortAllocator};
use quayvox_node::Credentials;
use quayvox_node::pki::{CertificateAuthority, Subject};
use quayvox_routing::Role;

use crate::fixture::*;
use crate::operations::start_new_node;

/// Returns once every node has applied the change.
fn add_user(cluster: &DevCluster, name: &str) {
    let version = &cluster.run_line(&format!("user add {name}"))["version"];
    cluster.wait_for_result("status", |status| {
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        nodes.all(|node| node["applied_version"] == *version && node["version_lag"] == 0)
    });
}

fn expire_certificate(node_directory: &Path) {
    let path = node_directory.join(NodeDirectory::CREDENTIALS);
    let mut credentials = Credentials::load(&path).unwrap();
    let key_path = node_directory.join(NodeDirectory::CA_KEY);
    let authority = CertificateAuthority::load(&credentials.tls.ca_certificate, &key_path).unwrap();
    let subject =
        Subject { expires_at: SystemTime::UNIX_EPOCH, ..credentials.tls.parse_subject().unwrap() };
    credentials.tls = authority.issue_credentials(&subject).unwrap();
    credentials.save(&path).unwrap();
}

/// Restores `port.backup` on the stopped nodes `names`, and starts them at new addresses. The first
/// has only the CA's key; the others also have expired credentials.
fn restore_at_new_addresses(cluster: &mut DevCluster, names: &[String]) -> Vec<SocketAddr> {
    let mut ports = PortAllocator::new(Ipv4Addr::LOCALHOST.into(), DEFAULT_PORT_RANGE);
    let addresses = Vec::from_iter(names.iter().map(|_| ports.allocate_address().unwrap()));
    for (name, address) in names.iter().zip(&addresses) {
        let node = cluster.file.nodes.iter_mut().find(|node| node.name == *name).unwrap();
        node.api_address = Some(*address);
        fs::remove_dir_all(&node.data_dir).unwrap();
        let directory = &node.data_dir.parent().unwrap().to_owned();
        let mut command = create_command(&[]);
        command.args(&node.command[1..]).arg("--restore-disk").arg(cluster.get_path("port.backup"));
        if *name == names[0] {
            fs::remove_file(directory.join(NodeDirectory::CREDENTIALS)).unwrap();
            command.args(["--node", name]);
        } else {
            expire_certificate(directory);
        }
        for (name, address) in names.iter().zip(&addresses) {
            command.arg(format!("--new-address={name}={address}"));
        }
        expect_success(command.output().unwrap());
        cluster.restart_node(name);
    }
    fs::write(cluster.get_cluster_path(), serde_json::to_vec(&cluster.file).unwrap()).unwrap();
    addresses
}

#[test]
fn one_survivor_rebuilds_the_group_and_the_lost_nodes_return_to_no_effect() {
    let mut cluster = DevCluster::start(&[]);
    add_user(&cluster, "Anna");
    let names = cluster.kill_majority();
    cluster.expect_failure("recover", 1, "--confirm");
    cluster.run_line("recover --confirm");
    let _added = start_new_node(&cluster, "add control-3 --role control --site site-0", "control");
    add_user(&cluster, "Bo");

    for name in &names[1..] {
        cluster.restart_node(name);
    }
    cluster.wait_for_result("recover", |statuses| {
        let messages = (0..3).filter_map(|index| statuses[index]["status"]["message"].as_str());
        messages.filter(|message| message.contains("rebuilt without")).count() == 2
    });
    add_user(&cluster, "Carl");
    assert_eq!(collect_field(&cluster.run_line("user list"), "name"), ["Anna", "Bo", "Carl"]);
}

#[test]
fn relays_stop_expelled_voters_that_cannot_reach_the_new_group() {
    let mut cluster = DevCluster::start(&[]);
    add_user(&cluster, "Anna");
    let names = cluster.kill_majority();
    cluster.run_line("recover --confirm");
    add_user(&cluster, "Bo");
    cluster.kill_node(&names[0]);
    names[1..].iter().for_each(|name| cluster.restart_node(name));
    cluster.expect_failure("user add Carl", 3, "rebuilt without");
}

#[test]
fn backup_rebuilds_the_group_at_new_addresses() {
    for restored_count in [3, 1] {
        let mut cluster = DevCluster::start(&[]);
        cluster.run_lines(&["user add Anna", "backup --output port.backup"]);
        add_user(&cluster, "Bo");
        let names = cluster.list_node_names(Role::Control);
        names.iter().for_each(|name| cluster.kill_node(name));
        let addresses = restore_at_new_addresses(&mut cluster, &names[..restored_count]);
        if restored_count == 1 {
            cluster.wait_for_result("recover", |_| true);
            cluster.run_line("recover --confirm");
        }
        add_user(&cluster, "Carl");
        let listed = collect_field(&cluster.run_line("status")["nodes"], "address");
        assert_eq!(
            listed[..restored_count],
            Vec::from_iter(addresses.iter().map(SocketAddr::to_string))
        );

        for name in [&names[..restored_count], &cluster.list_node_names(Role::Relay)].concat() {
            cluster.kill_node(&name);
            cluster.restart_node(&name);
        }
        add_user(&cluster, "Dora");
        let users = collect_field(&cluster.run_line("user list"), "name");
        assert_eq!(users, ["Anna", "Bo", "Carl", "Dora"]);
    }
}

#[test]
fn a_rotation_finishes_after_a_rebuild_from_a_backup_of_its_overlap() {
    let mut cluster = DevCluster::start(&[]);
    for phase in ["adding_trust", "renewing_headsets"] {
        cluster.wait_for_result("ca status", |status| status["pending_devices"] == json!([]));
        let body = json!({ "key": phase, "phase": phase, "confirmed": false });
        cluster.post_json("/v1/ca/rotation", body).unwrap();
    }
    cluster.run_line("backup --output port.backup");
    let names = cluster.list_node_names(Role::Control);
    names.iter().for_each(|name| cluster.kill_node(name));
    restore_at_new_addresses(&mut cluster, &names);
    add_user(&cluster, "Anna");
    assert_eq!(cluster.run_line("ca rotate")["phase"], "finished");
    add_user(&cluster, "Bo");
}

#[test]
fn rebuild_is_refused_while_a_relay_hears_an_excluded_node() {
    let mut cluster = DevCluster::start(&[]);
    cluster.run_line("backup --output port.backup");
    let names = cluster.list_node_names(Role::Control);
    names.iter().for_each(|name| cluster.kill_node(name));
    // Each dials the other's old address, so the two nodes reach only the relays.
    restore_at_new_addresses(&mut cluster, &names[..1]);
    restore_at_new_addresses(&mut cluster, &names[2..]);
    cluster.wait_for_result("recover", |statuses| {
        let messages = (0..2).filter_map(|index| statuses[index]["status"]["message"].as_str());
        messages.filter(|message| message.contains("relays still hear")).count() == 2
    });
    cluster.expect_failure("recover --confirm --timeout-ms 6000", 5, "relays still hear control-2");
}
