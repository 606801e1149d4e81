"""An acknowledgement that neither a relay nor a majority confirms may still apply, so `ctl` exits
with 4, "outcome unknown", and not with 3, "refused"."""

import signal

from testbed import require, run_scenario


def run_test(cluster, _):
    cluster.start_cluster()
    cluster.add_crew("Gang", "north", "Anna")
    anna = cluster.start_headset("Anna", "off")
    anna.run_command("emergency")
    [alert] = require(lambda: cluster.get_json("alert", "list", node="control-1"), "the alert")
    for node in [*cluster.controls[1:], *cluster.relays]:
        node.process.send_signal(signal.SIGSTOP)
    result = cluster.try_ctl("alert", "acknowledge", alert["id"], node="control-1")
    if result.returncode != 4:
        return f"ctl exited with {result.returncode}: {result.stderr}"
    for relay in cluster.relays:
        relay.process.send_signal(signal.SIGCONT)
    anna.require_event("emergency_acknowledged")


run_scenario(run_test)
