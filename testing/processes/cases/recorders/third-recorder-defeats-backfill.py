"""A site gets a third recorder. Two are then replaced in turn, with no problem in the status in
between.
Older speech must remain.

--control has two recorders."""

import shutil
import sys
import time

from testbed import CONTROLS, RELAYS, find_tone_intervals, run_scenario, wait_until

NAMES = ["recorder-1", "recorder-2", "recorder-3"]["--control" in sys.argv :]


def replace_recorders(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS + NAMES[:2]})
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    if not is_control:
        time.sleep(4)
        address = cluster.declare_node("recorder-3", "north").endpoint
        options = ["--role", "recorder", "--site", "north", "--address", address]
        token = cluster.get_json("node", "add", "recorder-3", *options)["token"]
        options = [
            "--directory",
            "port/recorder-3",
            "--runtime-dir",
            cluster.directory / "run/added",
        ]
        cluster.run_ctl("node", "enrol", token, *options)
        cluster.start_node("recorder-3")
        time.sleep(8)
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(4)
    for name in NAMES[-2:]:
        cluster.stop_node(name)
        token = cluster.get_json("node", "replace", name)["token"]
        shutil.rmtree(cluster.directory / "port" / name)
        runtime_directory = cluster.directory / "run" / f"new-{name}"
        cluster.run_ctl(
            "node",
            "enrol",
            token,
            "--directory",
            f"port/{name}",
            "--runtime-dir",
            runtime_directory,
        )
        cluster.start_node(name)
        time.sleep(15)
        assert wait_until(lambda: not cluster.get_product_problem_kinds()), (
            cluster.get_problem_kinds()
        )
        paths = sorted(cluster.directory.glob("port/*/data/backfill.json"))
        print({path.parts[-3]: path.read_text() for path in paths})
    report, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
    return not find_tone_intervals(path, 700) and f"the speech is lost: {report['warnings']}"


run_scenario(replace_recorders)
