"""The median of the control clocks steps by 10 s during a burst. Its recording must have no pause.

--control restarts the second control node with its clock unchanged."""

import os
import signal
import time
from itertools import pairwise

from recording_cluster import find_tone_intervals, run_scenario

STEP_S = 10


def step_cluster_time(cluster, is_control):
    def restart_node(name, offset_s):
        cluster.stop_node(name, signal.SIGTERM)
        cluster.start_node(name, f"+{offset_s}s")
        cluster.wait_for_changes(f"after-{name}")

    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_user("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", 700, ["--talk", "ptt"])
    restart_node("control-1", STEP_S)
    pressed_at = time.time()
    anna.send_command("press")
    time.sleep(3)
    restart_node("control-2", 0 if is_control else STEP_S)
    time.sleep(12)
    anna.send_command("release")
    until_s = time.time() + (0 if is_control else STEP_S)
    time.sleep(4)
    _, path = cluster.export_recording("Crane 4", pressed_at - 1, until_s)
    tones = find_tone_intervals(path, 700)
    assert tones, "the speech was not recorded"
    if any(start_s - end_s > STEP_S - 1 for (_, end_s), (start_s, _) in pairwise(tones)):
        return f"a continuous tone is exported as the intervals {tones}"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(step_cluster_time)
