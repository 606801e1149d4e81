"""Another cluster's backup is restored by mistake, and an own backup repairs that.
Anna is then removed. A newer own backup is restored, without --revive-removed-users. Anna returns,
but her badge must not sign her in.

--control omits the restore of the other cluster's backup."""

import time

from testbed import CONTROLS, RELAYS, run_scenario

SITES = {"north": CONTROLS + RELAYS}


def run_case(cluster, is_control):
    cluster.start_sites(SITES)
    cluster.run_ctl("user", "add", "Tester", "--site", "north")
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(SITES)
    cluster.run_ctl("user", "add", "Anna", "--site", "north", "--badge", "REMOVED")
    cluster.run_ctl("join", "Anna", "Spare")
    cluster.run_ctl("device", "add", "A17", "--site", "north")
    cluster.run_ctl("backup", "--output", "older.backup")
    cluster.run_ctl("channel", "add", "Night")
    cluster.run_ctl("backup", "--output", "newer.backup")
    if not is_control:
        cluster.run_ctl("restore", "other.backup", "--confirm")
    cluster.try_ctl("restore", "older.backup", "--confirm")
    cluster.try_ctl("user", "remove", "Anna")
    cluster.try_ctl("restore", "newer.backup", "--confirm")
    cluster.run_ctl("device", "credentials", "A17", "--output", "A17.json")
    device = cluster.start_headset("A17", frequency_hz=500)
    print(device.run_command("sign-in REMOVED"))
    time.sleep(2)
    user = cluster.get_json("user", "show", "Anna")
    print(user)
    return user.get("device") and "the badge of a removed user signs her in after a restore"


run_scenario(run_case)
