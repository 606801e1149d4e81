"""recorder-1, at the north, is down. recorder-3 gets a new disk, and must copy from recorder-2, its
healthy partner at the south. --control leaves recorder-1 running."""

import shutil
import time

from testbed import CONTROLS, RELAYS, find_tone_intervals, run_scenario


def run_case(cluster, is_control):
    cluster.start_sites(
        {
            "north": CONTROLS + RELAYS + ["relay-5", "relay-6", "recorder-1"],
            "south": ["relay-3", "relay-4", "recorder-2", "recorder-3"],
        }
    )
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4", "south")
    anna = cluster.start_headset("Anna", frequency_hz=700, site="south")
    time.sleep(8)
    pressed_at = anna.talk(2)
    time.sleep(4)
    if not is_control:
        cluster.stop_node("recorder-1")
    cluster.stop_node("recorder-3")
    shutil.rmtree(cluster.nodes["recorder-3"].data_directory)
    cluster.start_node("recorder-3")
    time.sleep(35)
    print(
        cluster.get_problem_kinds(),
        (cluster.nodes["recorder-3"].data_directory / "backfill.json").read_text(),
    )
    cluster.stop_node("recorder-2")
    time.sleep(3)
    report, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
    return (
        not find_tone_intervals(path, 700) and "recorder-3 copied nothing from recorder-2 in 35 s"
    )


run_scenario(run_case)
