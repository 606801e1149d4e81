"""The south is cut off, and its relays look dead, so the operator runs `node replace` on both.
Anna and Bo start after
the cut. A mute must not be in effect while Bo hears Anna. --control
replaces no relay."""

import time

from testbed import CONTROLS, RELAYS, run_scenario


def run_case(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS, "south": ["relay-3", "relay-4"]})
    for name in ("Anna", "Bo"):
        cluster.add_member(name, "Spare", "south")
    anna = cluster.create_headset("Anna", location="south")
    bo = cluster.create_headset("Bo", "off", location="south")
    time.sleep(3)
    cluster.cut_network("partition", ["relay-3", "relay-4", anna, bo], CONTROLS + RELAYS)
    time.sleep(4)
    anna.start_process()
    bo.start_process()
    for name in () if is_control else ("relay-3", "relay-4"):
        cluster.run_ctl("node", "replace", name)
    result = cluster.try_ctl("--wait", "mute", "Anna")
    anna.talk(1)
    time.sleep(0.5)
    assert bo.find_events("talker_started")
    return result.returncode == 0 and "the mute is in effect, but Bo hears Anna"


run_scenario(run_case)
