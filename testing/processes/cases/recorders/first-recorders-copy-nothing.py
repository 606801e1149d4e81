"""The last site that used remote recorders gets both of its own at once. Its earlier speech must
outlast the disks of the remote ones.

--control leaves those disks."""

import shutil
import time

from testbed import CONTROLS, RECORDERS, RELAYS, find_tone_intervals, run_scenario, wait_until

SITES = {"north": CONTROLS + RELAYS + RECORDERS, "south": ["relay-3", "relay-4"]}
NEW_RECORDERS = ["recorder-3", "recorder-4"]


def run_case(cluster, is_control):
    cluster.start_sites(SITES)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4", "south")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(6)
    for name in NEW_RECORDERS:
        address = cluster.declare_node(name, "south").endpoint
        node = ["--role", "recorder", "--site", "south", "--address", address]
        token = cluster.get_json("node", "add", name, *node)["token"]
        options = ["--directory", f"port/{name}", "--runtime-dir", f"run/{name}"]
        cluster.run_ctl("node", "enrol", token, *options)
    for name in NEW_RECORDERS:
        cluster.start_node(name)
    for name in NEW_RECORDERS:
        path = cluster.nodes[name].data_directory / "backfill.json"
        assert wait_until(lambda path=path: path.exists() and "complete" in path.read_text())
    for name in [] if is_control else RECORDERS:
        cluster.stop_node(name)
        shutil.rmtree(cluster.nodes[name].data_directory)
    report, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
    return not find_tone_intervals(path, 700) and f"the speech is lost: {report}"


run_scenario(run_case)
