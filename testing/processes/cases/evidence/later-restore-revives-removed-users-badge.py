"""Another cluster's backup is restored by mistake, and an own backup repairs that.
Anna is then removed. A newer own backup is restored, without --revive-removed-users. Anna returns,
but her badge must not sign her in.

--control omits the restore of the other cluster's backup."""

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
    cluster.run_ctl("user", "add", "Anna", "--site", "north", "--badge", "REMOVED")
    cluster.run_ctl("join", "Anna", "Spare")
    cluster.run_ctl("device", "add", "A17", "--site", "north")
    cluster.run_ctl("backup", "--output", "older.backup")
    cluster.run_ctl("channel", "add", "Night")
    cluster.run_ctl("backup", "--output", "newer.backup")
    if not is_control:
        cluster.run_ctl("restore", "other.backup", "--confirm")
    cluster.print_ctl("restore", "older.backup", "--confirm")
    cluster.print_ctl("user", "remove", "Anna")
    cluster.print_ctl("restore", "newer.backup", "--confirm")
    cluster.run_ctl("device", "credentials", "A17", "--output", "A17.json")
    device = cluster.start_headset("A17", 500)
    print(device.send_command("sign-in REMOVED"))
    time.sleep(2)
    user = cluster.get_json("user", "show", "Anna")
    print(user)
    return user.get("device") and "the badge of a removed user signs her in after a restore"


run_scenario(run_case, {"north": CONTROLS + RELAYS})
