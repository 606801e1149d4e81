"""Another cluster's backup is restored twice by mistake. An own backup repairs that, first without
--revive-removed-users and then with it. Anna's badge, which nobody replaced, must sign her in.

--control restores the other cluster's backup once."""

import time

from testbed import CONTROLS, RELAYS, run_scenario

SITES = {"north": CONTROLS + RELAYS}


def run_case(cluster, is_control):
    cluster.start_sites(SITES)
    cluster.run_ctl("user", "add", "Tester", "--site", "north")
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(SITES)
    cluster.run_ctl("user", "add", "Anna", "--site", "north", "--badge", "VALID")
    cluster.run_ctl("device", "add", "A17", "--site", "north")
    cluster.run_ctl("backup", "--output", "own.backup")
    for _ in range(1 if is_control else 2):
        cluster.run_ctl("restore", "other.backup", "--confirm")
    cluster.try_ctl("restore", "own.backup", "--confirm")
    cluster.try_ctl("restore", "own.backup", "--confirm", "--revive-removed-users")
    cluster.run_ctl("device", "credentials", "A17", "--output", "A17.json")
    cluster.start_headset("A17", frequency_hz=500).run_command("sign-in VALID")
    time.sleep(2)
    user = cluster.get_json("user", "show", "Anna")
    if not user["device"]:
        return f"Anna's badge does not sign her in; has_badge is {user['has_badge']}"


run_scenario(run_case)
