"""A recorder whose disk was full during a CA rotation is replaced, and its data_dir is moved
along. Its recordings must verify.

--control leaves enough free space."""

import signal
import time

from testbed import CONTROLS, RECORDERS, RELAYS, find_tone_intervals, run_scenario


def replace_full_recorder(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS + RECORDERS[:1]})
    name = "recorder-1"
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    pressed_at = anna.talk(2)
    time.sleep(4)
    directory = cluster.directory / "port" / name
    cluster.stop_node(name, signal.SIGTERM)
    with open(directory / "node.toml", "a") as config:
        config.write(f"\n[recorder]\nmin_free_mb = {1 if is_control else 10**9}\n")
    cluster.start_node(name)
    time.sleep(3)
    cluster.try_ctl("status")
    cluster.run_ctl("ca", "rotate")
    time.sleep(3)
    cluster.stop_node(name, signal.SIGTERM)
    token = cluster.get_json("node", "replace", name)["token"]
    directory.rename(cluster.directory / "retired")
    cluster.run_ctl(
        "node",
        "enrol",
        token,
        "--directory",
        directory,
        "--runtime-dir",
        cluster.directory / "run/successor",
    )
    (cluster.directory / "retired/data").rename(directory / "data")
    cluster.start_node(name)
    time.sleep(5)
    report, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
    return not find_tone_intervals(path, 700) and f"the recording is lost: {report['warnings']}"


run_scenario(replace_full_recorder)
