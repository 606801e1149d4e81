"""As backfill-misses-partner-backlog.py, at a site with three relays: the partner still hears the
relay that the talker does not use. --control cuts it off from all three."""

import shutil
import time

from testbed import CONTROLS, RECORDERS, RELAYS, find_tone_intervals, run_scenario, wait_until


def run_case(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS + ["relay-3"] + RECORDERS})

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
    cluster.stop_node("relay-3")  # Anna attaches to the other two.
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(3)
    cluster.cut_network("partition", ["recorder-2"], RELAYS + ["relay-3"] * is_control)
    cluster.start_node("relay-3")
    time.sleep(1)
    pressed_at = anna.talk(2)
    time.sleep(4)
    replace_disk("recorder-1")
    time.sleep(8)
    cluster.heal_network("partition")
    time.sleep(8)
    assert wait_until(lambda: not cluster.get_product_problem_kinds()), cluster.get_problem_kinds()
    assert export_tones(), "recorder-2 lacks the speech"
    replace_disk("recorder-2")
    time.sleep(8)
    return not export_tones() and "the speech is lost, although the status listed no problem"


run_scenario(run_case)
