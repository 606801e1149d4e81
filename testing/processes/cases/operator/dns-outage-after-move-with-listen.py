"""A control node with `--listen` moves, and only its DNS name is updated. After `node refresh`, a
DNS outage must not stop `ctl`.

--control also runs `node update`."""

import os
import signal
import subprocess
import sys
import time

from cluster_fixture import Cluster, remove_address, run_scenario

NODE = "control-1"
HOST = "control-1.port.example"


def move_node_with_listen(is_control):
    def publish_name(name, address):
        if name != NODE:
            return address
        hosts_path.write_text(f"{address.split(':')[0]} {HOST}\n")
        return f"{HOST}:7400"

    cluster = Cluster()
    hosts_path = cluster.directory / "hosts"
    hosts_path.touch()
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
    cluster.start_cluster(control_count=1, host_names=publish_name)
    cluster.stop_node(NODE, signal.SIGTERM)
    remove_address(cluster.addresses[NODE].split(":")[0])
    address = cluster.allocate_address(NODE)
    named_address = publish_name(NODE, address)
    cluster.start_node(NODE, "--listen", address)
    assert cluster.wait_for_changes("Gang 2", 90), "the moved node accepts no change"
    if is_control:
        cluster.run_ctl("node", "update", NODE, "--address", named_address)
    assert cluster.wait_for_health(90), "the relays did not follow the name"
    time.sleep(3)
    cluster.run_ctl("node", "refresh")
    hosts_path.write_text("")
    if cluster.try_ctl("channel", "add", "Gang 3", "--timeout-ms", "10000").returncode != 0:
        return "ctl does not reach the moved node during the DNS outage"


if "QUAYVOX_IN_MOUNT_NAMESPACE" not in os.environ:
    os.environ["QUAYVOX_IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv])
os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(move_node_with_listen)
