"""An escalated emergency rings a line's number once, with a siren. A caller in the sender's channel
does not count as someone who hears the emergency, and is on no roll call."""

import time

from testbed import run_scenario, wait_until
from testbed.telephone import (
    Softphone,
    add_line,
    find_missing_audio,
    list_calls,
    start_telephone_cluster,
    wait_for_lines,
)

SETTINGS = """peers = [{ address = "127.3.1.0/24" }]
pbx = { address = "127.3.1.1:5060", username = "bridge", allowed_prefixes = ["40"] }"""


def run_test(cluster, _):
    start_telephone_cluster(cluster, SETTINGS, ["Gate"])
    security, visitor = Softphone(cluster, "Security"), Softphone(cluster, "Visitor")
    add_line(cluster, "700", "--channel", "Gate", "--emergency-number", security.number)
    cluster.run_ctl("site", "update", "north", "--escalation-timeout", "3")
    anna = cluster.create_personal_headset("Anna", ["Gate"], talk_mode="open", is_recorded=True)
    anna.start_process()
    wait_for_lines(cluster)
    assert visitor.dial_number("700") is None, "the call is not answered"

    cluster.run_ctl("evacuation", "start", "north", "--drill")
    anna.require_event("evacuation_started")
    time.sleep(2)
    names = [
        row["name"] for row in cluster.get_json("evacuation", "status", "north")["unconfirmed"]
    ]
    if names != ["Anna"]:
        return f"the roll call has {names}"
    cluster.run_ctl("evacuation", "end", "north", "--confirm")
    anna.require_event("evacuation_ended")

    raised_at = time.time()
    anna.run_command("emergency")
    if not wait_until(lambda: "emergency_unheard" in cluster.get_problem_kinds()):
        return "a caller counts as the sender's crew"
    visitor.send_command("hangup")
    if not security.wait_for_event("CALL_INCOMING") or time.time() - raised_at < 3:
        return "the number does not ring at the escalation"
    security.send_command("accept")
    if not wait_until(lambda: [call["dialling"] for call in list_calls(cluster)] == [False]):
        return f"after the answer, the calls are {list_calls(cluster)}"
    if "Emergency Anna" not in list_calls(cluster)[0]["user"]:
        return f"the call does not name the sender: {list_calls(cluster)}"
    cluster.run_ctl("alert", "acknowledge", cluster.get_json("alert", "list")[0]["id"])
    if failure := find_missing_audio(security, anna):
        return failure
    security.send_command("hangup")
    time.sleep(2)
    if [event.get("type") for event in security.events].count("CALL_INCOMING") != 1:
        return "the number rings again"


run_scenario(run_test)
