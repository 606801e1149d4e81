"""A visitor's emergency does not sound at her current site after a short outage of its relays.

Anna's home is north, and she starts her headset at south, with no --site.
--control starts her after the outage.
"""

import subprocess
import time
from unittest import mock

from cluster_fixture import Headset, run_scenario, wait_until
from core_fixture import add_crew, start_headsets


def start_with_site_discovery(headset):
    """Starts `headset` without the fixture's --site option."""
    create_process = subprocess.Popen

    def create_process_without_site(command, **options):
        arguments = [item for item in command if not str(item).startswith("--site=")]
        return create_process(arguments, **options)

    with mock.patch("subprocess.Popen", create_process_without_site):
        return headset.start_process()


def run_test(cluster, is_control):
    cluster.add_wan_delay(0.015)
    cluster.start_cluster(("north", "south", "south"), {"north": 2, "south": 2})
    add_crew(cluster, "Gang", "north", "Anna")
    cluster.apply_change({"op": "add_user", "name": "Sam", "site": "south", "dispatcher": True})
    [dispatcher] = start_headsets(cluster, "south", "Sam")
    visitor = Headset(cluster, "Anna", "south", 1)
    time.sleep(1)
    relays = [relay for relay in cluster.relays if relay.site == "south"]
    [relay.kill_process() for relay in relays]
    if not is_control:
        start_with_site_discovery(visitor).require_event("view_applied")
    time.sleep(15)
    [relay.start_process() for relay in relays]
    cluster.wait_for_health()
    if is_control:
        start_with_site_discovery(visitor).require_event("view_applied")
    time.sleep(45)
    assert visitor.send_command("emergency")["event"] == "done"
    site = visitor.require_event("emergency")["site"]
    has_sounded = wait_until(lambda: dispatcher.find_events("emergency", user="Anna"), 15)
    status = visitor.get_status()
    summary = f"alert site {site}, primary {status['primary']}, is_fallback {status['is_fallback']}"
    print(summary)
    return None if has_sounded else f"south's dispatcher had no siren within 15 s; {summary}"


run_scenario(run_test)
