"""A visitor's emergency does not sound at her current site while her home site is cut off.

Anna's home is north, and she starts her headset at south, with no --site. --control keeps the line.
"""

import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.add_wan_delay(0.015)
    cluster.start_cluster(("north", "south", "south"), {"north": 2, "south": 2})
    cluster.add_crew("Gang", "north", "Anna")
    cluster.api.apply_change({"op": "add_user", "name": "Sam", "site": "south", "dispatcher": True})
    [dispatcher] = cluster.start_recorded_headsets("south", "Sam")
    visitor = cluster.create_headset("Anna", location="south")
    time.sleep(1)
    if not is_control:
        cluster.cut_network(
            "line", [node for node in cluster.nodes.values() if node.site == "north"]
        )
    visitor.start_process(waits_until_ready=False).require_event("view_applied")
    time.sleep(10)
    assert visitor.run_command("emergency")["event"] == "done"
    site = visitor.require_event("emergency")["site"]
    has_sounded = wait_until(lambda: dispatcher.find_events("emergency", user="Anna"), 15)
    status = visitor.get_status()
    summary = f"alert site {site}, primary {status['primary']}, is_fallback {status['is_fallback']}"
    print(summary)
    return None if has_sounded else f"south's dispatcher had no siren within 15 s; {summary}"


run_scenario(run_test)
