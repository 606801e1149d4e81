"""One of two relays is drained, and the other loses its path to the headsets. The drained relay is
the only path for an emergency, so it must serve.

--control kills the other relay instead."""

import time

from cluster_fixture import run_scenario, wait_until
from core_fixture import add_crew, require_ctl, start_headsets


def run_test(cluster, is_control):
    cluster.start_cluster()
    add_crew(cluster, "Gang", "north", "Anna")
    cluster.apply_change({"op": "add_user", "name": "Sam", "dispatcher": True})
    sender, dispatcher = start_headsets(cluster, "north", "Anna", "Sam")
    require_ctl(cluster, "node", "drain", "north-1", "--wait")
    time.sleep(6)
    if is_control:
        cluster.nodes["north-2"].kill_process()
    else:
        cluster.cut_network("access", [cluster.nodes["north-2"]], [sender, dispatcher])
    time.sleep(3)
    assert sender.send_command("emergency")["event"] == "done"
    if not wait_until(lambda: dispatcher.find_events("emergency", user="Anna"), 30):
        return f"no siren after 30 s; {len(cluster.call_api('/v1/alerts'))} alerts in the API"


run_scenario(run_test)
