"""A control node with `--listen` moves, and only its DNS name is updated. After `node refresh`, a
DNS outage must not stop `ctl`.

--control also runs `node update`."""

import os
import signal
import time

from testbed import run_scenario
from testbed.name_server import NameServer

NODE = "control-1"


def move_node_with_listen(cluster, is_control):
    names = NameServer(cluster)
    cluster.declare_nodes(["north"])
    node = cluster.nodes[NODE]
    names.assign_address(node)
    cluster.launch_nodes()
    cluster.wait_for_changes("Gang 1")
    node.kill_process(signal.SIGTERM)
    names.assign_address(node)
    cluster.start_node(NODE, "--listen", node.endpoint)
    assert cluster.try_changes("Gang 2", 90), "the moved node accepts no change"
    if is_control:
        cluster.run_ctl("node", "update", NODE, "--address", node.settings["address"])
    assert cluster.wait_for_health(90), "the relays did not follow the name"
    time.sleep(3)
    cluster.run_ctl("node", "refresh")
    names.clear_names()
    if cluster.try_ctl("channel", "add", "Gang 3", "--timeout-ms", "10000").returncode != 0:
        return "ctl does not reach the moved node during the DNS outage"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(move_node_with_listen)
