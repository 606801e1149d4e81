"""As backfill-misses-partner-backlog.py, at a site with three relays: the partner still hears the
relay that the talker does not use. --control cuts it off from all three."""

import time

from testbed import CONTROLS, RECORDERS, RELAYS, run_scenario
from testbed.backfill import check_second_disk_replacement


def run_case(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS + ["relay-3"] + RECORDERS})
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    cluster.stop_node("relay-3")  # Anna attaches to the other two.
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    cluster.cut_network("partition", ["recorder-2"], RELAYS + ["relay-3"] * is_control)
    cluster.start_node("relay-3")
    time.sleep(1)
    pressed_at = anna.talk(2)
    time.sleep(4)
    cluster.replace_disk("recorder-1")
    time.sleep(8)
    cluster.heal_network("partition")
    time.sleep(8)
    return check_second_disk_replacement(cluster, pressed_at)


run_scenario(run_case)
