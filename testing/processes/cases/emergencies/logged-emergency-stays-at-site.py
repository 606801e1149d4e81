"""A site's nodes are cut off from the other site, which the sender's headset still reaches. The
control majority is at the sender's site, and the only dispatcher at the other.
She must get the siren.

--control puts the control majority at the other site."""

import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    control_sites = ("north", "south" if is_control else "north", "south")
    cluster.start_cluster(control_sites, {"north": 2, "south": 2})
    cluster.add_crew("Gang", "north", "Anna")
    cluster.api.apply_change({"op": "add_user", "name": "Sam", "dispatcher": True})
    [dispatcher] = cluster.start_recorded_headsets("south", "Sam")
    [sender] = cluster.start_recorded_headsets("north", "Anna")
    time.sleep(2)
    groups = [
        [node for node in cluster.nodes.values() if node.site == site] for site in cluster.sites
    ]
    cluster.cut_network("uplink", *groups)
    time.sleep(6)
    assert sender.run_command("emergency")["event"] == "done"
    if not wait_until(lambda: dispatcher.find_events("emergency", user="Anna"), 30):
        counts = {
            node.name: len(cluster.api.get_reply("/v1/alerts", nodes=[node]))
            for node in cluster.controls
        }
        return f"no siren after 30 s; alerts in each node's API: {counts}"


run_scenario(run_test)
