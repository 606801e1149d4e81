"""An address that has reached the limit of failed sign-ins at one control node must not get further
attempts at another. --control makes the further attempt at the same node."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    body = {"name": "mette", "password": "wrong-password"}
    statuses = [
        cluster.api.send_request(cluster.controls[0], "/v1/session", body, timeout_s=15)[0]
        for _ in range(11)
    ]
    assert statuses == [401] * 10 + [429], statuses
    time.sleep(2)
    node = cluster.controls[0 if is_control else 1]
    status, _ = cluster.api.send_request(node, "/v1/session", body, timeout_s=15)
    assert status in (401, 429), status
    return status == 401 and f"{node.name} checks an eleventh password"


run_scenario(run_test)
