"""An escalated emergency rings although callers fill its line and the bridge. A number that no
bridge allows is refused, or is a problem if it becomes so later. A call ends with its channel."""

import time

from testbed import require, run_scenario, wait_until
from testbed.telephone import (
    Softphone,
    add_line,
    list_calls,
    list_lines,
    start_telephone_cluster,
    wait_for_lines,
)

SETTINGS = """peers = [{ address = "127.3.1.0/24" }]
max_calls = 2
pbx = { address = "127.3.1.1:5060", username = "bridge", allowed_prefixes = ["40"] }"""


def run_test(cluster, _):
    bridge = start_telephone_cluster(cluster, SETTINGS, ["Gate", "Yard"])
    security, jan, bo = (Softphone(cluster, name) for name in ("Security", "Jan", "Bo"))
    add_line(cluster, "700", "--channel", "Gate", "--max-calls", "1")
    add_line(cluster, "701", "--channel", "Yard")
    wait_for_lines(cluster)
    update = ["line", "update", "Line 700", "--emergency-number"]
    if "allowed_prefixes" not in cluster.try_ctl(*update, "112").stderr:
        return "an emergency number that no bridge allows is accepted"
    cluster.run_ctl(*update, security.number)
    cluster.run_ctl("site", "update", "north", "--escalation-timeout", "1")
    anna = cluster.create_personal_headset("Anna", ["Gate"]).start_process()
    assert jan.dial_number("700") is None, "the call is not answered"
    if not str(bo.dial_number("700")).startswith("486") or list_lines(cluster)[0]["max_calls"] != 1:
        return "the emergency slot is open to callers"
    if "limit" not in cluster.try_ctl("line", "dial", "4099", "--line", "Line 700").stderr:
        return "the emergency slot is open to dispatchers"
    assert bo.dial_number("701") is None, "the call is not answered"

    anna.run_command("emergency")
    if not security.wait_for_event("CALL_INCOMING"):
        return f"the number does not ring: {list_lines(cluster)}"
    if not {"Jan", "Bo"} < {call["name"] for call in list_calls(cluster)}:
        return f"the emergency has ended a call: {list_calls(cluster)}"
    cluster.run_ctl("alert", "acknowledge", cluster.get_json("alert", "list")[0]["id"])

    start_index, start = len(bo.events), time.time()
    cluster.run_ctl("channel", "remove", "Yard", "--confirm")
    # A bridge itself ends a call that has been in no channel for 15 s.
    if not bo.wait_for_event("CALL_CLOSED", start_index) or time.time() - start > 14:
        return "a call outlasts its channel"

    cluster.run_ctl("line", "remove", "Line 701")
    bridge.kill_process()
    path = bridge.directory / "node.toml"
    path.write_text(path.read_text().replace('["40"]', '["50"]'))
    bridge.start_process()
    require(lambda: not list_calls(cluster), "the end of the calls")
    if not wait_until(lambda: "cannot ring for an emergency" in cluster.try_ctl("status").stdout):
        return "an emergency number that no bridge allows any more is no problem"


run_scenario(run_test)
