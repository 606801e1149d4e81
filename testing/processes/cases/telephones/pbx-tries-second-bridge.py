"""With the Kamailio routes of docs/bridge.md, a new call reaches the second bridge within 5 s while
the first is drained, and after it has crashed."""

import time

from testbed import run_scenario, wait_until
from testbed.telephone import (
    PBX_HOST,
    Softphone,
    add_line,
    find_missing_audio,
    list_calls,
    start_pbx,
    start_telephone_cluster,
    wait_for_lines,
)

SETTINGS = f'pbx = {{ address = "{PBX_HOST}:5060", username = "bridge" }}'
MAX_ANSWER_S = 5


def run_test(cluster, _is_control):
    first = start_telephone_cluster(cluster, SETTINGS, ["Gate"], bridge_count=2)
    add_line(cluster, "800", "--channel", "Gate")
    anna = cluster.create_personal_headset("Anna", ["Gate"], talk_mode="open", is_recorded=True)
    anna.start_process()
    wait_for_lines(cluster)
    start_pbx(cluster)
    phone = Softphone(cluster, "Office", "auth_pass=secret", host=PBX_HOST)

    def check_call(expected_bridge):
        dialled_at = time.monotonic()
        failure = phone.dial_number("800", PBX_HOST)
        if (answer_s := time.monotonic() - dialled_at) > MAX_ANSWER_S:
            return f"the answer took {answer_s:.1f} s"
        if failure := failure or find_missing_audio(phone, anna):
            return failure
        if (bridges := [call["bridge"] for call in list_calls(cluster)]) != [expected_bridge]:
            return f"the call is at {bridges}"
        cluster.print_step(f"{expected_bridge} answered after {answer_s:.2f} s")
        phone.send_command("hangup")
        assert wait_until(lambda: not list_calls(cluster)), "the call does not end"

    if failure := check_call("bridge-1"):
        return failure
    cluster.run_ctl("node", "drain", "bridge-1")
    assert wait_until(lambda: first.get_monitoring("/readyz")[0] == 503), "it does not drain"
    if failure := check_call("bridge-2"):
        return f"during a drain, {failure}"
    first.kill_process()
    if failure := check_call("bridge-2"):
        return f"after a crash, {failure}"


run_scenario(run_test)
