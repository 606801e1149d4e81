"""Another cluster's backup is restored by mistake, and an own backup repairs that,
without --revive-removed-users. Anna's lost badge is replaced. The mistake is repeated, and repaired
with that option. The lost badge must not sign her in.

--control omits the first mistake."""

import shutil
import time

from recording_cluster import CONTROLS, RELAYS, run_scenario


def run_case(cluster, is_control):
    cluster.run_ctl("user", "add", "Tester", "--site", "north")
    cluster.run_ctl("backup", "--output", "other.backup")
    for name in list(cluster.processes):
        cluster.stop_node(name)
    for name in ("port", "run"):
        shutil.rmtree(cluster.directory / name)
    cluster.start_cluster()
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
    cluster.start_headset("A17", 500).send_command("sign-in LOST")
    time.sleep(2)
    return cluster.get_json("user", "show", "Anna")["device"] and "the lost badge signs Anna in"


run_scenario(run_case, {"north": CONTROLS + RELAYS})
