//! A recorder with a new disk gets the older recordings from its partner.

use quayvox_routing::Role;

use super::*;

#[test]
fn a_recording_survives_the_loss_of_each_recorders_disk_in_turn() {
    let (mut cluster, [anna]) = start_recorded_crew(2, ["anna"]);
    let interval = record_tone(&cluster, "crew", &anna);
    // Empties the backlogs, from which a recorder could get the burst again.
    let relays = cluster.list_node_names(Role::Relay);
    relays.iter().for_each(|name| cluster.kill_node(name));
    relays.iter().for_each(|name| cluster.restart_node(name));
    for name in cluster.list_node_names(Role::Recorder) {
        cluster.kill_node(&name);
        let path = cluster.get_path(&format!("nodes/{name}/node.toml"));
        let directory = NodeConfig::load(&path).unwrap().data_dir;
        std::fs::remove_dir_all(&directory).unwrap();
        cluster.restart_node(&name);
        record_tone(&cluster, "crew", &anna);
        wait_until("the end of the backfill", || {
            std::fs::read(directory.join("backfill.json")).unwrap() == br#""complete""#
        });
    }
    let events = fetch_timeline(&cluster, "crew", &interval).events;
    let is_stored =
        events.iter().flat_map(|event| &event.burst).any(|burst| burst.stored_frame_count > 25);
    assert!(is_stored, "no recorder holds the first burst");
}
