"""A headset reaches one relay, which is cut off from the recorders. Both lose power after a burst.
The export lacks that burst, and must have a hole there.

--late-start starts the headset after the cut. --control lets it reach both relays."""

import sys
import time

from testbed import ONE_SITE, RECORDERS, find_tone_intervals, parse_time, run_scenario


def lose_only_relay(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.create_headset("Anna", frequency_hz=700)
    if not is_control:
        cluster.cut_network("access", [anna], ["relay-2"], is_one_way=True)
    if "--late-start" in sys.argv:
        cluster.cut_network("partition", ["relay-1"], RECORDERS)
    anna.start_process()
    time.sleep(3)
    cluster.cut_network("partition", ["relay-1"], RECORDERS)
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
