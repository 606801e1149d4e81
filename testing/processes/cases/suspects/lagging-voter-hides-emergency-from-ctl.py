"""control-1 was down when mette's account was added. After a power cut, control-3 stays down.
control-2 serves her the alerts, so `ctl alert list` must show them. --control adds the account
earlier."""

import time

from cluster_fixture import PASSWORD, Cluster, run_scenario


def run_case(is_control):
    cluster = Cluster().start_cluster()
    sender = cluster.start_headset(cluster.add_member("Anna"))
    if not is_control:
        cluster.stop_node("control-1")
    cluster.run_ctl("account", "add", "mette", "--role", "dispatcher", standard_input=PASSWORD)
    token = cluster.sign_in("mette")
    time.sleep(2)
    for name in cluster.roles:
        if is_control or name != "control-1":
            cluster.stop_node(name)
        cluster.erase_runtime_record(name)
    for name in cluster.roles:
        if name != "control-3":
            cluster.start_node(name)
    time.sleep(12)
    sender.send_command("emergency")
    time.sleep(2)
    status, alerts = cluster.send_request("GET", "/v1/alerts", node="control-2", token=token)
    assert status == 200 and alerts
    results = []
    for _ in range(16):
        started_at = time.monotonic()
        code = cluster.try_ctl("--token", token, "alert", "list", is_quiet=True).returncode
        results.append((code, round(time.monotonic() - started_at, 1)))
    return any(code for code, _ in results) and f"exit codes and seconds of `alert list`: {results}"


run_scenario(run_case)
