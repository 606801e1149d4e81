"""A control node's credentials are used to enrol another control node. After the first one's
removal and a CA rotation, nothing that came from those credentials may have admin rights.

--control also removes the other node, as "After a theft" in docs/operations.md says."""

import os

from testbed import run_scenario, wait_until


def rotate_after_enrolment(cluster, is_control):
    def issue_token(name):
        options = ["--issue-token", "--node-credentials", f"port/{name}/credentials.json"]
        return cluster.try_ctl("recover", *options)

    def retry_ctl(*arguments):
        assert wait_until(lambda: cluster.try_ctl(*arguments).returncode == 0, 120), arguments

    cluster.start_cluster(channels=["Gang 1"])
    result = issue_token("control-3")
    assert result.returncode == 0, result.stderr
    options = ["--role", "control", "--site", "north", "--token", result.stdout.strip()]
    options += ["--address", cluster.declare_node("control-4", "north").endpoint]
    cluster.enrol_node("control-4", "add", "control-4", *options)
    cluster.start_node("control-4")
    assert cluster.wait_for_health(90), "control-4 did not join"
    for name in ["control-3", "control-4"] if is_control else ["control-3"]:
        retry_ctl("node", "remove", name, "--confirm", "--key", f"remove-{name}")
        assert cluster.wait_for_health(90), f"a node is unhealthy after the removal of {name}"
    retry_ctl("ca", "rotate")
    if issue_token("control-4").returncode == 0:
        return "after the rotation, the node that control-3's credentials added gets an admin token"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(rotate_after_enrolment)
