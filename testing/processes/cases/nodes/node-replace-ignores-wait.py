"""`node replace --wait` must exit with 5 while a cut-off relay still trusts the replaced node.
--control uses `node remove`."""

import time

from testbed import CONTROLS, RELAYS, run_scenario


def run_case(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS + ["relay-3"]})
    cluster.cut_network("partition", ["relay-2", "relay-3"], CONTROLS + ["relay-1"])
    time.sleep(3)
    command = ("remove", "relay-3", "--confirm") if is_control else ("replace", "relay-3")
    result = cluster.try_ctl("--wait", "node", *command)
    assert result.returncode in (0, 5)
    cluster.try_ctl("status")
    return (
        result.returncode == 0 and "--wait succeeded, although relay-2 still trusts the old relay-3"
    )


run_scenario(run_case)
