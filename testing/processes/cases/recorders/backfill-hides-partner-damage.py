"""recorder-1 has a damaged file. recorder-2 gets a new disk, and copies from it. The status must
report the damage that the copy has met, so that the operator keeps the old disk.

--control has no damage."""

import signal
import time

from testbed import ONE_SITE, find_tone_intervals, run_scenario, wait_until


def replace_disk(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    pressed_at = anna.talk(4)
    time.sleep(4)
    if not is_control:
        paths = cluster.nodes["recorder-1"].data_directory.glob("*/*.qvr")
        path = max(paths, key=lambda path: path.stat().st_size)
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(bytes(4096))
    cluster.stop_node("recorder-2", signal.SIGTERM)
    cluster.nodes["recorder-2"].data_directory.rename(cluster.directory / "old-disk")
    cluster.start_node("recorder-2")
    progress_path = cluster.nodes["recorder-2"].data_directory / "backfill.json"
    wait_until(lambda: progress_path.exists() and "complete" in progress_path.read_text())
    time.sleep(5)
    problem_kinds = cluster.get_problem_kinds()
    _, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 5)
    duration_s = sum(end - start for start, end in find_tone_intervals(path, 700))
    assert is_control or duration_s < 3.8, "the damage missed the speech"
    is_reported = problem_kinds & {"disk_damaged", "node_recovering"}
    if duration_s < 3.8 and not is_reported:
        return (
            f"the copy has {duration_s:.1f} of 4 s, and ended with problems {sorted(problem_kinds)}"
        )
    return None


run_scenario(replace_disk)
