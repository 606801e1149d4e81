"""A suspended schedule must stay suspended after `--restore-disk`. --control restarts the
control nodes on their disks."""

import json
import shutil
import subprocess
import time

from testbed import CONTROLS, PASSWORD, RELAYS, format_time, run_scenario


def rebuild_after_suspension(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS})
    cluster.run_ctl("user", "add", "Anna")
    cluster.run_ctl("account", "add", "maria", "--role", "dispatcher", standard_input=PASSWORD)
    session = cluster.run_ctl("sign-in", "maria", standard_input=PASSWORD).stdout.strip()
    due_at = time.time() + 20
    cluster.run_ctl(
        "--token",
        session,
        "schedule",
        "add",
        "-",
        "--at",
        format_time(due_at),
        standard_input=json.dumps({"operations": [{"op": "mute", "user": "Anna"}]}),
    )
    cluster.run_ctl("backup", "--output", "port.backup")
    cluster.run_ctl("account", "update", "maria", "--role", "viewer")
    cluster.run_ctl("account", "update", "maria", "--role", "dispatcher", "--all-sites")
    assert "suspended" in cluster.try_ctl("schedule", "list").stdout, (
        "the schedule is not suspended"
    )
    time.sleep(2)
    for name in CONTROLS:
        cluster.stop_node(name)
    for name in CONTROLS if not is_control else ():
        shutil.rmtree(cluster.nodes[name].data_directory)
        shutil.rmtree(cluster.directory / "run" / name)
        subprocess.run(
            [
                cluster.binary,
                "control",
                "--config",
                f"port/{name}/node.toml",
                "--restore-disk",
                "port.backup",
            ],
            cwd=cluster.directory,
            check=True,
        )
    for name in CONTROLS:
        cluster.start_node(name)
    cluster.wait_for_changes("Other")
    time.sleep(max(0, due_at - time.time()) + 4)
    cluster.try_ctl("schedule", "list")
    return (
        cluster.get_json("user", "show", "Anna")["muted"]
        and "the suspended schedule muted Anna, although nobody kept it"
    )


run_scenario(rebuild_after_suspension)
