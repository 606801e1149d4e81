"""Anna talks under another cluster's backup. After this cluster's own backup, the export
advises a backup
with the audit log of that time, which must make her speech readable. --control omits the own
backup."""

import shutil
import time

from recording_cluster import find_tone_intervals, run_scenario


def run_case(cluster, is_control):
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
    cluster.run_ctl("backup", "--output", "own.backup")
    cluster.run_ctl("restore", "other.backup", "--confirm")
    cluster.add_user("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", 700, ["--talk", "ptt"])
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(4)
    cluster.run_ctl("backup", "--output", "interim.backup")
    for backup in ["own.backup", "interim.backup"][is_control:]:
        cluster.run_ctl("restore", backup, "--confirm")
        tones = {}
        for name in ("Crane 5", "Crane 4"):
            report, path = cluster.export_recording(name, pressed_at - 1, pressed_at + 3)
            tones[name] = find_tone_intervals(path, 700)
        print(backup, tones, report["warnings"])
    return (
        tones["Crane 5"] or not tones["Crane 4"]
    ) and f"Anna spoke in Crane 4, but the exports have {tones}"


run_scenario(run_case)
