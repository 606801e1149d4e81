"""control-3 is down. The hosts at north are 30 minutes ahead; control-2 and three relays at west
are right. Both control nodes restart, up to 8 times. A schedule due in 20 minutes must not run.

--control makes both control nodes hear north's relays last."""

import json
import os
import time

from testbed import format_time, run_scenario, wait_until

NORTH = ["control-1", "relay-1", "relay-2"]
WEST = ["control-2", "control-3", "relay-3", "relay-4", "relay-5"]


def restart_beside_fast_relays(cluster, is_control):
    cluster.start_sites({"north": NORTH, "west": WEST})
    cluster.run_ctl("user", "add", "Anna")
    batch = json.dumps({"operations": [{"op": "mute", "user": "Anna"}]})
    due_at = format_time(time.time() + 1200)
    cluster.run_ctl("schedule", "add", "-", "--at", due_at, standard_input=batch)
    for name in NORTH:
        cluster.stop_node(name)
        cluster.start_node(name, clock_offset="+30m")
    time.sleep(4)
    cluster.stop_node("control-3")
    cluster.wait_for_changes("Before")
    assert not cluster.get_json("user", "show", "Anna")["muted"]
    for index in range(8):
        cluster.stop_node("control-1")
        cluster.stop_node("control-2")
        if is_control:
            cluster.cut_network("partition", ["control-1", "control-2"], NORTH[1:])
        cluster.start_node("control-1", clock_offset="+30m")
        cluster.start_node("control-2")
        time.sleep(3)
        if is_control:
            cluster.heal_network("partition")
        cluster.wait_for_changes(f"After-{index}")
        if wait_until(lambda: cluster.get_json("user", "show", "Anna")["muted"], 2):
            cluster.try_ctl("status")
            cluster.try_ctl("audit")
            return f"the schedule ran about 20 minutes early, after restart {index + 1}"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(restart_beside_fast_relays)
