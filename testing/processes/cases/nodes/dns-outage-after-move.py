"""After control nodes have followed their DNS names to new addresses, a DNS outage must not
stop `ctl`."""

import signal

from testbed import run_scenario
from testbed.name_server import NameServer


def run_outage(cluster, is_control):
    names = NameServer(cluster)
    cluster.declare_nodes()
    for node in cluster.nodes.values():
        names.assign_address(node)
    cluster.launch_nodes()
    cluster.wait_for_changes("Gang 1")
    for node in [] if is_control else cluster.nodes.values():
        node.kill_process(signal.SIGTERM)
        names.assign_address(node)
        node.start_process()
        assert cluster.wait_for_health()
    cluster.run_ctl("node", "refresh")
    assert cluster.try_changes("Gang 2")
    names.clear_names()
    cluster.stop_node("north-1")
    cluster.start_node("north-1")
    failures = [] if cluster.try_changes("Gang 3", 10) else ["ctl reaches no control node"]
    if not cluster.wait_for_health(5) and cluster.nodes["north-1"].process.poll() is not None:
        cluster.nodes["north-1"].print_log(1)
        failures.append("a restarted relay exits")
    return "; ".join(failures)


run_scenario(run_outage)
