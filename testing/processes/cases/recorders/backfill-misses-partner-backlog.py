"""A recorder with a new disk must get older speech that relays still hold for its partner.

--control lets the partner receive that speech before the new disk starts."""

import shutil
import time

from testbed import ONE_SITE, RELAYS, find_tone_intervals, run_scenario, wait_until


def replace_disks(cluster, is_control):
    cluster.start_sites(ONE_SITE)

    def replace_disk(name):
        cluster.stop_node(name)
        shutil.rmtree(cluster.nodes[name].data_directory)
        cluster.start_node(name)

    def export_tones():
        report, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 3)
        print(report["warnings"])
        return find_tone_intervals(path, 700)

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
    replace_disk("recorder-1")
    time.sleep(8)
    if not is_control:
        cluster.heal_network("partition")
    time.sleep(8)
    assert wait_until(lambda: not cluster.get_product_problem_kinds()), "the status lists problems"
    assert export_tones(), "recorder-2 lacks the speech"
    replace_disk("recorder-2")
    time.sleep(8)
    return not export_tones() and "the speech is lost, although the status listed no problem"


run_scenario(replace_disks)
