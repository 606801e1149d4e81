"""A site's relays reach only each other, and the headset reaches another site. Its emergency must
reach a dispatcher.

--control first kills one of the two relays."""

import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster(("south",) * 3, {"north": 2, "south": 2})
    cluster.add_crew("Gang", "north", "Anna")
    cluster.api.apply_change({"op": "add_user", "name": "Sam", "dispatcher": True})
    [dispatcher] = cluster.start_recorded_headsets("south", "Sam")
    [sender] = cluster.start_recorded_headsets("north", "Anna")
    if is_control:
        cluster.nodes["north-1"].kill_process()
    time.sleep(2)
    groups = [
        [node for node in cluster.nodes.values() if node.site == site] for site in cluster.sites
    ]
    cluster.cut_network("uplink", *groups)
    time.sleep(5)
    start = time.time()
    assert sender.run_command("emergency")["event"] == "done"
    if not wait_until(lambda: dispatcher.find_events("emergency", user="Anna"), 30):
        cues = sorted({event["cue"] for event in sender.find_events("cue", start - 5)})
        alert_count = len(cluster.api.get_reply("/v1/alerts"))
        return f"no siren after 30 s; {alert_count} alerts in the API; sender's cues {cues}"


run_scenario(run_test)
