"""After an outage of 10 minutes, the relays and two of three control nodes start, and one control
clock is 5 minutes behind. A schedule that is due must run.

--control gives both control nodes the right time."""

import json
import os
import time

from testbed import CONTROLS, RELAYS, format_time, run_scenario, wait_until


def start_with_slow_clock(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS})
    cluster.run_ctl("user", "add", "Anna")
    batch = json.dumps({"operations": [{"op": "mute", "user": "Anna"}]})
    due_at = format_time(time.time() + 600)
    cluster.run_ctl("schedule", "add", "-", "--at", due_at, standard_input=batch)
    for name in CONTROLS + RELAYS:
        cluster.stop_node(name)
    for name in ["control-1", *RELAYS]:
        cluster.start_node(name, clock_offset="+10m")
    cluster.start_node("control-2", clock_offset="+10m" if is_control else "+5m")
    cluster.wait_for_changes("Other")
    if not wait_until(lambda: cluster.get_json("user", "show", "Anna")["muted"], 15):
        return "the schedule has not run 15 s after its time, although changes are accepted"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(start_with_slow_clock)
