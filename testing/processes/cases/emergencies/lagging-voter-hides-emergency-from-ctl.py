"""control-1 was down when mette's account was added. After a power cut, control-3 stays down.
control-2 serves her the alerts, so `ctl alert list` must show them. --control adds the account
earlier."""

import time

from testbed import PASSWORD, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1"])
    cluster.add_member("Anna", "Gang 1")
    sender = cluster.start_headset("Anna", "off")
    if not is_control:
        cluster.stop_node("control-1")
    cluster.run_ctl("account", "add", "mette", "--role", "dispatcher", standard_input=PASSWORD)
    token = cluster.sign_in("mette")
    time.sleep(2)
    for name in cluster.nodes:
        if is_control or name != "control-1":
            cluster.stop_node(name)
        cluster.nodes[name].erase_runtime_record()
    for name in cluster.nodes:
        if name != "control-3":
            cluster.start_node(name)
    time.sleep(12)
    sender.run_command("emergency")
    time.sleep(2)
    status, alerts = cluster.api.send_request(
        cluster.nodes["control-2"], "/v1/alerts", timeout_s=30, token=token
    )
    assert status == 200 and alerts
    results = []
    for _ in range(16):
        started_at = time.monotonic()
        code = cluster.try_ctl("--token", token, "alert", "list").returncode
        results.append((code, round(time.monotonic() - started_at, 1)))
    return any(code for code, _ in results) and f"exit codes and seconds of `alert list`: {results}"


run_scenario(run_case)
