"""Fills the audit log until it is trimmed."""

import json

from .timing import wait_until

TIMEOUT = ["--timeout-ms", "100000"]
NAMES = [f"{index:04} {'x' * 120}" for index in range(2000)]
MUTES = [{"op": op, "user": name} for name in NAMES for op in ("mute", "unmute")] * 4


def apply_batch(cluster, operations):
    batch = json.dumps({"operations": operations})

    def submit_batch():
        return cluster.try_ctl("apply", "-", *TIMEOUT, standard_input=batch)

    assert wait_until(lambda: not submit_batch().returncode, 60), submit_batch().stderr


def fill_audit_log(cluster):
    """Applies changes until the oldest records have left the log."""
    apply_batch(cluster, [{"op": "add_user", "name": name} for name in NAMES])
    for _ in range(100):
        apply_batch(cluster, MUTES)
        if "gap:" in cluster.run_ctl("audit", "--before", "3", *TIMEOUT).stdout:
            return
    raise AssertionError("the audit log is not trimmed")
