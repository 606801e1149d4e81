"""The audit log is full, as in any busy port. `route-archive` then becomes unwritable on the
leader, while `audit-archive` works, so no audit record is at risk. A scheduled roster must still
run.

--control leaves `route-archive` writable."""

import json
import subprocess
import time

from archive_fixture import MUTES, NAMES, TIMEOUT, fill_audit_log
from recording_cluster import format_time, run_scenario, wait_until


def run_case(cluster, is_control):
    fill_audit_log(cluster)
    directory = cluster.get_data_directory("control-1") / "route-archive"
    directory.mkdir(exist_ok=True)
    cluster.stop_node("control-1")
    # Like a directory that root copied or mounted, for a service that runs as another user.
    mount = f'mount -t tmpfs -o {"rw" if is_control else "ro"} none {directory} && exec "$@"'
    command = [cluster.binary, "control", "--config", "port/control-1/node.toml"]
    cluster.processes["control-1"] = subprocess.Popen(
        ["unshare", "--mount", "sh", "-c", mount, "sh", *command],
        cwd=cluster.directory,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    cluster.wait_for_changes("Night")
    # The log has room for under one segment, so these mutes make the run displace one.
    joins = MUTES[:8000] + [{"op": "join", "user": name, "channel": "Night"} for name in NAMES]
    arguments = ["schedule", "add", "-", "--at", format_time(time.time() + 5), *TIMEOUT]
    cluster.run_ctl(*arguments, standard_input=json.dumps({"operations": joins}))
    has_run = wait_until(lambda: cluster.get_json("user", "list")[0]["channels"], 40)
    print([schedule["state"] for schedule in cluster.get_json("schedule", "list")])
    cluster.print_ctl("status")
    return not has_run and "the scheduled change has not run 35 s after its time"


run_scenario(run_case, {"north": ["control-1", "relay-1", "relay-2"]})
