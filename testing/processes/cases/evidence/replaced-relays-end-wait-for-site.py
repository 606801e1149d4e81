"""The south is cut off, and its relays look dead, so the operator runs `node replace` on both.
Anna and Bo start after
the cut. A mute must not be in effect while Bo hears Anna. Fixtures: evidence. --control
replaces no relay."""

import time

from recording_cluster import CONTROLS, RELAYS, run_scenario


def run_case(cluster, is_control):
    for name in ("Anna", "Bo"):
        cluster.add_user(name, "Spare", "south")
    time.sleep(3)
    # relay-21 and relay-22 denote the headsets' addresses.
    cluster.partition(["relay-3", "relay-4", "relay-21", "relay-22"], CONTROLS + RELAYS)
    time.sleep(4)
    anna = cluster.start_headset("Anna", 700, ["--talk", "ptt", "--bind", "127.0.2.21"])
    bo = cluster.start_headset("Bo", None, ["--bind", "127.0.2.22"])
    for name in () if is_control else ("relay-3", "relay-4"):
        cluster.run_ctl("node", "replace", name)
    result = cluster.print_ctl("--wait", "mute", "Anna")
    anna.talk(1)
    time.sleep(0.5)
    assert bo.find_events("talker_started")
    return result.returncode == 0 and "the mute is in effect, but Bo hears Anna"


run_scenario(run_case, {"north": CONTROLS + RELAYS, "south": ["relay-3", "relay-4"]})
