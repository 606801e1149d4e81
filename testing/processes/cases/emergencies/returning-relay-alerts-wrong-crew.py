"""Anna leaves Gang 1 while another site is cut off, and later raises an emergency. That site then
reconnects. Ben, of Gang 1 at Anna's site, must get neither the siren nor her open microphone.

--case relay: only one relay of the other site is cut off.
--control cuts the line after the move, so that the other site has it."""

import time

from testbed import get_case, run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(relay_counts={"north": 2, "south": 2})
    cluster.add_wan_delay(0.02)
    cluster.add_crew("Gang 1", "north", "Anna", "Ben")
    cluster.add_crew("Gang 2", "north", "Carl")
    sender, outsider, member = cluster.start_recorded_headsets("north", "Anna", "Ben", "Carl")
    move = {"op": "move", "user": "Anna", "from": "Gang 1", "to": "Gang 2"}
    if is_control:
        cluster.api.apply_change(move)
    time.sleep(2)
    names = ["south-1"] if get_case("site") == "relay" else ["south-1", "south-2"]
    cluster.cut_network("wan", [cluster.nodes[name] for name in names])
    time.sleep(2)
    if not is_control:
        cluster.api.apply_change(move)
    time.sleep(12)
    start = time.time()
    assert sender.run_command("emergency")["event"] == "done"
    member.require_event("emergency", user="Anna")
    time.sleep(3)
    assert not outsider.find_events("emergency"), "Ben had the alert before the line returned"
    cluster.heal_network("wan")
    time.sleep(9)
    audible_s = outsider.measure_audible_s(sender, start, time.time())
    if outsider.find_events("emergency") or audible_s > 0.2:
        return f"Ben, of another crew, has Anna's siren, and heard {audible_s} s of her microphone"


run_scenario(run_test)
