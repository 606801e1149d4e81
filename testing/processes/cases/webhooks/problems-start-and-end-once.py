"""A relay's crash is posted once, although the leader changes while it lasts, and so is its end.
Only an admin sees or changes webhooks, and plain HTTP is only for loopback."""

from testbed import run_scenario, wait_until
from testbed.webhook_receiver import WebhookReceiver


def run_test(cluster, _is_control):
    cluster.start_cluster()
    receiver = WebhookReceiver(cluster)
    token = cluster.get_json("token", "add", "desk", "--role", "dispatcher")["token"]
    for path, body in [
        ("/v1/webhooks", None),
        ("/v1/webhooks", {"key": "a", "url": receiver.url + "/other"}),
        ("/v1/webhooks/test", {"name": receiver.id}),
        ("/v1/webhooks/remove", {"key": "b", "name": receiver.id}),
    ]:
        status, _ = cluster.api.send_request(cluster.controls[0], path, body, 30, token)
        if status != 403:
            return f"a dispatcher's request for {path} got {status}"
    if "must use https" not in cluster.try_ctl("webhook", "add", "http://receiver.invalid/").stderr:
        return "plain HTTP was not refused"
    if "has this URL" not in cluster.try_ctl("webhook", "add", receiver.url).stderr:
        return "a second webhook with one URL was not refused"

    def list_kinds():
        problem = ("node_unreachable", "north-2")
        return [
            event["kind"]
            for event in receiver.find_events("problem")
            if (event["problem"]["kind"], event["problem"]["subject"]) == problem
        ]

    def has_problem(name):
        return any(event["problem"]["subject"] == name for event in receiver.find_events("problem"))

    cluster.stop_node("north-2")
    if not wait_until(list_kinds, 40):
        return "the relay's crash was not posted"
    assert wait_until(lambda: cluster.get_json("webhook", "list")[0]["pending_count"] == 0, 30)
    for node in cluster.controls:
        path = node.data_directory / "webhooks.v1.jsonl"
        assert wait_until(lambda path=path: path.exists() and "receipt" in path.read_text(), 30)
    leader = cluster.get_json("status")["leader"]
    cluster.stop_node(leader)
    if not wait_until(lambda: has_problem(leader), 40):
        return "the leader's crash was not posted"
    cluster.start_node("north-2")
    if not wait_until(lambda: list_kinds() == ["problem_started", "problem_ended"], 40):
        return f"the relay's events are {list_kinds()}"
    return None


run_scenario(run_test)
