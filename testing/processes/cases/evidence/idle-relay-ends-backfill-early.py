"""As backfill-misses-partner-backlog.py, at a site with three relays: the partner still hears the
relay that the talker does not use. --control cuts it off from all three."""

import shutil
import time

from recording_cluster import (
    CONTROLS,
    RECORDERS,
    RELAYS,
    find_tone_intervals,
    run_scenario,
    wait_until,
)


def run_case(cluster, is_control):
    def replace_disk(name):
        cluster.stop_node(name)
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_node(name)

    def export_tones():
        report, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
        print(report["warnings"])
        return find_tone_intervals(path, 700)

    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_user("Anna", "Crane 4")
    cluster.stop_node("relay-3")  # Anna attaches to the other two.
    anna = cluster.start_headset("Anna", 700, ["--talk", "ptt"])
    time.sleep(3)
    cluster.partition(["recorder-2"], RELAYS + ["relay-3"] * is_control)
    cluster.start_node("relay-3")
    time.sleep(1)
    pressed_at = anna.talk(2)
    time.sleep(4)
    replace_disk("recorder-1")
    time.sleep(8)
    cluster.heal_partition()
    time.sleep(8)
    assert wait_until(lambda: not cluster.get_problem_kinds()), cluster.get_problem_kinds()
    assert export_tones(), "recorder-2 lacks the speech"
    replace_disk("recorder-2")
    time.sleep(8)
    return not export_tones() and "the speech is lost, although the status listed no problem"


run_scenario(run_case, {"north": CONTROLS + RELAYS + ["relay-3"] + RECORDERS})
