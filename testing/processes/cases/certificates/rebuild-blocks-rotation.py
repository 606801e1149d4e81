"""Every control disk is rebuilt from a backup, and then `ctl ca rotate` runs with every node
healthy.

Default: the backup was taken during an earlier rotation; `--control` takes it after that.
`--new-keys`: the rebuild uses `--node`, and `ctl restore` follows at once; `--control` waits 10
s before it.
"""

import shutil
import subprocess
import sys
import time

from testbed import CONTROLS, RELAYS, run_scenario, wait_until

USES_NEW_KEYS = "--new-keys" in sys.argv


def run_case(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS})
    if USES_NEW_KEYS:
        assert wait_until(
            lambda: all(device.get("issuer") for device in cluster.get_json("ca", "certificates"))
        )
        cluster.run_ctl("backup", "--output", "port.backup")
    else:
        cluster.add_member("Anna", "Spare")
        assert cluster.try_ctl("ca", "rotate").returncode == 5
        cluster.run_ctl("backup", "--output", "port.backup")
        cluster.run_ctl("user", "revoke", "Anna"), cluster.run_ctl("ca", "rotate")
        if is_control:
            cluster.run_ctl("backup", "--output", "port.backup")
    lost_nodes = CONTROLS + (RELAYS if USES_NEW_KEYS else [])
    for name in lost_nodes:
        cluster.stop_node(name)
    for name in lost_nodes:
        (
            shutil.rmtree(cluster.nodes[name].data_directory),
            shutil.rmtree(cluster.directory / "run" / name),
        )
    for name in CONTROLS:
        if USES_NEW_KEYS:
            (cluster.directory / "port" / name / "credentials.json").unlink()
        subprocess.run(
            [
                cluster.binary,
                "control",
                "--config",
                f"port/{name}/node.toml",
                "--restore-disk",
                "port.backup",
                *(["--node", name] if USES_NEW_KEYS else []),
            ],
            cwd=cluster.directory,
            check=True,
            stdout=subprocess.DEVNULL,
        )
    for name in lost_nodes:
        cluster.start_node(name)
    cluster.wait_for_changes("After")
    if USES_NEW_KEYS:
        time.sleep(10 if is_control else 0)
        cluster.run_ctl("restore", "port.backup", "--confirm")
    time.sleep(6)
    assert not cluster.get_problem_kinds() & {"node_unreachable", "node_recovering"}
    if (
        cluster.try_ctl("ca", "rotate").returncode != 0
        and cluster.try_ctl("ca", "rotate", "--confirm").returncode != 0
    ):
        return "the rotation waits for nodes that are running and healthy"


run_scenario(run_case)
