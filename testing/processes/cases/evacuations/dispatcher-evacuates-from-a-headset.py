"""With every control node dead, a dispatcher's headset starts, addresses and ends an evacuation.
A vacant device hears it, and a headset that restarts with no link plays the stored message."""

import time
import wave
from types import SimpleNamespace

from testbed import require, run_scenario, wait_until
from testbed.audio import generate_tone
from testbed.roll_call import check_states, list_audit_verbs

MESSAGE = SimpleNamespace(frequency_hz=2500)


def is_heard(listener, talker):
    start = time.time()
    return wait_until(lambda: listener.measure_audible_s(talker, start, time.time()) > 0.5, 60, 0.5)


def run_test(cluster, _):
    cluster.start_cluster()
    cluster.add_crew("Gang", "north", "Anna", "Dora")
    cluster.run_ctl("user", "update", "Dora", "--dispatcher=true")
    with wave.open(str(cluster.directory / "message.wav"), "wb") as file:
        file.setparams((1, 2, 48_000, 0, "NONE", ""))
        file.writeframes(generate_tone(MESSAGE.frequency_hz, 48_000))
    cluster.run_ctl("evacuation", "message", "north", "message.wav")
    [anna] = cluster.start_recorded_headsets("north", "Anna", talk_mode="off")
    dora = cluster.start_headset("Dora", frequency_hz=1800)
    vacant = cluster.create_pooled_headset("Rack 1", talk_mode="off", is_recorded=True)
    vacant.start_process()
    message_path = anna.state_path.with_name(f"{anna.state_path.name}.evacuation")
    require(message_path.exists, "the headset has stored the message")
    for node in cluster.controls:
        cluster.stop_node(node.name)

    if "only a dispatcher" not in anna.run_command("start-evacuation").get("message", ""):
        return "a worker's start was not refused"
    dora.run_command("start-evacuation North")
    for headset in [anna, dora, vacant]:
        headset.require_event("evacuation_started", site="north", started_by="Dora", is_drill=False)
    require(lambda: dora.run_command("address-evacuation")["event"] == "done", "Dora has the route")
    dora.run_command("press")
    if not all(is_heard(headset, dora) for headset in [anna, vacant]):
        return "a device did not play the dispatcher's voice"
    dora.run_command("release")

    anna.set_link(False)
    anna.run_command("confirm-evacuation")
    anna.kill_process()
    anna.start_process(waits_until_ready=False)
    if not is_heard(anna, MESSAGE):
        return "the restarted headset did not play the message"
    anna.set_link(True)
    for node in cluster.controls:
        cluster.start_node(node.name)
    expected = {"Anna": "confirmed", "Dora": "played", "Rack 1": "played"}
    if failure := check_states(cluster, "north", expected, "after the control nodes' return"):
        return failure
    dora.run_command("end-evacuation")
    for headset in [anna, dora, vacant]:
        headset.require_event("evacuation_ended", ended_by="Dora")
    if dora.get_selected_channels() != ["Gang"]:
        return f"after the all-clear, the dispatcher talks on {dora.get_selected_channels()}"
    if not wait_until(
        lambda: list_audit_verbs(cluster)[1:] == [("Dora", "start"), ("Dora", "end")]
    ):
        return f"the audit log has {list_audit_verbs(cluster)}"


run_scenario(run_test)
