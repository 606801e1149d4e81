"""No control node can write its audit archive, because a file has the directory's name.
`--control` leaves it writable."""

import json
import secrets
import time

from testbed import RELAYS, run_scenario, wait_until


def run_case(cluster, is_control):
    cluster.start_sites({"north": ["control-1"] + RELAYS})
    archive_path = cluster.nodes["control-1"].data_directory / "audit-archive"
    if not is_control:
        archive_path.touch()

    def is_failing():
        return "cannot archive audit records" in (cluster.directory / "control-1.log").read_text()

    for _ in range(18):
        names = [secrets.token_hex(64) for _ in range(4000)]
        for operations in (
            [{"op": "add_user", "name": name} for name in names],
            [{"op": "remove_user", "user": name} for name in names],
        ):
            cluster.run_ctl(
                "apply",
                "-",
                "--timeout-ms",
                "60000",
                standard_input=json.dumps({"operations": operations}),
            )
    assert wait_until(lambda: is_failing() or archive_path.is_dir()), "no audit segment was due"
    time.sleep(5)
    cluster.try_ctl("status")
    if is_failing() and not any(
        problem["subject"] == "control-1" for problem in cluster.get_json("status")["problems"]
    ):
        return "the archive fails, and ctl status lists no problem of control-1"


run_scenario(run_case)
