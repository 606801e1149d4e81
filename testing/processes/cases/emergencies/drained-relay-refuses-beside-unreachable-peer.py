"""One of two relays is drained, and the other loses its path to the headsets. The drained relay is
the only path for an emergency, so it must serve.

--control kills the other relay instead."""

import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.add_crew("Gang", "north", "Anna")
    cluster.api.apply_change({"op": "add_user", "name": "Sam", "dispatcher": True})
    sender, dispatcher = cluster.start_recorded_headsets("north", "Anna", "Sam")
    cluster.run_ctl("node", "drain", "north-1", "--wait")
    time.sleep(6)
    if is_control:
        cluster.nodes["north-2"].kill_process()
    else:
        cluster.cut_network("access", [cluster.nodes["north-2"]], [sender, dispatcher])
    time.sleep(3)
    assert sender.run_command("emergency")["event"] == "done"
    if not wait_until(lambda: dispatcher.find_events("emergency", user="Anna"), 30):
        return f"no siren after 30 s; {len(cluster.api.get_reply('/v1/alerts'))} alerts in the API"


run_scenario(run_test)
