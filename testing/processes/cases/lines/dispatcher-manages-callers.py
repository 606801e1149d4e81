"""Two callers on one line have their names in the audit log and in a recording. A mute silences one
of them, and ends with the call. A dial or a call is refused near a safety-critical channel."""

import json
import time

from testbed import run_scenario, select_events, wait_until
from testbed.telephone import (
    Softphone,
    add_line,
    list_calls,
    list_talkers,
    start_telephone_cluster,
)

NAMES = ["Jan Berg", "=1+1 <b>Bo</b>"]

SETTINGS = """peers = [{ address = "127.3.1.0/24" }]
pbx = { address = "127.3.1.1:5060", username = "bridge", allowed_prefixes = ["40"] }"""


def check_safety_refusals(cluster, caller):
    cluster.run_ctl("channel", "add", "Lift", "--safety-critical")
    cluster.run_ctl("patch", "add", "Lift", "Yard")
    for arguments in [
        ["line", "add", "Lift phone", "--extension", "701", "--channel", "Lift"],
        ["line", "update", "Line 700", "--channel", "Yard"],
        ["line", "dial", "4001", "--channel", "Lift"],
        ["join", caller, "Lift", "--listen-only"],
        ["move", caller, "--from", "Gate", "--to", "Yard"],
        ["patch", "add", "Gate", "Yard"],
        ["channel", "update", "Gate", "--safety-critical", "true"],
    ]:
        result = cluster.try_ctl(*arguments, "--confirm")
        if result.returncode != 1 or "cannot be supervised" not in result.stderr:
            return f"ctl {arguments} gives {result.returncode}: {result.stderr}"


def run_test(cluster, _):
    cluster.declare_node("recorder-1", "north")
    start_telephone_cluster(cluster, SETTINGS, ["Yard"])
    cluster.run_ctl("channel", "add", "Gate", "--recorded")
    anna = cluster.create_personal_headset("Anna", ["Gate"], talk_mode="off").start_process()
    start, phones = time.time(), [Softphone(cluster, name) for name in NAMES]
    assert cluster.wait_for_health(), "a node is not healthy"
    # The first call follows at once, because this returns only when the bridge has the line.
    add_line(cluster, "700", "--channel", "Gate")
    callers = [f"Line 700 #{i + 1}: {phone.name} {phone.number}" for i, phone in enumerate(phones)]
    for phone, caller in zip(phones, callers, strict=True):
        assert phone.dial_number("700") is None, "the call is not answered"
        if not anna.wait_for_event("talker_started", talker=caller):
            return f"Anna does not hear {caller}: {anna.find_events('talker_started')}"
    members = [member["name"] for member in cluster.get_json("channel", "show", "Gate")["members"]]
    if sorted(members) != ["Anna", *callers]:
        return f"the channel lists {members}"
    if failure := check_safety_refusals(cluster, callers[0]):
        return failure

    cluster.run_ctl("mute", callers[0], "--wait")
    time.sleep(0.5)
    muted_at = time.time()
    if not anna.wait_for_event("talker_started", muted_at, talker=callers[1], timeout_s=40):
        return "the mute silences the other caller too"
    if anna.find_events("talker_started", muted_at, talker=callers[0]):
        return "the muted caller is heard"
    cluster.run_ctl("unmute", callers[0])
    if not wait_until(lambda: callers[0] in [talker["name"] for talker in list_talkers(anna)]):
        return "the caller is not heard after the unmute"
    cluster.run_ctl("mute", callers[0])
    for phone in phones:
        cluster.run_ctl("line", "drop", phone.name)
    assert wait_until(lambda: len(cluster.get_json("user", "list")) == 2), "the calls do not end"
    if list_calls(cluster) or cluster.get_json("user", "show", "Line 700")["muted"]:
        return "a mute outlasts its call"

    audit = json.dumps(cluster.get_json("audit", "--search", NAMES[0]))
    if any(f"{verb} the telephone call of {callers[0]}" not in audit for verb in ("take", "drop")):
        return f"the audit log lacks the call: {audit}"

    def list_recorded_talkers():
        bursts = select_events(cluster.get_timeline("Gate", start, time.time()), "burst")
        return sorted({burst["user"] for burst in bursts})

    if not wait_until(lambda: list_recorded_talkers() == callers, interval_s=0.5):
        return f"the recording names {list_recorded_talkers()}"


run_scenario(run_test)
