"""An emergency's events reach a receiver that was failing, in order and with the ids of their first
attempts, after the leader's crash and a restart of every control node. What was delivered is not
repeated. A stalled receiver and a redirecting one delay no other."""

import json
import time

from testbed import run_scenario, wait_until
from testbed.webhook_receiver import WebhookReceiver

KINDS = ["emergency_raised", "emergency_acknowledged"]


def run_test(cluster, _is_control):
    cluster.start_cluster()
    cluster.add_crew("Gang", "north", "Anna")
    stalled = WebhookReceiver(cluster, delay_s=3600)
    healthy = WebhookReceiver(cluster, "/events?token=hidden-token")
    failing = WebhookReceiver(cluster, status=503)
    target = WebhookReceiver(cluster)
    cluster.run_ctl("webhook", "remove", target.url)
    WebhookReceiver(cluster, status=307, headers=[("location", target.url)])
    cluster.run_ctl("webhook", "test", healthy.id)
    assert "503" in cluster.try_ctl("webhook", "test", failing.id).stderr
    assert "did not answer" in cluster.try_ctl("webhook", "test", stalled.id).stderr

    [sender] = cluster.start_recorded_headsets("north", "Anna")
    sender.run_command("emergency")
    if not healthy.wait_for_events("emergency", timeout_s=8):
        return "the healthy receiver has no event after 8 s"
    cluster.run_ctl("alert", "acknowledge", cluster.get_json("alert", "list")[0]["id"])
    expected = healthy.wait_for_events("emergency", 2)
    if [event["kind"] for event in expected] != KINDS:
        return f"the healthy receiver got {expected}"
    if not wait_until(lambda: "webhook_failing" in cluster.get_problem_kinds(), 30):
        return "the status does not show the failing webhook"

    leader = cluster.get_json("status")["leader"]
    cluster.stop_node(leader)
    cluster.wait_for_changes("After the crash")
    others = [node.name for node in cluster.controls if node.name != leader]
    for name in others:
        cluster.stop_node(name)
    failing.status = 200
    for name in [leader, *others]:
        cluster.start_node(name)
    ids = [event["id"] for event in failing.wait_for_events("emergency", 2)]
    if list(dict.fromkeys(ids)) != [event["id"] for event in expected]:
        return f"the recovered receiver got {ids}"
    cluster.wait_for_changes("After the restart")
    time.sleep(2)
    if healthy.find_events("emergency") != expected:
        return f"the healthy receiver got duplicates: {healthy.find_events('emergency')}"
    if target.attempts:
        return "a redirect was followed, or a removed webhook was used"
    commands = [("webhook", "list"), ("audit", "--administration"), ("status",)]
    text = json.dumps([cluster.get_json(*command) for command in commands])
    if "hidden-token" in text or healthy.secret.removeprefix("whsec_") in text:
        return "a listing shows a secret"
    return None


run_scenario(run_test)
