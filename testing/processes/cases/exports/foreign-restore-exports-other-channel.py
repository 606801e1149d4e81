"""After the restore of another cluster's backup, an export must return the earlier speech of its
own channel, and of no other.

--control restores this cluster's own backup."""

import time

from testbed import ONE_SITE, find_tone_intervals, format_time, run_scenario


def export_after_restore(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    # The first cluster only supplies a backup, in which the channels were added in the other order.
    for name in ("Crane 5", "Crane 4"):
        cluster.apply_operations({"op": "add_channel", "name": name, "recorded": True})
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(ONE_SITE)
    for name in ("Crane 4", "Crane 5"):
        cluster.apply_operations({"op": "add_channel", "name": name, "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    cluster.add_member("Bo", "Crane 4")
    cluster.run_ctl("backup", "--output", "own.backup")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(3)
    cluster.try_ctl("restore", "own.backup" if is_control else "other.backup", "--confirm")

    def export_burst(name):
        report, path = cluster.export_recording(name, pressed_at - 1, pressed_at + 3)
        return find_tone_intervals(path, 700), report["holes"]

    if export_burst("Crane 5")[0]:
        return "Anna spoke only in Crane 4, but the export of Crane 5 has her tone"
    tones, holes = export_burst("Crane 4")
    if not tones:
        return f"the export of Crane 4 lacks Anna's burst, with the holes {holes}"
    explanation = cluster.try_ctl("explain", "Anna", "Bo", "--at", format_time(pressed_at + 1))
    if "In Crane 4, Bo's headset sent no receipt" not in explanation.stdout:
        return "explain lacks Anna's burst"
    cluster.try_ctl("restore", "own.backup", "--confirm")
    return not export_burst("Crane 4")[0] and "this cluster's backup does not bring the burst back"


run_scenario(export_after_restore)
