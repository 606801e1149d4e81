"""Anna talks under another cluster's backup. After this cluster's own backup, the export
advises a backup
with the audit log of that time, which must make her speech readable. --control omits the own
backup."""

import time

from testbed import ONE_SITE, find_tone_intervals, run_scenario


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    for name in ("Crane 5", "Crane 4"):
        cluster.apply_operations({"op": "add_channel", "name": name, "recorded": True})
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(ONE_SITE)
    for name in ("Crane 4", "Crane 5"):
        cluster.apply_operations({"op": "add_channel", "name": name, "recorded": True})
    cluster.run_ctl("backup", "--output", "own.backup")
    cluster.run_ctl("restore", "other.backup", "--confirm")
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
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
