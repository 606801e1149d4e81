"""A call continues through a rename, a restore and a rotation of the CA. Without any control node,
a restarted bridge takes new calls, and a second bridge gives its caller another slot. The names
appear when the control nodes return, and a dead bridge's calls end."""

import time

from testbed import CONTROLS, run_scenario, wait_until
from testbed.telephone import (
    Softphone,
    add_line,
    find_missing_audio,
    list_calls,
    start_telephone_cluster,
    wait_for_lines,
)

SETTINGS = 'peers = [{ address = "127.3.1.0/24" }]'
SECOND_HOST = "127.3.0.3"


def list_callers(cluster):
    return sorted(call["user"] for call in list_calls(cluster))


def run_test(cluster, _):
    second = cluster.declare_node("bridge-2", "north")
    first = start_telephone_cluster(cluster, SETTINGS, ["Gate"], control_count=3)
    with (second.directory / "node.toml").open("a") as file:
        file.write(f'\n[bridge.sip]\nlisten = "{SECOND_HOST}:5060"\n{SETTINGS}')
    second.kill_process()
    second.start_process()
    add_line(cluster, "700", "--channel", "Gate")
    anna = cluster.create_personal_headset("Anna", ["Gate"], talk_mode="open", is_recorded=True)
    anna.start_process()
    wait_for_lines(cluster)
    cluster.run_ctl("backup", "--output", "port.backup")
    jan, bo = Softphone(cluster, "Jan"), Softphone(cluster, "Bo")
    assert jan.dial_number("700") is None, "the call is not answered"

    for arguments, line in [
        (["line", "update", "Line 700", "--name", "Desk"], "Desk"),
        (["restore", "port.backup", "--confirm"], "Line 700"),
        (["ca", "rotate", "--timeout-ms", "60000"], "Line 700"),
    ]:
        cluster.run_ctl(*arguments)

        def has_name(line=line):
            return [caller.split(" #")[0] for caller in list_callers(cluster)] == [line]

        if not wait_until(has_name):
            return f"after {arguments}, the callers are {list_callers(cluster)}"
        if failure := find_missing_audio(jan, anna):
            return f"after {arguments}, {failure}"
    jan.send_command("hangup")
    assert wait_until(lambda: not list_callers(cluster)), "the call does not end"
    time.sleep(1)

    for name in [*CONTROLS, first.name]:
        cluster.stop_node(name)
    first.start_process()
    assert wait_until(lambda: first.get_monitoring("/readyz")[0] == 200), (
        "the bridge does not start"
    )
    if failure := jan.dial_number("700") or find_missing_audio(jan, anna):
        return f"without control nodes: {failure}"
    if failure := bo.dial_number("700", host=SECOND_HOST):
        return f"without control nodes, the second bridge: {failure}"
    for name in CONTROLS:
        cluster.start_node(name)
    cluster.wait_for_changes("Yard")
    if not wait_until(
        lambda: sorted(call["name"] for call in list_calls(cluster)) == ["Bo", "Jan"]
    ):
        return f"after the control nodes' return, the callers are {list_callers(cluster)}"
    first.kill_process()
    if not wait_until(lambda: [call["name"] for call in list_calls(cluster)] == ["Bo"], 60):
        return f"after a bridge's crash, the callers are {list_callers(cluster)}"
    if failure := find_missing_audio(bo, anna):
        return failure
    cluster.run_ctl("node", "remove", second.name, "--confirm")
    if not bo.wait_for_event("CALL_CLOSED"):
        return "a removed bridge keeps its call"
    if not wait_until(lambda: second.get_monitoring("/readyz")[0] == 503):
        return "a removed bridge stays ready"


run_scenario(run_test)
