"""The median of the control clocks steps by 10 s during a burst. Its recording must have no pause.

--control restarts the second control node with its clock unchanged."""

import os
import signal
import time
from itertools import pairwise

from testbed import ONE_SITE, find_tone_intervals, run_scenario

STEP_S = 10


def step_cluster_time(cluster, is_control):
    cluster.start_sites(ONE_SITE)

    def restart_node(name, offset_s):
        cluster.stop_node(name, signal.SIGTERM)
        cluster.start_node(name, clock_offset=f"+{offset_s}s")
        cluster.wait_for_changes(f"after-{name}")

    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    restart_node("control-1", STEP_S)
    pressed_at = time.time()
    anna.run_command("press")
    time.sleep(3)
    restart_node("control-2", 0 if is_control else STEP_S)
    time.sleep(12)
    anna.run_command("release")
    until_s = time.time() + (0 if is_control else STEP_S)
    time.sleep(4)
    _, path = cluster.export_recording("Crane 4", pressed_at - 1, until_s)
    tones = find_tone_intervals(path, 700)
    assert tones, "the speech was not recorded"
    if any(start_s - end_s > STEP_S - 1 for (_, end_s), (start_s, _) in pairwise(tones)):
        return f"a continuous tone is exported as the intervals {tones}"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(step_cluster_time)
