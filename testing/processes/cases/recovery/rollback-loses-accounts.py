"""Acknowledged accounts, tokens, schedules, badges and webhooks must survive old disks on a control
majority, and a revoked token or a replaced password must not return.

All three disks roll back. --majority rolls back two; --control rolls back one. With --rotation, the
CA is replaced after the disks' time, so the relays' copy has a key that no disk holds."""

import json
import sys
import time

from testbed import PASSWORD, format_time, run_scenario, wait_until
from testbed.webhook_receiver import WebhookReceiver

NEW_PASSWORD = "another-" + PASSWORD


def run_rollback(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1"])
    ctl = cluster.run_ctl
    cluster.add_member("Anna", "Gang 1")
    ctl("user", "revoke", "Anna")
    ctl("account", "add", "jens", "--role", "viewer", standard_input=PASSWORD)
    ctl("token", "add", "retired", "--role", "admin")
    for node in cluster.controls:
        node.save_disk("old")
    if "--rotation" in sys.argv:
        ctl("ca", "rotate")
    ctl("device", "add", "A17", "--site", "north")
    ctl("device", "credentials", "A17", "--output", "A17.json")
    ctl("account", "add", "mette", "--role", "dispatcher", standard_input=PASSWORD)
    ctl("account", "update", "jens", "--new-password", standard_input=NEW_PASSWORD)
    ctl("token", "add", "planning", "--role", "dispatcher")
    ctl("token", "revoke", "retired")
    schedule = json.dumps({"operations": [{"op": "mute", "user": "Anna"}]})
    options = ["--at", format_time(time.time() + 3600), "--description", "night shift"]
    ctl("schedule", "add", "-", *options, standard_input=schedule)
    receiver = WebhookReceiver(cluster)
    ctl("user", "update", "Anna", "--badge", "0A0A0A0A", "--wait")
    for node in cluster.controls:
        node.kill_process()
    old_count = 1 if is_control else 2 if "--majority" in sys.argv else 3
    for index, node in enumerate(cluster.controls):
        node.start_process("old" if index < old_count else "intact")
    if not wait_until(lambda: cluster.try_ctl("channel", "add", "Gang 2").returncode == 0, 60):
        return "changes are refused 60 s after the rollback"
    device = cluster.start_headset("A17", "off", waits_until_ready=False)

    def has_signed_in():
        device.run_command("sign-in 0A0A0A0A")
        return wait_until(lambda: "Anna" in ctl("device", "list").stdout, 2)

    def accepts_password(name, password):
        body = {"name": name, "password": password.strip()}
        return cluster.api.send_request(cluster.controls[0], "/v1/session", body, 30)[0] == 200

    tokens = ctl("token", "list").stdout
    checks = {
        "account": accepts_password("mette", PASSWORD),
        "new password": accepts_password("jens", NEW_PASSWORD),
        "end of the old password": not accepts_password("jens", PASSWORD),
        "token": "planning" in tokens,
        "revocation": "retired" not in tokens,
        "schedule": "night shift" in ctl("schedule", "list").stdout,
        "webhook": receiver.id in ctl("webhook", "list").stdout,
        "badge": wait_until(has_signed_in, 20),
        "administration record": 'account "mette"' in ctl("audit", "--administration").stdout,
        "clean status": "data_lost" not in cluster.get_problem_kinds(),
    }
    lost = [name for name, has_survived in checks.items() if not has_survived]
    return lost and f"the group resumed with no operator, and lost: {lost}"


run_scenario(run_rollback)
