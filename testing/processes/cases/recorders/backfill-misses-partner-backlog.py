"""A recorder with a new disk must get older speech that relays still hold for its partner.

--control lets the partner receive that speech before the new disk starts."""

import time

from testbed import ONE_SITE, RELAYS, run_scenario
from testbed.backfill import check_second_disk_replacement


def replace_disks(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(2)
    cluster.cut_network("partition", ["recorder-2"], RELAYS)
    time.sleep(2)
    pressed_at = anna.talk(2)
    time.sleep(4)
    if is_control:
        cluster.heal_network("partition")
        time.sleep(8)
    cluster.replace_disk("recorder-1")
    time.sleep(8)
    if not is_control:
        cluster.heal_network("partition")
    time.sleep(8)
    return check_second_disk_replacement(cluster, pressed_at)


run_scenario(replace_disks)
