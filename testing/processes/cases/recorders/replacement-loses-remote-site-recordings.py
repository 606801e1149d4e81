"""Of four sites, two have two recorders each, and record the other two. One recorder at each
is replaced with a new disk, in turn, and each backfill ends with no problem in the status. Earlier
speech of a site with no recorder must remain.

--control erases the same two disks, but keeps the nodes and their ids."""

import shutil
import time

from testbed import CONTROLS, find_tone_intervals, run_scenario, wait_until

SITES = {
    "north": CONTROLS + ["relay-1", "relay-2", "recorder-1", "recorder-2"],
    "south": ["relay-3", "relay-4", "recorder-3", "recorder-4"],
    "east": ["relay-5", "relay-6"],
    "west": ["relay-7", "relay-8"],
}


def replace_recorders(cluster, is_control):
    cluster.start_sites(SITES)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4", "east")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(4)
    interval = ("Crane 4", pressed_at - 1, pressed_at + 3)
    assert find_tone_intervals(cluster.export_recording(*interval, "before.wav")[1], 700)
    for name in ["recorder-4", "recorder-1"]:
        cluster.stop_node(name)
        shutil.rmtree(cluster.nodes[name].data_directory)
        if not is_control:
            token = cluster.get_json("node", "replace", name)["token"]
            shutil.rmtree(cluster.directory / "port" / name)
            options = ["--directory", f"port/{name}", "--runtime-dir", f"run/new-{name}"]
            cluster.run_ctl("node", "enrol", token, *options)
        cluster.start_node(name)
        path = cluster.nodes[name].data_directory / "backfill.json"
        assert wait_until(lambda path=path: path.exists() and "complete" in path.read_text())
        time.sleep(5)
        assert wait_until(lambda: not cluster.get_product_problem_kinds())
    for index in range(1, 5):
        print(f"recorder-{index}:", cluster.verify_store(f"recorder-{index}").stdout.strip())
    report, path = cluster.export_recording(*interval, "after.wav")
    return not find_tone_intervals(path, 700) and f"the speech is lost: {report['warnings']}"


run_scenario(replace_recorders)
