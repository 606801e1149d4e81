"""An empty recorded channel, Vessel, is removed. Two channels are then added under that name, and
renamed to Maersk and to Hapag. Anna talks on Maersk in between. No undo or restore takes place, and
both channels still exist. The export of Hapag must not have the speech of Maersk.

--control omits the first channel and its removal."""

import time

from testbed import ONE_SITE, find_tone_intervals, format_time, run_scenario


def add_renamed_channel(cluster, name):
    cluster.run_ctl("channel", "add", "Vessel", "--recorded")
    cluster.run_ctl("channel", "update", "Vessel", "--name", name)


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    start_s = time.time()
    if not is_control:
        cluster.run_ctl("channel", "add", "Vessel", "--recorded")
        cluster.run_ctl("channel", "remove", "Vessel")
    add_renamed_channel(cluster, "Maersk")
    cluster.add_member("Anna", "Maersk")
    talker = cluster.start_headset("Anna", frequency_hz=500)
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
    cluster.try_ctl("recording", "timeline", "Hapag", *interval)
    _, path = cluster.export_recording("Hapag", start_s, end_s)
    if intervals := find_tone_intervals(path, 500):
        return f"the export of Hapag has Anna's speech on Maersk at {intervals} s"


run_scenario(run_case)
