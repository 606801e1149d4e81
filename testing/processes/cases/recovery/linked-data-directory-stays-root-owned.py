"""Run as root, --restore-disk must give its files to the owner of data_dir, also if that is a
symbolic link. --control uses a plain directory."""

import os
import shutil
import subprocess

from testbed import RELAYS, run_scenario

USER_ID = 65534


def run_case(cluster, is_control):
    cluster.start_sites({"north": ["control-1"] + RELAYS})
    cluster.run_ctl("backup", "--output", "port.backup")
    cluster.stop_node("control-1")
    path = cluster.nodes["control-1"].data_directory
    shutil.rmtree(path)
    target = path if is_control else cluster.directory / "volume"
    target.mkdir()
    os.chown(target, USER_ID, USER_ID)
    if not is_control:
        path.symlink_to(target)
    options = ["--config", "port/control-1/node.toml", "--restore-disk", "port.backup"]
    subprocess.run([cluster.binary, "control", *options], cwd=cluster.directory, check=True)
    owners = {file.stat().st_uid for file in target.iterdir()}
    return owners != {USER_ID} and f"the files belong to {owners}"


run_scenario(run_case)
