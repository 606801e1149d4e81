"""Acknowledged accounts, tokens, schedules and badges must survive old disks on a control
majority, or the group must wait.

All three disks roll back. --majority rolls back two; --control rolls back one."""

import json
import shutil
import sys
import time

from testbed import CONTROLS, PASSWORD, format_time, run_scenario, wait_until


def run_rollback(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1"])
    ctl, names = cluster.run_ctl, CONTROLS
    cluster.add_member("Anna", "Gang 1")
    ctl("device", "add", "A17", "--site", "north")
    ctl("device", "credentials", "A17", "--output", "A17.json")
    for name in names:
        cluster.stop_node(name)
        shutil.copytree(
            cluster.directory / "port" / name / "data", cluster.directory / f"old-{name}"
        )
        cluster.start_node(name)
    assert cluster.try_changes("Gang 2")
    ctl("account", "add", "mette", "--role", "dispatcher", standard_input=PASSWORD)
    ctl("token", "add", "planning", "--role", "dispatcher")
    ctl(
        "schedule",
        "add",
        "-",
        "--at",
        format_time(time.time() + 3600),
        "--description",
        "night shift",
        standard_input=json.dumps({"operations": [{"op": "mute", "user": "Anna"}]}),
    )
    ctl("user", "update", "Anna", "--badge", "0A0A0A0A", "--wait")
    time.sleep(2)
    for name in names:
        cluster.stop_node(name)
    for name in names[: 1 if is_control else 2 if "--majority" in sys.argv else 3]:
        cluster.nodes[name].erase_disk()
        shutil.copytree(
            cluster.directory / f"old-{name}", cluster.directory / "port" / name / "data"
        )
    for name in names:
        cluster.start_node(name)
    if not cluster.try_changes("Gang 3"):
        return None
    assert "Gang 2" in ctl("channel", "list").stdout, "the routes were not recovered"
    device = cluster.start_headset("A17", "off", waits_until_ready=False)
    time.sleep(3)
    device.run_command("sign-in 0A0A0A0A")
    survivors = {
        "account": "mette" in ctl("account", "list").stdout,
        "token": "planning" in ctl("token", "list").stdout,
        "schedule": "night shift" in ctl("schedule", "list").stdout,
        "badge": bool(wait_until(lambda: "Anna" in ctl("device", "list").stdout, 4)),
    }
    print("problems:", cluster.get_json("status")["problems"])
    ctl("audit", "--administration")
    lost_kinds = [kind for kind, has_survived in survivors.items() if not has_survived]
    return (
        lost_kinds and f"the group resumed with no operator, and lost the acknowledged {lost_kinds}"
    )


run_scenario(run_rollback)
