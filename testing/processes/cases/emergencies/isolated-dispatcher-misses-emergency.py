"""The last relay of the dispatcher's site loses its uplink, and her headset reaches the other site.
An emergency at that site must reach her.

--case acknowledgement: the emergency precedes the cut, and she must be able to end its siren.
--case pair: both relays of her site run, and reach only each other.
--control kills that relay instead, so that she falls back."""

import time

from testbed import get_case, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster(("north",) * 3, {"north": 2, "south": 2})
    cluster.add_crew("Gang", "north", "Anna")
    cluster.api.apply_change({"op": "add_user", "name": "Sam", "dispatcher": True})
    [dispatcher] = cluster.start_recorded_headsets("south", "Sam")
    [sender] = cluster.start_recorded_headsets("north", "Anna")
    is_acknowledgement = get_case("siren") == "acknowledgement"
    if is_acknowledgement:
        assert sender.run_command("emergency")["event"] == "done"
        dispatcher.require_event("emergency", user="Anna")
    isolated_relays = [cluster.nodes["south-1"], cluster.nodes["south-2"]]
    if get_case("siren") != "pair":
        isolated_relays.pop(0).kill_process()
    time.sleep(2)
    start = time.time()
    if is_control:
        for relay in isolated_relays:
            relay.kill_process()
    else:
        others = [node for node in cluster.nodes.values() if node not in isolated_relays]
        cluster.cut_network("uplink", isolated_relays, others)
    time.sleep(6)
    if is_acknowledgement:
        assert dispatcher.run_command("acknowledge-emergency")["event"] == "done"
        if not wait_until(lambda: sender.find_events("emergency_acknowledged"), 30):
            return "Sam acknowledged the emergency, and Anna's siren still sounds after 30 s"
        return None
    assert sender.run_command("emergency")["event"] == "done"
    if not wait_until(lambda: dispatcher.find_events("emergency", user="Anna"), 30):
        cues = sorted({event["cue"] for event in dispatcher.find_events("cue", start)})
        return f"Sam has no siren after 30 s; her cues since the cut: {cues}"


run_scenario(run_test)
