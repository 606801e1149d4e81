"""A removed relay must stay removed if it restarts while it reaches no control node.
--control leaves those running."""

import json
import time

from testbed import require, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster()
    relay = cluster.relays[0]
    time.sleep(1)

    def is_removed():
        status, body = relay.get_monitoring("/status")
        return status == 200 and json.loads(body)["is_removed"]

    relay.kill_process()
    cluster.run_ctl("node", "remove", relay.name, "--confirm")
    relay.start_process()
    require(is_removed, "the relay learns of its removal")
    time.sleep(3)
    for node in [relay] + ([] if is_control else cluster.controls):
        node.kill_process()
    relay.start_process()
    # A relay whose credentials no longer list it does not start.
    has_stopped = wait_until(lambda: is_removed() or relay.process.poll() is not None, 15)
    return not has_stopped and f"the relay runs as a member: {relay.get_monitoring('/readyz')}"


run_scenario(run_test)
