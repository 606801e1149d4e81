"""A headset reaches one relay, which is cut off from the recorders. Both lose power after a burst.
The export lacks that burst, and must have a hole there.

--late-start starts the headset after the cut. --control lets it reach both relays."""

import subprocess
import sys
import time

from recording_cluster import RECORDERS, find_tone_intervals, get_address, parse_time, run_scenario

BLOCK_HEADSETS = (
    "table ip headsets { chain input { type filter hook input priority 0;"
    f" ip saddr 127.0.0.1 ip daddr {get_address('relay-2')} drop; }}; }}"
)


def lose_only_relay(cluster, is_control):
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_user("Anna", "Crane 4")
    if not is_control:
        subprocess.run(["nft", BLOCK_HEADSETS], check=True)
    if "--late-start" in sys.argv:
        cluster.partition(["relay-1"], RECORDERS)
    anna = cluster.start_headset("Anna", 700, ["--talk", "ptt"])
    time.sleep(3)
    cluster.partition(["relay-1"], RECORDERS)
    time.sleep(1)
    pressed_at = anna.talk(2)
    anna.process.kill()
    cluster.stop_node("relay-1")
    time.sleep(4)
    report, path = cluster.export_recording("Crane 4", pressed_at, pressed_at + 1)
    tones, holes = find_tone_intervals(path, 700), report["holes"]
    if is_control:
        return (holes or not tones) and f"the export has the tones {tones} and the holes {holes}"
    assert not tones, "the burst was recorded"
    if not any(parse_time(hole["time"]) < pressed_at + 0.1 for hole in holes):
        return f"the burst is silence with no hole; the warnings are {report['warnings']}"
    return None


run_scenario(lose_only_relay)
