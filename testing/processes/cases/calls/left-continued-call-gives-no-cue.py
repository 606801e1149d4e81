"""Dora must get a cue when she talks in a call that Anna has left.
 Anna hangs up out of coverage and swaps her battery, Dora's spare device
gets a new holder, and the control nodes stop. --control omits the new holder."""

import time

from testbed import CONTROLS, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    desk = cluster.create_personal_headset("Dora", ["Gang 2"], ["--badge", "D1"]).start_process()
    anna = cluster.create_personal_headset("Anna", ["Gang 1"]).start_process()
    cluster.add_user("Ben", ["Gang 2"], ["--badge", "B1"])
    pooled = cluster.create_pooled_headset("A17").start_process()
    pooled.sign_in("D1")
    time.sleep(2)
    desk.run_command("call Anna")
    assert anna.wait_for_event("call_changed", state="ringing")
    anna.run_command("answer")
    time.sleep(1)
    anna.set_link(False)
    anna.run_command("hang-up")
    time.sleep(1)
    anna.kill_process()
    if not is_control:
        pooled.sign_in("B1")
    time.sleep(1)
    for name in CONTROLS:
        cluster.stop_node(name)
    anna.set_link(True)
    anna.start_process()
    time.sleep(10)
    anna_index, desk_index = len(anna.events), len(desk.events)
    desk.send_burst(3)
    print(desk.events[desk_index:])
    assert not anna.find_events("talker_started", start_index=anna_index)
    return (
        not {"not_heard", "no_listeners"} & set(desk.list_cues(start_index=desk_index))
        and "Dora is not heard, and gets no cue"
    )


run_scenario(run_case)
