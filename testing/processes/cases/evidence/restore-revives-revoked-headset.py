"""Anna's headset survives the restore of another cluster's backup, which has the same first
user, and is then revoked.
The advised restore of the own backup with --revive-removed-users must leave it revoked.
Fixtures: evidence.

--control omits the foreign restore."""

import shutil
import time

from recording_cluster import CONTROLS, RELAYS, Headset, run_scenario


def run_case(cluster, is_control):
    cluster.run_ctl("user", "add", "Anna", "--site", "north")
    cluster.run_ctl("channel", "add", "Staging")
    cluster.run_ctl("backup", "--output", "other.backup")
    for name in list(cluster.processes):
        cluster.stop_node(name)
    for name in ("port", "run"):
        shutil.rmtree(cluster.directory / name)
    cluster.start_cluster()
    for name in ("Anna", "Bo"):
        cluster.add_user(name, "Spare")
    cluster.run_ctl("backup", "--output", "own.backup")
    if not is_control:
        cluster.print_ctl("restore", "other.backup", "--confirm")
    assert cluster.get_json("user", "show", "Anna")["headsets"]
    assert cluster.print_ctl("user", "revoke", "Anna").returncode == 0
    assert not cluster.get_json("user", "show", "Anna")["headsets"]
    cluster.print_ctl("restore", "own.backup", "--confirm", "--revive-removed-users")
    cluster.add_user("Dora", "Spare")
    dora = cluster.start_headset("Dora", 700, ["--talk", "ptt"])
    anna = Headset(cluster, "Anna", 500, ["--talk", "ptt"])
    time.sleep(4)
    dora.talk(1)
    time.sleep(1)
    headsets = cluster.get_json("user", "show", "Anna")["headsets"]
    return anna.find_events("talker_started") and f"Anna's revoked headset hears Dora: {headsets}"


run_scenario(run_case, {"north": CONTROLS + RELAYS})
