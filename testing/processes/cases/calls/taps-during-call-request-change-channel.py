"""Three taps select a channel only if none is selected. Anna taps while her call waits for a
control majority; `--control` taps twice."""

import os
import struct
import time

from testbed import CONTROLS, run_scenario, wait_until

EV_KEY, KEY_F1 = 1, 59


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    os.mkfifo(cluster.directory / "button")
    button = os.open(cluster.directory / "button", os.O_RDWR)
    cluster.add_user("Ben")
    anna = cluster.create_personal_headset(
        "Anna", ["Gang 1", "Gang 2"], options=["--button", "talk=button:KEY_F1"]
    ).start_process()
    anna.run_command("channel Gang 2")
    for name in CONTROLS[:2]:
        cluster.stop_node(name)
    start_index = len(anna.events)
    anna.run_command("call Ben")
    for value in [1, 0] * (2 if is_control else 3):
        os.write(button, struct.pack("qqHHi", 0, 0, EV_KEY, KEY_F1, value))
        time.sleep(0.1)
    selected = wait_until(anna.get_selected_channels, 15)
    assert selected, "Anna has no talk channel after the call's timeout"
    if selected != ["Gang 2"]:
        time.sleep(4)
        cues = anna.list_cues(start_index=start_index)
        return f"the taps replaced Gang 2 with {selected}; cues: {cues}"


run_scenario(run_test)
