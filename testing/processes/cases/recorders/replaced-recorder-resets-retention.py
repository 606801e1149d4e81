"""Recorders keep 365 days, and hold speech that is 40 days old. Each is replaced as documented,
and its data_dir is moved to its successor. The speech must remain.

--control sets retention_days again before the successor starts."""

import shutil
import time

from testbed import CONTROLS, ONE_SITE, RECORDERS, find_tone_intervals, run_scenario

CLOCK_OFFSET = "+40d"


def set_retention(cluster, name):
    path = cluster.directory / "port" / name / "node.toml"
    text = path.read_text().replace("[recorder]\n", "")
    path.write_text("recorder.retention_days = 365\n" + text)


def replace_recorders(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(4)
    anna.stop_process()
    interval = ("Crane 4", pressed_at - 1, pressed_at + 3)
    for name in CONTROLS + RECORDERS:
        cluster.stop_node(name)
    for name in RECORDERS:
        set_retention(cluster, name)
    for name in CONTROLS + RECORDERS:
        cluster.start_node(name, clock_offset=CLOCK_OFFSET)
    cluster.wait_for_changes("Later")
    time.sleep(8)
    assert find_tone_intervals(cluster.export_recording(*interval, "before.wav")[1], 700)
    for name in RECORDERS:
        cluster.stop_node(name)
        token = cluster.get_json("node", "replace", name)["token"]
        cluster.nodes[name].data_directory.rename(cluster.directory / "moved")
        shutil.rmtree(cluster.directory / "port" / name)
        options = ["--directory", f"port/{name}", "--runtime-dir", f"run/new-{name}"]
        cluster.run_ctl("node", "enrol", token, *options)
        (cluster.directory / "moved").rename(cluster.nodes[name].data_directory)
        if is_control:
            set_retention(cluster, name)
        cluster.start_node(name, clock_offset=CLOCK_OFFSET)
        time.sleep(8)
        print(name, sorted(path.name for path in cluster.nodes[name].data_directory.glob("20*T*")))
    report, path = cluster.export_recording(*interval, "after.wav")
    return not find_tone_intervals(path, 700) and f"the speech is deleted: {report['warnings']}"


run_scenario(replace_recorders)
