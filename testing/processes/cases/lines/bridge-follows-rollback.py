"""Every control node and relay returns to an older disk. The bridge, which has seen the lost
versions, drops the lost radio line and runs one that is added at a lower version."""

from testbed import run_scenario, wait_until
from testbed.radio import Radio, get_line, wait_for_bridge

NODES = ["control-1", "relay-1"]


def run_test(cluster, _):
    cluster.start_sites({"north": [*NODES, "bridge-1"]})
    for name in NODES:
        cluster.nodes[name].save_disk("old")
    for index in range(5):
        cluster.run_ctl("channel", "add", f"Lost {index}")
    Radio(0).add_line(cluster, "Lost", "Spare")
    wait_for_bridge(cluster, "Lost")
    for name in NODES:
        cluster.stop_node(name)
    for name in NODES:
        cluster.nodes[name].start_process(disk="old")
    cluster.wait_for_changes("Gate")
    cluster.run_ctl("user", "add", "Anna")
    Radio(1).add_line(cluster, "VHF", "Gate")
    if not wait_until(lambda: get_line(cluster, "VHF")["active_bridge"], 60):
        return f"the bridge keeps the lost routes: {get_line(cluster, 'VHF')}"
    wait_for_bridge(cluster, "VHF")


run_scenario(run_test)
