"""One of two relays reaches only its headsets, while Anna moves from Gang 1 to Gang 2 and then
raises an emergency. Ben, of Gang 1, must not get the siren. --control moves Anna before the cut."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.add_crew("Gang 1", "north", "Anna", "Ben")
    cluster.add_crew("Gang 2", "north", "Carl")
    sender, outsider, member = cluster.start_recorded_headsets("north", "Anna", "Ben", "Carl")
    move = {"op": "move", "user": "Anna", "from": "Gang 1", "to": "Gang 2"}
    if is_control:
        cluster.api.apply_change(move)
    time.sleep(2)
    relay = cluster.nodes["north-2"]
    cluster.cut_network("relay", [relay], [n for n in cluster.nodes.values() if n is not relay])
    if not is_control:
        cluster.api.apply_change(move)
    time.sleep(1)
    assert sender.run_command("emergency")["event"] == "done"
    member.require_event("emergency", user="Anna")
    time.sleep(5)
    if outsider.find_events("emergency"):
        return "Ben, of another crew, has Anna's siren"


run_scenario(run_test)
