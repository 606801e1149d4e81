"""The last site that used remote recorders gets both of its own at once. Its earlier speech must
outlast the disks of the remote ones.

--control leaves those disks."""

import shutil
import time

from recording_cluster import (
    CONTROLS,
    RECORDERS,
    RELAYS,
    find_tone_intervals,
    get_address,
    run_scenario,
    wait_until,
)

SITES = {"north": CONTROLS + RELAYS + RECORDERS, "south": ["relay-3", "relay-4"]}
NEW_RECORDERS = ["recorder-3", "recorder-4"]


def run_case(cluster, is_control):
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_user("Anna", "Crane 4", "south")
    anna = cluster.start_headset("Anna", 700, ["--talk", "ptt"])
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(6)
    for name in NEW_RECORDERS:
        node = ["--role", "recorder", "--site", "south", "--address", f"{get_address(name)}:7400"]
        token = cluster.get_json("node", "add", name, *node)["token"]
        options = ["--directory", f"port/{name}", "--runtime-dir", f"run/{name}"]
        cluster.run_ctl("node", "enrol", token, *options)
    for name in NEW_RECORDERS:
        cluster.start_node(name)
    for name in NEW_RECORDERS:
        path = cluster.get_data_directory(name) / "backfill.json"
        assert wait_until(lambda path=path: path.exists() and "complete" in path.read_text())
    for name in [] if is_control else RECORDERS:
        cluster.stop_node(name)
        shutil.rmtree(cluster.get_data_directory(name))
    report, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
    return not find_tone_intervals(path, 700) and f"the speech is lost: {report}"


run_scenario(run_case, SITES)
