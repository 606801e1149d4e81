"""Another cluster's backup is restored twice by mistake. An own backup repairs that, first without
--revive-removed-users and then with it. Anna's badge, which nobody replaced, must sign her in.

--control restores the other cluster's backup once."""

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
    cluster.run_ctl("user", "add", "Anna", "--site", "north", "--badge", "VALID")
    cluster.run_ctl("device", "add", "A17", "--site", "north")
    cluster.run_ctl("backup", "--output", "own.backup")
    for _ in range(1 if is_control else 2):
        cluster.run_ctl("restore", "other.backup", "--confirm")
    cluster.print_ctl("restore", "own.backup", "--confirm")
    cluster.print_ctl("restore", "own.backup", "--confirm", "--revive-removed-users")
    cluster.run_ctl("device", "credentials", "A17", "--output", "A17.json")
    cluster.start_headset("A17", 500).send_command("sign-in VALID")
    time.sleep(2)
    user = cluster.get_json("user", "show", "Anna")
    if not user["device"]:
        return f"Anna's badge does not sign her in; has_badge is {user['has_badge']}"


run_scenario(run_case, {"north": CONTROLS + RELAYS})
