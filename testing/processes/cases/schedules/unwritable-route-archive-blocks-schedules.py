"""The audit log is full, as in any busy port. `route-archive` then becomes unwritable on the
leader, while `audit-archive` works, so no audit record is at risk. A scheduled roster must still
run.

--control leaves `route-archive` writable."""

import json
import time

from testbed import format_time, run_scenario, wait_until
from testbed.audit_log import MUTES, NAMES, TIMEOUT, fill_audit_log


def run_case(cluster, is_control):
    cluster.start_sites({"north": ["control-1", "relay-1", "relay-2"]})
    fill_audit_log(cluster)
    directory = cluster.nodes["control-1"].data_directory / "route-archive"
    directory.mkdir(exist_ok=True)
    cluster.stop_node("control-1")
    # Like a directory that root copied or mounted, for a service that runs as another user.
    mount = f'mount -t tmpfs -o {"rw" if is_control else "ro"} none {directory} && exec "$@"'
    cluster.nodes["control-1"].command_prefix = ["unshare", "--mount", "sh", "-c", mount, "sh"]
    cluster.start_node("control-1")
    cluster.wait_for_changes("Night")
    # The log has room for under one segment, so these mutes make the run displace one.
    joins = MUTES[:8000] + [{"op": "join", "user": name, "channel": "Night"} for name in NAMES]
    arguments = ["schedule", "add", "-", "--at", format_time(time.time() + 5), *TIMEOUT]
    cluster.run_ctl(*arguments, standard_input=json.dumps({"operations": joins}))
    has_run = wait_until(lambda: cluster.get_json("user", "list")[0]["channels"], 40)
    print([schedule["state"] for schedule in cluster.get_json("schedule", "list")])
    cluster.try_ctl("status")
    return not has_run and "the scheduled change has not run 35 s after its time"


run_scenario(run_case)
