//! Relays on wildcard addresses, and copies of a relay.

use quayvox_cluster::NodeDirectory;
use quayvox_node::NodeConfig;

use crate::fixture::*;

#[test]
fn a_copy_of_a_running_relay_is_named_and_refused() {
    let cluster = DevCluster::start(&["--control-nodes", "1"]);
    let mut config =
        NodeConfig::load(&cluster.get_path("nodes/relay-0-0").join(NodeDirectory::CONFIG)).unwrap();
    (config.data_dir, config.runtime_dir) = (cluster.get_path("data"), cluster.get_path("run"));
    (config.listen, config.monitoring_listen) = (Some("127.0.0.2:0".parse().unwrap()), None);
    let (path, revision_log) = (cluster.get_path("copy.toml"), cluster.get_path("revisions"));
    config.relay.revision_log = Some(revision_log.clone());
    config.save(&path).unwrap();
    let _copy = ChildGuard::spawn(create_command(&["relay", "--config"]).arg(path));
    cluster.wait_for_result("status", |status| {
        let problem = status["problems"]
            .as_array()
            .unwrap()
            .iter()
            .find(|problem| problem["kind"] == "duplicate_relay");
        problem.is_some_and(|problem| get_text(&problem["message"]).contains("127.0.0.2"))
    });
    cluster.run_line("user add Anna");
    let _headset = cluster.start_headset("Anna");
    assert_eq!(std::fs::read_to_string(revision_log).unwrap(), "", "the copy got routes");
}

#[test]
fn a_wildcard_listener_replies_from_its_advertised_address() {
    let config = NodeConfig { listen: Some("0.0.0.0:7400".parse().unwrap()), ..Default::default() };
    let resolve_address =
        |text: &str| config.resolve_listen_address(text.parse().unwrap()).to_string();
    assert_eq!(resolve_address("127.0.0.2:7400"), "127.0.0.2:7400");
    assert_eq!(resolve_address("192.0.2.1:7400"), "0.0.0.0:7400");
}

#[test]
#[cfg(feature = "sound")]
fn headsets_leave_a_retiring_sites_last_relay() {
    let cluster = DevCluster::start(&["--sites=2", "--control-nodes=1"]);
    cluster.run_line("user add Anna --site site-1");
    let _headset = cluster.start_headset("Anna");
    for name in ["relay-1-0", "relay-1-1"] {
        cluster.run_line(&format!("node drain {name} --wait"));
    }
    cluster.wait_for_headset_event("Anna", r#""site":"site-0","is_fallback":true"#);
    cluster.write_batch(
        "retire.json",
        json!([
            {"op": "update_user", "user": "Anna", "site": "site-0"},
            {"op": "remove_node", "node": "relay-1-0"},
            {"op": "remove_node", "node": "relay-1-1"},
            {"op": "remove_site", "site": "site-1"},
        ]),
    );
    cluster.run_line("apply retire.json --wait");
    cluster.wait_for_headset_event("Anna", r#""site":"site-0","is_fallback":false"#);
}

#[test]
fn a_node_with_a_routable_address_never_follows_its_name_to_loopback() {
    let cluster = DevCluster::start(&["--control-nodes", "1"]);
    let topology = block_on(cluster.create_client().get_snapshot()).unwrap().topology;
    let mut node = topology.find_node("relay-0-0").unwrap().clone();
    (node.address, node.host) = ("203.0.113.1:7400".parse().unwrap(), Some("localhost".into()));
    assert_eq!(quayvox_node::config::find_local_address(&node), node.address);
}
