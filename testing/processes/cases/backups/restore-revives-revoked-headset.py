"""Anna's headset survives the restore of another cluster's backup, which has the same first
user, and is then revoked.
The advised restore of the own backup with --revive-removed-users must leave it revoked.

--control omits the foreign restore."""

import time

from testbed import CONTROLS, RELAYS, run_scenario

SITES = {"north": CONTROLS + RELAYS}


def run_case(cluster, is_control):
    cluster.start_sites(SITES)
    cluster.run_ctl("user", "add", "Anna", "--site", "north")
    cluster.run_ctl("channel", "add", "Staging")
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(SITES)
    for name in ("Anna", "Bo"):
        cluster.add_member(name, "Spare")
    cluster.run_ctl("backup", "--output", "own.backup")
    if not is_control:
        cluster.try_ctl("restore", "other.backup", "--confirm")
    assert cluster.get_json("user", "show", "Anna")["headsets"]
    assert cluster.try_ctl("user", "revoke", "Anna").returncode == 0
    assert not cluster.get_json("user", "show", "Anna")["headsets"]
    cluster.try_ctl("restore", "own.backup", "--confirm", "--revive-removed-users")
    cluster.add_member("Dora", "Spare")
    dora = cluster.start_headset("Dora", frequency_hz=700)
    anna = cluster.start_headset("Anna", frequency_hz=500, waits_until_ready=False)
    time.sleep(4)
    dora.talk(1)
    time.sleep(1)
    headsets = cluster.get_json("user", "show", "Anna")["headsets"]
    return anna.find_events("talker_started") and f"Anna's revoked headset hears Dora: {headsets}"


run_scenario(run_case)
