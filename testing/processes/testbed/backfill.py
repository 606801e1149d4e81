"""Steps of the cases in which a recorder with a new disk must copy Anna's burst on "Crane 4"."""

import time

from .audio import find_tone_intervals
from .cluster import CONTROLS, RELAYS
from .timing import wait_until


def export_tones(cluster, pressed_at):
    report, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
    print(report["warnings"])
    return find_tone_intervals(path, 700)


def check_second_disk_replacement(cluster, pressed_at):
    """Replaces the disk of recorder-2 once the status lists no problem. Returns a failure if the
    burst at `pressed_at` is then lost."""
    assert wait_until(lambda: not cluster.get_product_problem_kinds()), cluster.get_problem_kinds()
    assert export_tones(cluster, pressed_at), "recorder-2 lacks the speech"
    cluster.replace_disk("recorder-2")
    time.sleep(8)
    if not export_tones(cluster, pressed_at):
        return "the speech is lost, although the status listed no problem"


def record_burst_at_south(cluster):
    """Starts recorder-1 at north, and the other two at south. Returns the time of the burst."""
    cluster.start_sites(
        {
            "north": CONTROLS + RELAYS + ["relay-5", "relay-6", "recorder-1"],
            "south": ["relay-3", "relay-4", "recorder-2", "recorder-3"],
        }
    )
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4", "south")
    anna = cluster.start_headset("Anna", frequency_hz=700, site="south")
    time.sleep(8)
    pressed_at = anna.talk(2)
    time.sleep(4)
    return pressed_at


def check_backfill_at_south(cluster, pressed_at, duration_s):
    """Replaces the disk of recorder-3. Returns a failure if it lacks the burst at `pressed_at`
    after `duration_s`."""
    cluster.replace_disk("recorder-3")
    time.sleep(duration_s)
    position_path = cluster.nodes["recorder-3"].data_directory / "backfill.json"
    print(cluster.get_problem_kinds(), position_path.read_text())
    cluster.stop_node("recorder-2")
    time.sleep(3)
    if not export_tones(cluster, pressed_at):
        return f"recorder-3 copied nothing from the healthy recorder-2 in {duration_s} s"
