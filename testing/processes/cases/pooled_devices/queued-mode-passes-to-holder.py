"""On a vacant pooled device with 100 ms of input latency, `mode open` precedes a badge by 20 ms.
The new holder must start with push-to-talk.

--control waits 1 s between the two commands."""

import time

from testbed import run_scenario
from testbed.library_headset import LibraryHeadset


def run_test(cluster, is_control):
    cluster.start_cluster(["north"])
    cluster.create_routes(dict.fromkeys(["Anna", "Ben"], "north"), {"Yard": (["Anna", "Ben"], {})})
    cluster.run_ctl("user", "update", "Anna", "--badge", "04A2B9C1")
    cluster.run_ctl("device", "add", "A17", "--site", "north")
    device = cluster.create_headset("A17", headset_type=LibraryHeadset, input_latency_us=100_000)
    device.start_process(waits_until_ready=False)
    listener = cluster.start_headset("Ben", "off", is_recorded=True)
    time.sleep(3)
    device.write_command("mode open")
    time.sleep(1 if is_control else 0.02)
    device.sign_in("04A2B9C1")
    time.sleep(2)
    talk_mode = device.get_status()["talk_mode"]
    if talk_mode != "ptt":
        is_audible = bool(listener.find_events("talker_started"))
        return f"Anna's talk_mode is {talk_mode}; Ben hears her with no press: {is_audible}"


run_scenario(run_test)
