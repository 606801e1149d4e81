"""Recording is turned on during Anna's burst, which Bo plays whole. `explain` must not say that he
played only a part of it.

--control turns it on before the burst."""

import re
import time

from recording_cluster import format_time, run_scenario


def enable_recording(cluster, is_control):
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": is_control})
    cluster.add_user("Anna", "Crane 4")
    cluster.add_user("Bo", "Crane 4")
    anna, bo = cluster.start_headset("Anna", 700, ["--talk", "ptt"]), cluster.start_headset("Bo")
    time.sleep(3)
    anna.send_command("press")
    pressed_at = time.time()
    time.sleep(3)
    cluster.run_ctl("channel", "update", "Crane 4", "--recorded", "true")
    time.sleep(1)
    anna.send_command("release")
    time.sleep(6)
    played_count = bo.send_command("status")["counters"]["played_frame_count"]
    text = cluster.print_ctl("explain", "Anna", "Bo", "--at", format_time(pressed_at + 1)).stdout
    match = re.search(r"played (\d+) of (\d+) frames", text)
    if match and int(match[1]) < min(played_count, int(match[2])) - 25:
        return f"Bo played {played_count} frames, but explain says {match[0]!r}"
    return None


run_scenario(enable_recording)
