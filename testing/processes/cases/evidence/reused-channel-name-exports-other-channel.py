"""An empty recorded channel, Vessel, is removed. Two channels are then added under that name, and
renamed to Maersk and to Hapag. Anna talks on Maersk in between. No undo or restore takes place, and
both channels still exist. The export of Hapag must not have the speech of Maersk.

--control omits the first channel and its removal."""

import time

from recording_cluster import find_tone_intervals, format_time, run_scenario


def add_renamed_channel(cluster, name):
    cluster.run_ctl("channel", "add", "Vessel", "--recorded")
    cluster.run_ctl("channel", "update", "Vessel", "--name", name)


def run_case(cluster, is_control):
    start_s = time.time()
    if not is_control:
        cluster.run_ctl("channel", "add", "Vessel", "--recorded")
        cluster.run_ctl("channel", "remove", "Vessel")
    add_renamed_channel(cluster, "Maersk")
    cluster.add_user("Anna", "Maersk")
    talker = cluster.start_headset("Anna", 500, ["--talk", "ptt"])
    time.sleep(2)
    talker.talk(1.5)
    time.sleep(1)
    add_renamed_channel(cluster, "Hapag")
    time.sleep(1)
    end_s = time.time()
    time.sleep(3)
    _, path = cluster.export_recording("Maersk", start_s, end_s, "maersk.wav")
    assert find_tone_intervals(path, 500), "Maersk has no speech"
    interval = ["--from", format_time(start_s), "--until", format_time(end_s)]
    cluster.print_ctl("recording", "timeline", "Hapag", *interval)
    _, path = cluster.export_recording("Hapag", start_s, end_s)
    if intervals := find_tone_intervals(path, 500):
        return f"the export of Hapag has Anna's speech on Maersk at {intervals} s"


run_scenario(run_case)
