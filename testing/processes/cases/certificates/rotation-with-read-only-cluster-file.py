"""`ca rotate` must not exit with 1 ("nothing changed") after it began a rotation. --control
leaves cluster.json writable."""

import shutil
import subprocess

from testbed import CONTROLS, RELAYS, run_scenario


def rotate_as_unprivileged_user(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS})
    directory = cluster.directory / "etc"
    directory.mkdir()
    shutil.copy(cluster.directory / "port/cluster.json", directory)
    for path, mode in (
        (cluster.directory, 0o755),
        (directory, 0o777 if is_control else 0o755),
        (directory / "cluster.json", 0o644),
    ):
        path.chmod(mode)
    result = subprocess.run(
        [cluster.binary, "ctl", "--cluster", directory / "cluster.json", "ca", "rotate"],
        user=65534,
        capture_output=True,
        text=True,
    )
    print(result.returncode, result.stdout, result.stderr)
    if result.returncode == 1 and (phase := cluster.get_json("ca", "status")["phase"]):
        return f"exit status 1, but the rotation is in phase {phase}"


run_scenario(rotate_as_unprivileged_user)
