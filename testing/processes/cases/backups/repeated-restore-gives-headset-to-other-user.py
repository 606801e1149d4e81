"""Another cluster's backup is restored, and then again with --revive-removed-users. Anna's headset
must not become the headset of Carl, who has her user id in that backup.

--control repeats the restore without the option. --later passes the option to both restores, and
uses the second one to undo the removal of a user."""

import sys
import time

from testbed import CONTROLS, RELAYS, run_scenario

SITES = {"north": CONTROLS + RELAYS}


def run_case(cluster, is_control):
    cluster.start_sites(SITES)
    cluster.run_ctl("channel", "add", "Crane 5")
    cluster.run_ctl("user", "add", "Carl", "--site", "north")
    cluster.run_ctl("join", "Carl", "Crane 5")
    cluster.run_ctl("user", "add", "Erik", "--site", "north")
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(SITES)
    cluster.add_member("Anna", "Spare")
    option = [] if is_control else ["--revive-removed-users"]
    cluster.try_ctl("restore", "other.backup", "--confirm", *option * ("--later" in sys.argv))
    if "--later" in sys.argv:
        cluster.try_ctl("user", "remove", "Erik")
    cluster.try_ctl("restore", "other.backup", "--confirm", *option)
    cluster.add_member("Dora", "Crane 5")
    dora = cluster.start_headset("Dora", frequency_hz=700)
    anna = cluster.start_headset("Anna", frequency_hz=500, waits_until_ready=False)
    time.sleep(4)
    dora.talk(1)
    if anna.process.poll() is None:
        anna.talk(1)
    time.sleep(1)
    print(
        "Anna:", anna.find_events("talker_started"), "\nDora:", dora.find_events("talker_started")
    )
    headsets = cluster.get_json("user", "show", "Carl")["headsets"]
    return (
        anna.find_events("talker_started")
        and f"Anna's removed headset hears Crane 5 as Carl: {headsets}"
    )


run_scenario(run_case)
