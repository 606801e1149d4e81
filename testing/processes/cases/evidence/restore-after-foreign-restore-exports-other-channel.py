"""Speech recorded under another cluster's backup must not be exported as a different channel's
after this cluster's own backup is restored, as the export's warning advises.

--control omits the second restore."""

import shutil
import time

from recording_cluster import find_tone_intervals, run_scenario


def export_after_restores(cluster, is_control):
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
    cluster.add_user("Bo", "Crane 5")
    cluster.run_ctl("backup", "--output", "own.backup")
    cluster.print_ctl("restore", "other.backup", "--confirm")
    cluster.add_user("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", 700, ["--talk", "ptt"])
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(3)
    if not is_control:
        cluster.print_ctl("restore", "own.backup", "--confirm")
    tones = {}
    for name in ("Crane 4", "Crane 5"):
        cluster.print_timeline(name, pressed_at - 1, pressed_at + 3)
        _, path = cluster.export_recording(name, pressed_at - 1, pressed_at + 3)
        tones[name] = find_tone_intervals(path, 700)
    return (
        tones["Crane 5"] and f"Anna spoke only in Crane 4, but the exports have her tone at {tones}"
    )


run_scenario(export_after_restores)
