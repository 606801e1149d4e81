"""A radio that sends another codec than its line's makes the line dead, until the two match."""

from testbed import RELAYS, run_scenario, wait_until
from testbed.radio import Radio, get_line, wait_for_bridge


def run_test(cluster, _):
    cluster.start_sites({"north": ["control-1", *RELAYS, "bridge-1"]})
    cluster.add_crew("Gate", "north", "Anna")
    anna, radio = cluster.start_headset("Anna"), Radio()
    radio.add_line(cluster, "VHF", "Gate", "--codec", "g722")
    wait_for_bridge(cluster, "VHF")
    radio.is_receiving = True
    if not wait_until(lambda: "payload type 0" in str(get_line(cluster, "VHF")["problem"])):
        return f"the line is {get_line(cluster, 'VHF')}"
    if "bridge_line_dead" not in cluster.get_problem_kinds():
        return "the cluster's status lacks the problem"
    cluster.run_ctl("line", "update", "VHF", "--codec", "pcmu")
    anna.require_event("talker_started", talker="VHF")
    wait_for_bridge(cluster, "VHF")


run_scenario(run_test)
