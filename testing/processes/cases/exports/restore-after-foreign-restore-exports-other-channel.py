"""Speech recorded under another cluster's backup must not be exported as a different channel's
after this cluster's own backup is restored, as the export's warning advises.

--control omits the second restore."""

import time

from testbed import ONE_SITE, find_tone_intervals, run_scenario


def export_after_restores(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    for name in ("Crane 5", "Crane 4"):
        cluster.apply_operations({"op": "add_channel", "name": name, "recorded": True})
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(ONE_SITE)
    for name in ("Crane 4", "Crane 5"):
        cluster.apply_operations({"op": "add_channel", "name": name, "recorded": True})
    cluster.add_member("Bo", "Crane 5")
    cluster.run_ctl("backup", "--output", "own.backup")
    cluster.try_ctl("restore", "other.backup", "--confirm")
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(3)
    if not is_control:
        cluster.try_ctl("restore", "own.backup", "--confirm")
    tones = {}
    for name in ("Crane 4", "Crane 5"):
        cluster.print_timeline(name, pressed_at - 1, pressed_at + 3)
        _, path = cluster.export_recording(name, pressed_at - 1, pressed_at + 3)
        tones[name] = find_tone_intervals(path, 700)
    return (
        tones["Crane 5"] and f"Anna spoke only in Crane 4, but the exports have her tone at {tones}"
    )


run_scenario(export_after_restores)
