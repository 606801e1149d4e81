"""Dora, a dispatcher, and Ben each have two enrolled headsets. Their call falls silent, and both
hear `call_ended`. Anna then raises an emergency, and Dora's `answer` must reach Anna.

--control gives Ben one headset. --case off gives him one too, which loses power in the call."""

import sys
import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    dora = cluster.create_personal_headset("Dora", ["Gang 2"], ["--dispatcher"]).start_process()
    ben = cluster.create_personal_headset("Ben", ["Gang 2"]).start_process()
    anna = cluster.create_personal_headset("Anna", ["Gang 1"]).start_process()
    for name in ["Dora"] if is_control or "off" in sys.argv else ["Dora", "Ben"]:
        cluster.run_ctl("user", "credentials", name, "--output", f"{name}-spare.json")
    dora.run_command("call Ben")
    assert ben.wait_for_event("call_changed", state="ringing"), "the call does not ring"
    ben.run_command("answer")
    assert dora.wait_for_event("call_changed", state="active"), "the call is not answered"
    dora.send_burst()
    if "off" in sys.argv:
        ben.kill_process()
    assert dora.wait_for_event("cue", timeout_s=40, cue="call_ended"), "the call does not end"
    time.sleep(5)
    anna.run_command("emergency")
    assert dora.wait_for_event("emergency", user="Anna"), "Dora has no alert"
    assert wait_until(lambda: any(row["emergency_of"] for row in dora.get_status()["channels"]), 15)
    anna_index, ben_index, dora_index = (len(headset.events) for headset in (anna, ben, dora))
    dora.run_command("answer")
    dora.run_command("press")
    if not anna.wait_for_event("talker_started", start_index=anna_index, timeout_s=4):
        heard = [
            event["channel"] for event in ben.find_events("talker_started", start_index=ben_index)
        ]
        return (
            f"Anna does not hear Dora's answer, and Ben hears {heard};"
            f" Dora's cues: {dora.list_cues(start_index=dora_index)}"
        )


run_scenario(run_test)
