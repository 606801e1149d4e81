"""A recorded channel is removed, and the removal undone, while a site is cut off. The export
must have that site's speech, or a hole.

--control omits the removal and its undo."""

import time

from testbed import (
    CONTROLS,
    RECORDERS,
    RELAYS,
    find_tone_intervals,
    format_time,
    parse_time,
    run_scenario,
)

NORTH, SOUTH = CONTROLS + RELAYS + RECORDERS, ["relay-3", "relay-4"]


def export_partitioned_speech(cluster, is_control):
    cluster.start_sites({"north": NORTH, "south": SOUTH})
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4", "south")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    cluster.cut_network("partition", NORTH, SOUTH)
    partitioned_at = time.time()
    time.sleep(2)
    if not is_control:
        cluster.run_ctl("undo", str(cluster.get_json("channel", "remove", "Crane 4")["version"]))
    time.sleep(2)
    pressed_at = anna.talk(2)
    time.sleep(2)
    cluster.heal_network("partition")
    time.sleep(10)
    print(cluster.verify_store("recorder-1").stdout)
    failures = []
    for from_s in (pressed_at - 1, partitioned_at):
        cluster.print_timeline("Crane 4", from_s, pressed_at + 3)
        report, path = cluster.export_recording("Crane 4", from_s, pressed_at + 3)
        is_marked = any(
            parse_time(hole["time"]) < pressed_at + 1 < parse_time(hole["until"])
            for hole in report["holes"]
        )
        if not (find_tone_intervals(path, 700) or is_marked or report["warnings"]):
            failures.append(
                f"the export from {format_time(from_s)} is silent during Anna's burst, with no hole"
                " or warning"
            )
    return "; ".join(failures)


run_scenario(export_partitioned_speech)
