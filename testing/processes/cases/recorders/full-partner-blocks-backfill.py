"""recorder-1's disk is full. recorder-3 gets a new disk, and must copy from its healthy partner
recorder-2. --control leaves recorder-1 enough space. --dead-relay instead kills one
relay of the north."""

import shutil
import signal
import sys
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
    if "--dead-relay" in sys.argv:
        cluster.stop_node("relay-1")
    else:
        cluster.stop_node("recorder-1", signal.SIGTERM)
        with open(cluster.directory / "port/recorder-1/node.toml", "a") as config:
            config.write(f"\n[recorder]\nmin_free_mb = {1 if is_control else 10**9}\n")
        cluster.start_node("recorder-1")
    time.sleep(6)
    cluster.stop_node("recorder-3")
    shutil.rmtree(cluster.nodes["recorder-3"].data_directory)
    cluster.start_node("recorder-3")
    time.sleep(660 if "--long" in sys.argv else 50)
    print(
        cluster.get_problem_kinds(),
        (cluster.nodes["recorder-3"].data_directory / "backfill.json").read_text(),
    )
    cluster.stop_node("recorder-2")
    time.sleep(3)
    _, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
    return (
        not find_tone_intervals(path, 700)
        and "recorder-3 copied nothing from the healthy recorder-2"
    )


run_scenario(run_case)
