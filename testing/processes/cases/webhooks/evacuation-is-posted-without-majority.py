"""A drill's start and end are posted in order, by the only control node that runs."""

from testbed import run_scenario
from testbed.webhook_receiver import WebhookReceiver


def run_test(cluster, _is_control):
    cluster.start_cluster()
    receiver = WebhookReceiver(cluster)
    survivor = cluster.controls[-1]
    cluster.get_json("webhook", "list", node=survivor.name)
    for node in cluster.controls[:-1]:
        cluster.stop_node(node.name)
    cluster.run_ctl("evacuation", "start", "north", "--drill")
    if not receiver.wait_for_events("evacuation_started"):
        return "the start was not posted"
    cluster.run_ctl("evacuation", "end", "north")
    events = receiver.wait_for_events("evacuation", 2)
    rows = [(row["kind"], row["evacuation"]["site"], row["evacuation"]["drill"]) for row in events]
    if rows != [("evacuation_started", "north", True), ("evacuation_ended", "north", True)]:
        return f"the receiver got {events}"
    return None


run_scenario(run_test)
