"""Reads an evacuation's roll call through `ctl`."""

import json

from .timing import parse_time, wait_until


def get_states(cluster, site, **options):
    """Returns the state of each entry by its name, or None if the control node does not answer."""
    result = cluster.try_ctl("--json", "evacuation", "status", site, **options)
    if result.returncode != 0:
        return None
    status = json.loads(result.stdout)
    return {entry["name"]: entry["state"] for entry in status["confirmed"] + status["unconfirmed"]}


def check_states(cluster, site, expected, stage, **options):
    """Returns a failure unless the roll call becomes `expected`."""
    if not wait_until(lambda: get_states(cluster, site, **options) == expected, interval_s=0.3):
        return f"{stage}, the roll call is {get_states(cluster, site, **options)}, not {expected}"


def list_audit_verbs(cluster):
    """Returns (actor, first word) of each evacuation's audit record, oldest first."""
    result = cluster.try_ctl("--json", "audit", "--administration")
    records = json.loads(result.stdout) if result.returncode == 0 else []
    records = [record for record in records if "evacuation" in record["summary"]]
    records.sort(key=lambda record: parse_time(record["time"]))
    return [(record["actor"], record["summary"].split()[0]) for record in records]
