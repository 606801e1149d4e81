"""A headset is out of coverage while it is revoked, and returns once only the relay of its dormant
session runs. It must neither hear nor be heard.

`--case rotation` finishes a CA rotation without it instead. With --control, it keeps its access."""

import json
import os
import signal
import time

from testbed import get_case, require, run_scenario, wait_until

# A relay closes the connections of a retired CA within 30 s.
ROTATION_CLOSE_DURATION_S = 32


def count_dormant_sessions(cluster):
    statuses = [cluster.nodes[name].get_monitoring("/status") for name in ["south-1", "south-2"]]
    return sum(json.loads(body)["dormant_session_count"] for _, body in statuses)


def end_access(cluster):
    if get_case("revocation") == "revocation":
        cluster.run_ctl("user", "revoke", "Anna")
        time.sleep(1)
    else:
        require(
            lambda: cluster.try_ctl("ca", "rotate", "--confirm").returncode == 0, "rotation", 90
        )
        time.sleep(ROTATION_CLOSE_DURATION_S)


def run_test(cluster, is_control):
    cluster.add_wan_delay(0.02)
    cluster.start_cluster(relay_counts={"north": 2, "south": 2}, channels=["Gang 1"])
    for name in ["Anna", "Ben"]:
        cluster.add_member(name, "Gang 1")
    anna, ben = cluster.start_recorded_headsets("north", "Anna", "Ben", talk_mode="open")
    require(lambda: count_dormant_sessions(cluster) == 2, "two dormant sessions")
    anna.set_link(False)
    # Otherwise it renews its certificate over HTTPS, from another address.
    anna.process.send_signal(signal.SIGSTOP)
    if not is_control:
        end_access(cluster)
    for name in ["north-1", "north-2"]:
        cluster.stop_node(name)
    ben.require_event("site_changed", time.time() - 1)
    start = time.time()
    anna.set_link(True)
    anna.process.send_signal(signal.SIGCONT)

    def list_listeners():
        pairs = [(anna, ben), (ben, anna)]
        return [
            one.name for one, other in pairs if one.measure_audible_s(other, start, time.time())
        ]

    if is_control:
        assert wait_until(lambda: len(list_listeners()) == 2, 5), list_listeners()
    elif wait_until(list_listeners, 5):
        return f"after Anna's access has ended, {list_listeners()} heard the other"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(run_test)
