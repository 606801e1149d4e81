"""A control node on an old disk accepts a revoked token. --case empty|old is the relay's disk;
--control leaves that disk current. With --site, the second relay starts on an old disk too."""

import sys
import time

from testbed import get_case, run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.add_crew("Gang", "north", "Anna")
    token = cluster.api.get_reply("/v1/tokens", {"name": "former", "role": "admin"})["token"]
    (anna,) = cluster.start_recorded_headsets("north", "Anna")
    control, relay = cluster.controls[0], cluster.relays[0]
    time.sleep(1)
    control.save_disk("old"), relay.save_disk("old")
    cluster.relays[1].save_disk("old")
    cluster.run_ctl("token", "revoke", "former")
    time.sleep(2)
    assert cluster.api.send_request(control, "/v1/alerts", token=token)[0] == 401
    [node.kill_process() for node in cluster.nodes.values()]
    (
        control.start_process("old"),
        relay.start_process("rebooted" if is_control else get_case("empty")),
    )
    if "--site" in sys.argv:
        cluster.relays[1].start_process("old")
    time.sleep(7)
    anna.run_command("emergency")
    time.sleep(3)
    replies = {
        path: cluster.api.send_request(control, path, token=token)
        for path in ("/v1/alerts", "/v1/status", "/v1/users?stale=true")
    }
    [print(path, str(reply)[:250]) for path, reply in replies.items()]
    alerts = replies["/v1/alerts"][1] if replies["/v1/alerts"][0] == 200 else []
    [
        print(
            "acknowledge:",
            cluster.try_ctl("--token", token, "alert", "acknowledge", alert["id"]).returncode,
        )
        for alert in alerts
    ]
    return (
        any(status == 200 for status, _ in replies.values())
        and "the revoked token is accepted again"
    )


run_scenario(run_test)
