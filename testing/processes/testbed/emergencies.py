"""Steps of the cases in which Anna, of north, raises an emergency for Sam, at south."""

import time

from .timing import wait_until


def start_behind_isolated_relay(cluster, kills_relay):
    """Returns the headsets of Sam and Anna. North's last relay reaches no node, or is dead with
    `kills_relay`."""
    cluster.start_cluster(("south",) * 3, {"north": 2, "south": 2})
    cluster.add_crew("Gang", "north", "Anna")
    cluster.api.apply_change({"op": "add_user", "name": "Sam", "dispatcher": True})
    [dispatcher] = cluster.start_recorded_headsets("south", "Sam")
    [sender] = cluster.start_recorded_headsets("north", "Anna")
    cluster.nodes["north-1"].kill_process()
    relay = cluster.nodes["north-2"]
    time.sleep(2)
    if kills_relay:
        relay.kill_process()
    else:
        others = [node for node in cluster.nodes.values() if node.site == "south"]
        cluster.cut_network("uplink", [relay], others)
    time.sleep(5)
    return dispatcher, sender


def prepare_visitor(cluster):
    """Returns Sam's running headset, and Anna's, which is at south and not yet started."""
    cluster.add_wan_delay(0.015)
    cluster.start_cluster(("north", "south", "south"), {"north": 2, "south": 2})
    cluster.add_crew("Gang", "north", "Anna")
    cluster.api.apply_change({"op": "add_user", "name": "Sam", "site": "south", "dispatcher": True})
    [dispatcher] = cluster.start_recorded_headsets("south", "Sam")
    visitor = cluster.create_headset("Anna", location="south")
    time.sleep(1)
    return dispatcher, visitor


def check_visitor_emergency(dispatcher, visitor):
    """Raises an emergency on `visitor`. Returns a failure if `dispatcher` has no siren."""
    assert visitor.run_command("emergency")["event"] == "done"
    site = visitor.require_event("emergency")["site"]
    has_sounded = wait_until(lambda: dispatcher.find_events("emergency", user="Anna"), 15)
    status = visitor.get_status()
    summary = f"alert site {site}, primary {status['primary']}, is_fallback {status['is_fallback']}"
    print(summary)
    return None if has_sounded else f"south's dispatcher had no siren within 15 s; {summary}"
