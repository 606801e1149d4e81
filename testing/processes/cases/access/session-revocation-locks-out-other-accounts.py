"""Ending the sessions of one account must not end those of another account on a control node
that is cut off from its peers.

--control adds a channel instead of ending the sessions."""

import time

from testbed import PASSWORD, run_scenario, wait_until


def run_revocation(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1"])
    cluster.add_member("Anna", "Gang 1")
    sender = cluster.start_headset("Anna", "off")
    tokens = {}
    for name in ("mette", "lars"):
        cluster.run_ctl("account", "add", name, "--role", "dispatcher", standard_input=PASSWORD)
        tokens[name] = cluster.sign_in(name)
    time.sleep(1)
    cluster.cut_network("partition", ["control-3"], ["control-1", "control-2"])
    time.sleep(5)
    list_arguments = ("--token", tokens["mette"], "alert", "list")
    cluster.run_ctl(*list_arguments, node="control-3")
    change = (
        ("channel", "add", "Gang 2") if is_control else ("session", "revoke", "--account", "lars")
    )
    cluster.run_ctl(*change, node="control-1")
    time.sleep(5)
    sender.run_command("emergency")
    assert wait_until(lambda: cluster.get_json("alert", "list", node="control-3"))
    cluster.run_ctl(*list_arguments, node="control-1")
    result = cluster.try_ctl(*list_arguments, node="control-3")
    print(
        cluster.api.send_request(
            cluster.nodes["control-3"], "/v1/alerts", timeout_s=30, token=tokens["mette"]
        )
    )
    revoked = cluster.try_ctl("--token", tokens["lars"], "alert", "list", node="control-3")
    if revoked.returncode == 0 and not is_control:
        return "control-3 accepts the revoked session"
    return "Anna" not in result.stdout and (
        f"control-3 hides the emergency from mette's valid session: {result.stderr.strip()}"
    )


run_scenario(run_revocation)
