"""recorder-2 returns from an outage, and reaches every node but its partner. The status must not be
clean while the speech of the outage has one copy. A restart of each relay drops the backlog, as a
long outage does.

--control omits the partition."""

import shutil
import time

from testbed import (
    HOST_LOAD_PROBLEMS,
    ONE_SITE,
    RELAYS,
    find_tone_intervals,
    run_scenario,
    wait_until,
)


def replace_partner_disk(cluster, is_control):
    cluster.start_sites(ONE_SITE)

    def export_tones():
        _, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 4)
        return find_tone_intervals(path, 700)

    ignored_kinds = HOST_LOAD_PROBLEMS | cluster.get_problem_kinds() - {"node_recovering"}
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(2)
    cluster.stop_node("recorder-2")
    time.sleep(2)
    pressed_at = anna.talk(3)
    time.sleep(2)
    assert wait_until(export_tones), "recorder-1 lacks the speech"
    for name in RELAYS:
        cluster.stop_node(name)
        cluster.start_node(name)
        time.sleep(3)
    if not is_control:
        cluster.cut_network("partition", ["recorder-1"], ["recorder-2"])
    cluster.start_node("recorder-2")
    time.sleep(40)
    if not wait_until(lambda: not cluster.get_problem_kinds() - ignored_kinds):
        print("problems:", cluster.get_problem_kinds())
        return None
    print("problems:", cluster.get_problem_kinds())
    print((cluster.nodes["recorder-2"].data_directory / "gaps.json").read_text())
    cluster.stop_node("recorder-1")
    shutil.rmtree(cluster.nodes["recorder-1"].data_directory)
    if not is_control:
        cluster.heal_network("partition")
    cluster.start_node("recorder-1")
    time.sleep(8)
    if not wait_until(export_tones, 5):
        return "the status was clean, and the replacement of one disk lost the speech"


run_scenario(replace_partner_disk)
