"""A revoked token must not read state or end an emergency through a control node that is cut
off from its peers.

--control omits the partition."""

import time

from testbed import run_scenario, wait_until


def run_revocation(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1"])
    cluster.add_member("Anna", "Gang 1")
    sender = cluster.start_headset("Anna", "off")
    token = cluster.get_json("token", "add", "former", "--role", "dispatcher")["token"]
    time.sleep(1)
    if not is_control:
        cluster.cut_network("partition", ["control-3"], ["control-1", "control-2"])
    assert wait_until(
        lambda: (
            cluster.try_ctl(
                "token", "revoke", "former", "--key", "revoke", node="control-1"
            ).returncode
            == 0
        )
    ), "the revocation is not acknowledged"
    time.sleep(20)
    sender.run_command("emergency")
    alerts = wait_until(lambda: cluster.get_json("alert", "list", node="control-3"))
    assert alerts, "control-3 lists no alert"
    print(alerts)
    can_read = (
        cluster.try_ctl("--token", token, "user", "list", "--stale", node="control-3").returncode
        == 0
    )
    cluster.try_ctl(
        "--token", token, "alert", "acknowledge", str(alerts[0]["id"]), node="control-3"
    )
    is_ended = bool(wait_until(lambda: sender.find_events("emergency_acknowledged"), 4))
    print(*sender.events[-4:], sep="\n")
    cluster.try_ctl("alert", "list", node="control-1")
    return (
        (can_read or is_ended)
        and f"20 s after its revocation, the token reads users: {can_read}; "
        f"it ends the emergency at the headset: {is_ended}"
    )


run_scenario(run_revocation)
