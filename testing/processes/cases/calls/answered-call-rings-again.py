"""Ben, who has two enrolled headsets, answers a call after the control majority is lost. After
30 s of silence it must end, and not ring again. --control gives him one headset."""

import time

from testbed import CONTROLS, run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    anna = cluster.create_personal_headset("Anna", ["Gang 1"]).start_process()
    ben = cluster.create_personal_headset("Ben", ["Gang 2"]).start_process()
    if not is_control:
        cluster.run_ctl("user", "credentials", "Ben", "--output", "Ben-spare.json")
    anna.run_command("call Ben")
    assert ben.wait_for_event("call_changed", state="ringing"), "the call does not ring"
    for name in CONTROLS[:2]:
        cluster.stop_node(name)
    ben.run_command("answer")
    ben.send_burst()
    assert anna.find_events("talker_started", channel="private call"), "Anna does not hear Ben"
    start_index = len(ben.events)
    assert ben.wait_for_event("cue", start_index=start_index, timeout_s=40, cue="call_ended"), (
        "the call does not end"
    )
    if ben.wait_for_event("cue", start_index=start_index, timeout_s=5, cue="incoming_call"):
        time.sleep(35)
        return f"the call rings again; Ben's cues: {ben.list_cues(start_index=start_index)}"


run_scenario(run_test)
