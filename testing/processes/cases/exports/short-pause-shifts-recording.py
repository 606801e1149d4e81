"""A talker's headset and microphone pause for 0.2 s within a burst. The recording must keep the
interval between a tone before the pause and one after it.

--control omits the pause."""

import os
import signal
import statistics
import time

from testbed import ONE_SITE, find_tone_intervals, run_scenario
from testbed.live_headset import LiveHeadset

PAUSE_S = 0.2
SAMPLE_COUNT = 3
MAX_BURST_COUNT = 20


def measure_shift(cluster, talker, is_paused):
    """Returns by how many seconds the later tone is early, or None if a tone is missing."""
    talker.frequency_hz = 500
    talker.run_command("press")
    time.sleep(1)
    talker.frequency_hz, first_at = 900, time.time()
    time.sleep(0.5)
    if is_paused:
        talker.is_stalled = True
        talker.process.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_S)
    talker.process.send_signal(signal.SIGCONT)
    talker.is_stalled = False
    time.sleep(1)
    talker.frequency_hz, second_at = 1300, time.time()
    time.sleep(1)
    talker.run_command("release")
    time.sleep(2)
    _, path = cluster.export_recording("Crane 4", first_at - 1, second_at + 1)
    first, second = (find_tone_intervals(path, frequency_hz) for frequency_hz in (900, 1300))
    print("exported tones:", first, second)
    return second_at - first_at - (second[0][0] - first[0][0]) if first and second else None


def pause_talker(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=500, headset_type=LiveHeadset)
    shifts_s = []
    for _ in range(MAX_BURST_COUNT):
        if (shift_s := measure_shift(cluster, anna, not is_control)) is not None:
            shifts_s.append(round(shift_s, 2))
        if len(shifts_s) == SAMPLE_COUNT:
            break
    print("shifts in seconds:", shifts_s)
    if abs(statistics.median(shifts_s)) > PAUSE_S / 2:
        return f"speech after a pause of {PAUSE_S} s is exported early by {shifts_s} s"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(pause_talker)
