"""A script replaces both recorders in turn. As documented, it continues once `ctl status` shows
every node as healthy, and no problem. Earlier speech must remain.

--control first waits 16 s after each start."""

import shutil
import signal
import time

from testbed import (
    HOST_LOAD_PROBLEMS,
    ONE_SITE,
    RECORDERS,
    find_tone_intervals,
    run_scenario,
    wait_until,
)


def is_status_clean(cluster):
    status = cluster.get_json("status")
    kinds = {problem["kind"] for problem in status["problems"]} - HOST_LOAD_PROBLEMS
    return not kinds and all(node["health"] == "healthy" for node in status["nodes"])


def replace_recorders(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(4)
    for name in RECORDERS:
        cluster.stop_node(name, signal.SIGTERM)
        token = cluster.get_json("node", "replace", name)["token"]
        shutil.rmtree(cluster.directory / "port" / name)
        options = ["--directory", f"port/{name}", "--runtime-dir", f"run/new-{name}"]
        cluster.run_ctl("node", "enrol", token, *options)
        cluster.start_node(name)
        time.sleep(16 if is_control else 0)
        assert wait_until(lambda: is_status_clean(cluster))
        progress = (cluster.nodes[name].data_directory / "backfill.json").read_text()
        print(f"the status is clean, and {name} has {progress}")
    time.sleep(8)
    report, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
    return not find_tone_intervals(path, 700) and f"the speech is lost: {report['warnings']}"


run_scenario(replace_recorders)
