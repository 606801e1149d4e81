"""A new cluster, whose ids differ, restores a backup. It must get the users, the account and the
badge, and run the schedule for the person that it was bound to. A retry must apply nothing."""

import json
import time

from testbed import CONTROLS, PASSWORD, RELAYS, format_time, run_scenario, wait_until

SITES = {"north": CONTROLS + RELAYS}


def run_case(cluster, _):
    cluster.start_sites(SITES)
    cluster.run_ctl("user", "add", "Anna", "--site", "north", "--badge", "VALID")
    cluster.run_ctl("user", "add", "Bo")
    cluster.run_ctl("join", "Anna", "Spare")
    cluster.run_ctl("account", "add", "maria", "--role", "admin", standard_input=PASSWORD)
    session = cluster.run_ctl("sign-in", "maria", standard_input=PASSWORD).stdout.strip()
    due_at = time.time() + 30
    schedule = ["--token", session, "schedule", "add", "-", "--at", format_time(due_at)]
    change = json.dumps({"operations": [{"op": "mute", "user": "Anna"}]})
    cluster.run_ctl(*schedule, standard_input=change)
    cluster.run_ctl("user", "update", "Anna", "--name", "Anna Berg")
    cluster.run_ctl("user", "update", "Bo", "--name", "Anna")
    cluster.run_ctl("backup", "--output", "old.backup")

    cluster.replace_cluster(SITES)
    cluster.run_ctl("user", "add", "Tester")
    cluster.run_ctl("user", "remove", "Tester")
    restore = ["restore", "old.backup", "--confirm", "--key", "move"]
    acknowledgement = cluster.get_json(*restore)
    assert time.time() < due_at, "the schedule was due before the restore"
    cluster.run_ctl("user", "add", "Carl")
    if cluster.get_json(*restore) != acknowledgement:
        return "the retry has another result"
    if cluster.try_ctl(*restore, "--revive-removed-users").returncode == 0:
        return "the key is accepted for another restore"
    if cluster.try_ctl("sign-in", "maria", standard_input=PASSWORD).returncode:
        return "the account is missing"
    user = cluster.get_json("user", "show", "Anna Berg")
    if not user["has_badge"] or "Spare" not in str(user["channels"]):
        return f"the user is {user}"

    def get_mutes():
        return {user["name"]: user["muted"] for user in cluster.get_json("user", "list")}

    expected = {"Anna Berg": True, "Anna": False, "Carl": False}
    return not wait_until(lambda: get_mutes() == expected, 60) and f"the mutes are {get_mutes()}"


run_scenario(run_case)
