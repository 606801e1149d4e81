"""Recording is turned on during Anna's burst, which Bo plays whole. `explain` must not say that he
played only a part of it.

--control turns it on before the burst."""

import re
import time

from testbed import ONE_SITE, format_time, run_scenario


def enable_recording(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": is_control})
    cluster.add_member("Anna", "Crane 4")
    cluster.add_member("Bo", "Crane 4")
    anna, bo = cluster.start_headset("Anna", frequency_hz=700), cluster.start_headset("Bo", "off")
    time.sleep(3)
    anna.run_command("press")
    pressed_at = time.time()
    time.sleep(3)
    cluster.run_ctl("channel", "update", "Crane 4", "--recorded", "true")
    time.sleep(1)
    anna.run_command("release")
    time.sleep(6)
    played_count = bo.run_command("status")["counters"]["played_frame_count"]
    text = cluster.try_ctl("explain", "Anna", "Bo", "--at", format_time(pressed_at + 1)).stdout
    match = re.search(r"played (\d+) of (\d+) frames", text)
    if match and int(match[1]) < min(played_count, int(match[2])) - 25:
        return f"Bo played {played_count} frames, but explain says {match[0]!r}"
    return None


run_scenario(enable_recording)
