//! A real cluster just under the limits on routes.

use quayvox_routing::{MAX_USER_COUNT, MAX_VIEW_SIZE};

use crate::fixture::*;
use crate::operations::erase_disk;

#[test]
#[ignore = "needs 6 GB and a minute; run by `make acceptance`"]
fn at_the_limits_a_relay_recovers_a_backup_restores_and_a_headset_connects() {
    let mut cluster = DevCluster::start(&[]);
    let format_name = |index: usize| format!("{index:0128}");
    let write_joins = |cluster: &DevCluster, indexes: std::ops::Range<usize>, channel: &str| {
        let joins = indexes
            .map(|index| json!({ "op": "join", "user": format_name(index), "channel": channel }));
        cluster.write_batch("batch.json", Vec::from_iter(joins));
    };
    for first in (0..MAX_USER_COUNT).step_by(50_000) {
        let users = (first..first + 50_000)
            .map(|index| json!({ "op": "add_user", "name": format_name(index) }));
        cluster.write_batch("batch.json", Vec::from_iter(users));
        cluster.run_line("apply batch.json");
    }
    cluster.expect_failure("user add Anna", 1, "above the limit of 200000");
    // A speaker counts as 36 bytes and its name.
    let speaker_count = MAX_VIEW_SIZE / (36 + 128) - 1;
    for (index, channel) in ["First", "Second"].into_iter().enumerate() {
        write_joins(&cluster, index * speaker_count..(index + 1) * speaker_count, channel);
        cluster.run_lines(&[&format!("channel add {channel}"), "apply batch.json"]);
    }
    write_joins(&cluster, 100_000..100_002, "First");
    cluster.expect_failure("apply batch.json", 1, "hears");
    write_joins(&cluster, 100_000..119_000, "Third");
    cluster.run_lines(&["channel add Third", "apply batch.json"]);
    write_joins(&cluster, 119_000..120_000, "Third");
    cluster.expect_failure("apply batch.json", 1, "of all routes");

    cluster.kill_node("relay-0-0");
    erase_disk(&cluster, "relay-0-0");
    cluster.restart_node("relay-0-0");
    cluster.run_line(&format!("mute {} --wait", format_name(1)));
    cluster.wait_until_healthy();
    cluster.run_lines(&["backup --output port.backup", "restore port.backup --confirm"]);
    cluster.wait_until_healthy();
    cluster.start_headset(&format_name(0));
}
