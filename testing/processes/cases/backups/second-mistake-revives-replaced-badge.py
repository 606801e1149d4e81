"""Another cluster's backup is restored by mistake, and an own backup repairs that,
without --revive-removed-users. Anna's lost badge is replaced. The mistake is repeated, and repaired
with that option. The lost badge must not sign her in.

--control omits the first mistake."""

import time

from testbed import CONTROLS, RELAYS, run_scenario

SITES = {"north": CONTROLS + RELAYS}


def run_case(cluster, is_control):
    cluster.start_sites(SITES)
    cluster.run_ctl("user", "add", "Tester", "--site", "north")
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(SITES)
    cluster.run_ctl("user", "add", "Anna", "--site", "north", "--badge", "LOST")
    cluster.run_ctl("device", "add", "A17", "--site", "north")
    cluster.run_ctl("backup", "--output", "own.backup")
    if not is_control:
        cluster.run_ctl("restore", "other.backup", "--confirm")
    cluster.run_ctl("restore", "own.backup", "--confirm")
    cluster.run_ctl("user", "update", "Anna", "--badge", "REPLACEMENT")
    cluster.run_ctl("restore", "other.backup", "--confirm")
    cluster.run_ctl("restore", "own.backup", "--confirm", "--revive-removed-users")
    cluster.run_ctl("device", "credentials", "A17", "--output", "A17.json")
    cluster.start_headset("A17", frequency_hz=500).run_command("sign-in LOST")
    time.sleep(2)
    return cluster.get_json("user", "show", "Anna")["device"] and "the lost badge signs Anna in"


run_scenario(run_case)
