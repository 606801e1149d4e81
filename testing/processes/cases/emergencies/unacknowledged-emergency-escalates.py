"""No dispatcher of the sender's site is online. After the site's timeout, another site's dispatcher
gets the emergency, the sender is told, and a webhook is posted.

--case no-majority: two of the three control nodes, the leader among them, are down."""

import time
from collections import Counter

from testbed import get_case, run_scenario
from testbed.webhook_receiver import WebhookReceiver

TIMEOUT_S = 4


def run_test(cluster, _is_control):
    cluster.start_cluster(("north",) * 3, {"north": 2, "south": 2})
    cluster.add_crew("Gang", "north", "Anna")
    cluster.add_user("Sam", options=["--dispatcher", "--site", "south"])
    cluster.run_ctl("site", "update", "north", "--escalation-timeout", str(TIMEOUT_S))
    receiver = WebhookReceiver(cluster)
    [dispatcher] = cluster.start_recorded_headsets("south", "Sam")
    [sender] = cluster.start_recorded_headsets("north", "Anna")
    if get_case("majority") == "no-majority":
        leader = cluster.get_json("status")["leader"]
        followers = [node.name for node in cluster.controls if node.name != leader]
        for name in [leader, followers[0]]:
            cluster.stop_node(name)
    sender.run_command("position 51.9496 4.1453")
    pressed_at = time.time()
    sender.run_command("emergency")
    sirens = dispatcher.wait_for_event("emergency", user="Anna", timeout_s=30)
    if not sirens:
        return "the other site's dispatcher has no siren after 30 s"
    if sirens[0]["time"] < pressed_at + TIMEOUT_S - 0.1:
        return f"it escalated after {sirens[0]['time'] - pressed_at:.1f} s"
    for cue in ["no_listeners", "emergency_escalated"]:
        if not sender.wait_for_event("cue", cue=cue, timeout_s=30):
            return f"the sender has no cue {cue}"
    events = receiver.wait_for_events("emergency_escalated")
    if not events or events[0]["emergency"]["position"]["latitude"] != 51.9496:
        return f"the receiver got {events}"

    assert dispatcher.run_command("answer-emergency")["event"] == "done"
    dispatcher.run_command("press")
    if not sender.wait_for_event("talker_started", talker="Sam", timeout_s=30):
        return "the sender does not hear the other site's dispatcher"
    dispatcher.run_command("release")
    dispatcher.run_command("acknowledge-emergency")
    if not sender.wait_for_event("emergency_acknowledged", dispatcher="Sam", timeout_s=30):
        return "the sender's siren has not ended"
    kinds = Counter(event["kind"] for event in receiver.wait_for_events("emergency", 3))
    if list(kinds) != ["emergency_raised", "emergency_escalated", "emergency_acknowledged"]:
        return f"the receiver got {kinds}"
    if not cluster.get_json("alert", "list")[0]["escalated"]:
        return "the acknowledged alert is not listed as escalated"
    return None


run_scenario(run_test)
