"""A control majority rolls back while the relay with the newest version is down; that version
is given to another change."""

import random
import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.api.apply_change(
        {"op": "add_channel", "name": "Gang"}, {"op": "add_user", "name": "Anna", "site": "north"}
    )
    time.sleep(1)
    [node.save_disk("old") for node in cluster.controls]
    holder, other = cluster.relays
    other.kill_process()
    first = cluster.api.get_reply("/v1/changes", {"operations": [{"op": "mute", "user": "Anna"}]})
    time.sleep(1)
    [node.kill_process() for node in (*cluster.controls, holder)]
    [node.start_process("old") for node in cluster.controls]
    other.start_process()
    if is_control:
        holder.start_process()
    body = {"key": "second", "operations": [{"op": "join", "user": "Anna", "channel": "Gang"}]}
    if not is_control:
        # The group may refuse while the holder is down. If it acknowledges, the retry below returns
        # that version.
        deadline = time.monotonic() + 30
        while (
            time.monotonic() < deadline
            and cluster.api.send_request(random.choice(cluster.controls), "/v1/changes", body)[0]
            != 200
        ):
            time.sleep(0.2)
        holder.start_process()
    second = cluster.api.get_reply("/v1/changes", body)
    time.sleep(5)
    is_muted, problems = (
        cluster.api.get_reply("/v1/user?name=Anna")["muted"],
        [problem["kind"] for problem in cluster.api.get_reply("/v1/status")["problems"]],
    )
    print(f"first={first} second={second} muted={is_muted} problems={problems}")
    return (
        not is_muted
        and f"the acknowledged mute is lost although {holder.name} holds it; "
        f"versions {first['version']} and {second['version']}"
    )


run_scenario(run_test)
