"""An extension rings a person's headset, and a dispatcher dials a number into a private call. Each
side's hang-up ends the other."""

from testbed import run_scenario, wait_until
from testbed.telephone import (
    BRIDGE_HOST,
    Softphone,
    add_line,
    find_missing_audio,
    start_telephone_cluster,
    wait_for_lines,
)

# The telephone is the trunk's other end.
SETTINGS = 'pbx = { address = "127.3.1.1:5060", username = "bridge", allowed_prefixes = ["4"] }'


def run_test(cluster, _is_control):
    start_telephone_cluster(cluster, SETTINGS, ["Gate"])
    anna = cluster.create_personal_headset("Anna", ["Gate"], talk_mode="open", is_recorded=True)
    anna.start_process()
    add_line(cluster, "700", "--user", "Anna")
    wait_for_lines(cluster)
    phone = Softphone(cluster, "Office", "answermode=auto")

    for is_incoming in (True, False):
        headset_index, phone_index = len(anna.events), len(phone.events)
        if is_incoming:
            phone.send_command("dial", f"sip:700@{BRIDGE_HOST}")
        else:
            cluster.run_ctl("line", "dial", phone.number, "--user", "Anna")
        if not anna.wait_for_event("call_changed", start_index=headset_index, state="ringing"):
            return f"the headset does not ring; is_incoming={is_incoming}"
        kinds = [event.get("type") for event in phone.events[phone_index:]]
        if is_incoming and "CALL_ESTABLISHED" in kinds:
            return "the bridge answers before the person does"
        anna.run_command("answer")
        if failure := find_missing_audio(phone, anna):
            return f"{failure}; is_incoming={is_incoming}"
        if is_incoming:
            anna.run_command("hang-up")
        else:
            phone.send_command("hangup")
        if not phone.wait_for_event("CALL_CLOSED", phone_index):
            return "the person's hang-up does not end the telephone's call"
        if not wait_until(lambda: not anna.get_status()["call"]):
            return "the telephone's hang-up does not end the person's call"

    phone_index, headset_index = len(phone.events), len(anna.events)
    phone.send_command("dial", f"sip:700@{BRIDGE_HOST}")
    anna.require_event("call_changed", start_index=headset_index, state="ringing")
    anna.run_command("hang-up")
    event = phone.wait_for_event("CALL_CLOSED", phone_index)
    if not event or not event["param"].startswith("480"):
        return f"a declined call ends with {event}"


run_scenario(run_test)
