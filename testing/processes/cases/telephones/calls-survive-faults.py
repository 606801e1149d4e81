"""The calls of SIPp and baresip survive a relay's crash and the loss of the control majority. The
bridge refuses calls above `max_calls`, ends one whose RTP stops, and hangs up when it stops."""

import json
import signal

from testbed import run_scenario, wait_until
from testbed.telephone import (
    Softphone,
    add_line,
    find_missing_audio,
    list_calls,
    start_sipp,
    start_telephone_cluster,
    wait_for_lines,
)

SETTINGS = 'peers = [{ address = "127.3.1.0/24" }]\nmax_calls = 7\nrtp_timeout_s = 5'


def run_test(cluster, _is_control):
    bridge = start_telephone_cluster(cluster, SETTINGS, ["Gate", "Yard"], control_count=3)
    add_line(cluster, "700", "--channel", "Gate")
    add_line(cluster, "701", "--channel", "Yard")
    anna = cluster.create_personal_headset("Anna", ["Gate"], talk_mode="open", is_recorded=True)
    anna.start_process()
    wait_for_lines(cluster)

    def count_calls():
        return json.loads(bridge.get_monitoring("/status")[1])["call_count"]

    if start_sipp(cluster, ["701"] * 12, 1, "-l", "4", "-t", "t1").wait(60):
        return "some of SIPp's short calls over TCP failed"
    assert wait_until(lambda: not list_calls(cluster)), "calls remain after SIPp's BYE"
    phone = Softphone(cluster, "Gate house")
    assert phone.dial_number("700") is None, "the call is not answered"
    sipp = start_sipp(cluster, ["701"] * 6, 600)
    assert wait_until(lambda: len(list_calls(cluster)) == 7), list_calls(cluster)
    if "503" not in str(outcome := Softphone(cluster, "Eighth").dial_number("700")):
        return f"a call above max_calls has the outcome {outcome}"

    for name in ("north-1", "control-1", "control-2"):
        cluster.stop_node(name)
    if failure := find_missing_audio(phone, anna):
        return f"after the crashes, {failure}"
    cluster.start_node("north-1")
    assert wait_until(lambda: cluster.nodes["north-1"].get_monitoring("/readyz")[0] == 200)
    cluster.stop_node("north-2")
    if failure := find_missing_audio(phone, anna):
        return f"after the second relay's crash, {failure}"
    if count_calls() != 7 or sipp.poll() is not None:
        return f"{count_calls()} of 7 calls remain"

    sipp.kill()
    if not wait_until(lambda: count_calls() == 1):
        return f"{count_calls()} calls remain after the RTP of all but one has stopped"
    bridge.kill_process(signal.SIGTERM)
    event = phone.wait_for_event("CALL_CLOSED")
    if not event or bridge.process.returncode:
        return f"the bridge exited with {bridge.process.returncode}, and the telephone saw {event}"


run_scenario(run_test)
