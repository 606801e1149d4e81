"""A renamed channel's export must have the speech from before a forced recovery. --control
starts every control node instead."""

import shutil
import time

from testbed import CONTROLS, ONE_SITE, find_tone_intervals, format_time, run_scenario


def export_after_rename(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(2)
    cluster.run_ctl("user", "add", "Bo")
    for name in CONTROLS:
        cluster.stop_node(name)
        shutil.rmtree(cluster.directory / "run" / name)
    for name in CONTROLS[:2]:
        cluster.start_node(name)
    if not is_control:
        time.sleep(3)
        cluster.run_ctl("recover", "--confirm")
    cluster.start_node(CONTROLS[2])
    cluster.wait_for_changes("Other")
    cluster.apply_operations({"op": "update_channel", "channel": "Crane 4", "name": "STS 4"})
    time.sleep(1)
    cluster.try_ctl(
        "recording",
        "timeline",
        "STS 4",
        "--from",
        format_time(pressed_at - 1),
        "--until",
        format_time(pressed_at + 3),
    )
    cluster.print_timeline("STS 4", pressed_at - 1, time.time())
    report, path = cluster.export_recording("STS 4", pressed_at - 1, time.time())
    return (
        not find_tone_intervals(path, 700) and f"the export lacks Anna's recorded speech: {report}"
    )


run_scenario(export_after_rename)
