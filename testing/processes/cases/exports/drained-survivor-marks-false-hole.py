"""A drained relay serves as the last one. Its complete recording must not be marked as a hole.

--control leaves the drain out.
"""

import time

from testbed import ONE_SITE, find_tone_intervals, run_scenario


def run_test(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    if not is_control:
        cluster.run_ctl("node", "drain", "relay-1")
    time.sleep(4)
    cluster.stop_node("relay-2")
    time.sleep(6)
    pressed_at = anna.talk(2)
    time.sleep(5)
    report, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
    tones = find_tone_intervals(path, 700)
    return (report["holes"] or not tones) and f"tones {tones}, holes {report['holes']}"


run_scenario(run_test)
