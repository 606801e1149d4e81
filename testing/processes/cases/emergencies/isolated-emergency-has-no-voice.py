"""An emergency from behind an isolated relay must carry voice, or warn the dispatcher.

--control kills that relay instead."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(("south",) * 3, {"north": 2, "south": 2})
    cluster.add_crew("Gang", "north", "Anna")
    cluster.api.apply_change({"op": "add_user", "name": "Sam", "dispatcher": True})
    [dispatcher] = cluster.start_recorded_headsets("south", "Sam")
    [sender] = cluster.start_recorded_headsets("north", "Anna")
    cluster.nodes["north-1"].kill_process()
    relay = cluster.nodes["north-2"]
    time.sleep(2)
    if is_control:
        relay.kill_process()
    else:
        others = [node for node in cluster.nodes.values() if node.site == "south"]
        cluster.cut_network("uplink", [relay], others)
    time.sleep(5)
    start = time.time()
    sender.run_command("emergency")
    dispatcher.require_event("emergency", user="Anna")
    for command in ["answer-emergency", "press"]:
        assert dispatcher.run_command(command)["event"] == "done"
    time.sleep(11)
    pairs = [(dispatcher, sender), (sender, dispatcher)]
    heard_s = [listener.measure_audible_s(talker, start, time.time()) for listener, talker in pairs]
    cues = [
        sorted({event["cue"] for event in headset.find_events("cue", start)})
        for headset, _ in pairs
    ]
    summary = f"Sam and Anna heard {heard_s} s, with cues {cues}"
    print(summary)
    if min(heard_s) < 5 and not {"no_listeners", "not_heard"} & set(cues[0]):
        return summary


run_scenario(run_test)
