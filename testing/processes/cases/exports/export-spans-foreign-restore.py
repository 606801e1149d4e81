"""An interval spans the restore of another cluster's backup, and then that of an own one. Each
channel's export must have its own speech from all three periods, and no other.

--control restores this cluster's own backup both times."""

import time
import zipfile

from testbed import ONE_SITE, find_tone_intervals, format_time, run_scenario, select_events


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    for name in ("Crane 5", "Crane 4"):
        cluster.apply_operations({"op": "add_channel", "name": name, "recorded": True})
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(ONE_SITE)
    for name in ("Crane 4", "Crane 5"):
        cluster.apply_operations({"op": "add_channel", "name": name, "recorded": True})
    cluster.run_ctl("backup", "--output", "own.backup")
    backups = [None, "own.backup" if is_control else "other.backup", "own.backup"]
    talkers, press_times = ["Anna", "Bo", "Carl"], []
    for backup, talker in zip(backups, talkers, strict=True):
        if backup:
            cluster.run_ctl("restore", backup, "--confirm")
        cluster.add_member(talker, "Crane 4")
        headset = cluster.start_headset(talker, frequency_hz=700)
        time.sleep(3)
        press_times.append(headset.talk(2))
        time.sleep(3)
        headset.stop_process()
    interval = (press_times[0] - 1, time.time())
    if find_tone_intervals(cluster.export_recording("Crane 5", *interval)[1], 700):
        return "nobody spoke in Crane 5, but its export has a tone"
    report, path = cluster.export_recording("Crane 4", *interval)
    tones = find_tone_intervals(path, 700)
    for offset_s in (pressed_at - interval[0] for pressed_at in press_times):
        if not any(offset_s - 0.5 < start_s < offset_s + 2 for start_s, _ in tones):
            return f"the burst at {offset_s:.1f} s is missing: {tones}, {report}"
    timeline = cluster.print_timeline("Crane 4", *interval)
    names = [event["user"] for event in select_events(timeline, "burst")]
    restores = [event for event in timeline["events"] if "restore" in event["text"]]
    if names != talkers or len(restores) != 2 or "backup" in str(timeline["warnings"]):
        return f"the timeline has the talkers {names}, {restores} and {timeline['warnings']}"
    with zipfile.ZipFile(cluster.export_recording("Crane 4", *interval, "all.zip")[1]) as archive:
        files = [name for name in archive.namelist() if name.startswith("bursts/")]
    if [name.rsplit("-")[-1] for name in files] != [f"{name}.wav" for name in talkers]:
        return f"the archive has {files}"
    explanation = cluster.try_ctl("explain", "Bo", "Bo", "--at", format_time(press_times[1]))
    return explanation.returncode and "explain fails for the time between the restores"


run_scenario(run_case)
