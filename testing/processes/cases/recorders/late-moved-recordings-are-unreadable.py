"""A replaced recorder's files reach its successor after a CA rotation. They must be readable.

--control omits the rotation."""

import os
import shutil
import signal
import time

from testbed import CONTROLS, RELAYS, find_tone_intervals, run_scenario, wait_until

RECORDER = "recorder-1"


def move_files_after_rotation(cluster, is_control):
    cluster.start_sites({"north": [*CONTROLS, *RELAYS, RECORDER]})

    def export_tones():
        _, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 4)
        return find_tone_intervals(path, 700)

    def start_recorder():
        cluster.start_node(RECORDER)
        time.sleep(3)
        assert wait_until(lambda: "node_unreachable" not in cluster.get_problem_kinds(), 60)

    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    pressed_at = anna.talk(3)
    assert wait_until(export_tones), "the speech was not recorded"
    cluster.stop_node(RECORDER, signal.SIGTERM)
    token = cluster.get_json("node", "replace", RECORDER)["token"]
    directory = cluster.directory / "port" / RECORDER
    retired_directory = directory.rename(cluster.directory / "retired")
    options = ["--directory", directory, "--runtime-dir", cluster.directory / "run/successor"]
    cluster.run_ctl("node", "enrol", token, *options)
    start_recorder()
    if not is_control:
        assert wait_until(lambda: cluster.try_ctl("ca", "rotate").returncode == 0, 120)
    cluster.stop_node(RECORDER, signal.SIGTERM)
    shutil.copytree(retired_directory / "data", directory / "data", dirs_exist_ok=True)
    start_recorder()
    if not wait_until(export_tones, 5):
        result = cluster.verify_store(RECORDER)
        return f"the recording is unreadable: {result.stdout}{result.stderr}"
    if cluster.verify_store(RECORDER).returncode:
        return "the moved files fail --verify"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(move_files_after_rotation)
