"""A call on a personal headset ends only as promised. `--control` signs Dora out of A17 before
the call."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    desk = cluster.create_personal_headset("Dora", ["Gang 2"], ["--badge", "D1"]).start_process()
    anna = cluster.create_personal_headset("Anna", ["Gang 1"], talk_mode="open").start_process()
    carl = cluster.create_personal_headset("Carl", ["Gang 1"]).start_process()
    cluster.add_user("Ben", ["Gang 2"], ["--badge", "B1"])
    pooled = cluster.create_pooled_headset("A17").start_process()
    pooled.sign_in("D1")
    if is_control:
        pooled.run_command("sign-out")
    time.sleep(1)
    desk.run_command("call Anna")
    assert anna.wait_for_event("call_changed", state="ringing"), "Anna's headset does not ring"
    anna.run_command("answer")
    time.sleep(2)
    start_index = len(carl.events)
    pooled.sign_in("B1")
    time.sleep(2)
    heard = carl.find_events("talker_started", start_index=start_index)
    print("call", desk.get_status()["call"], "Carl heard", heard)
    if desk.get_status()["call"] is None:
        return (
            "Ben's sign-in on A17 ended the call between two personal headsets; Anna's crew heard"
            f" her: {bool(heard)}"
        )


run_scenario(run_test)
