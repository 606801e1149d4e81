"""After the restore of another cluster's backup, an export must not return the speech of a
different channel.

--control restores this cluster's own backup."""

import shutil
import time

from recording_cluster import find_tone_intervals, run_scenario


def export_after_restore(cluster, is_control):
    # The first cluster only supplies a backup, in which the channels were added in the other order.
    for name in ("Crane 5", "Crane 4"):
        cluster.apply_operations({"op": "add_channel", "name": name, "recorded": True})
    cluster.run_ctl("backup", "--output", "other.backup")
    for name in list(cluster.processes):
        cluster.stop_node(name)
    for name in ("port", "run"):
        shutil.rmtree(cluster.directory / name)
    cluster.start_cluster()
    for name in ("Crane 4", "Crane 5"):
        cluster.apply_operations({"op": "add_channel", "name": name, "recorded": True})
    cluster.add_user("Anna", "Crane 4")
    cluster.run_ctl("backup", "--output", "own.backup")
    anna = cluster.start_headset("Anna", 700, ["--talk", "ptt"])
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(3)
    cluster.print_ctl("restore", "own.backup" if is_control else "other.backup", "--confirm")
    tones = {}
    for name in ("Crane 4", "Crane 5"):
        cluster.print_timeline(name, pressed_at - 1, pressed_at + 3)
        tones[name] = find_tone_intervals(
            cluster.export_recording(name, pressed_at - 1, pressed_at + 3)[1], 700
        )
    return (
        tones["Crane 5"] or not tones["Crane 4"]
    ) and f"Anna spoke only in Crane 4, but the exports have her tone at {tones}"


run_scenario(export_after_restore)
