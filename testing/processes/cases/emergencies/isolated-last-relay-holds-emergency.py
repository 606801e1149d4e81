"""A headset stays on its site's last relay while that reaches no node, so its emergency reaches no
dispatcher, although the headset reaches another site's relays.

--control kills that relay instead.
"""

import time

from testbed import run_scenario, wait_until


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
        cluster.cut_network(
            "uplink", [relay], [node for node in cluster.nodes.values() if node.site == "south"]
        )
    time.sleep(5)
    start = time.time()
    assert sender.run_command("emergency")["event"] == "done"
    has_sounded = wait_until(lambda: dispatcher.find_events("emergency", user="Anna"), 20)
    cues = {event["cue"] for event in sender.find_events("cue", start - 5)}
    summary = (
        f"primary {sender.get_status()['primary']}, sender's cues {sorted(cues)},"
        f" {len(cluster.api.get_reply('/v1/alerts'))} alerts in the API"
    )
    print(summary)
    return None if has_sounded else f"no dispatcher had the emergency within 20 s; {summary}"


run_scenario(run_test)
