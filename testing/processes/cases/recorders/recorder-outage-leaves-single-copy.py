"""A recorder returns when the relays no longer hold the speech of its outage. It must copy that
speech from its partner, so that the loss of the partner's disk loses nothing.

A restart of each relay drops the backlog, as a long outage does. --control omits it."""

import os
import shutil
import time

from testbed import ONE_SITE, RELAYS, find_tone_intervals, run_scenario, wait_until


def lose_partner_disk(cluster, is_control):
    cluster.start_sites(ONE_SITE)

    def export_tones():
        _, path = cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 4)
        return find_tone_intervals(path, 700)

    def start_recorder(name):
        cluster.start_node(name)
        time.sleep(8)
        kinds = {"node_unreachable", "node_recovering", "recorder_disconnected"}
        assert wait_until(lambda: not kinds & cluster.get_problem_kinds(), 90), f"{name} is down"

    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(2)
    cluster.stop_node("recorder-2")
    time.sleep(2)
    pressed_at = anna.talk(3)
    assert wait_until(export_tones), "recorder-1 lacks the speech"
    for name in [] if is_control else RELAYS:
        cluster.stop_node(name)
        cluster.start_node(name)
    start_recorder("recorder-2")
    cluster.stop_node("recorder-1")
    shutil.rmtree(cluster.nodes["recorder-1"].data_directory)
    start_recorder("recorder-1")
    if not wait_until(export_tones, 5):
        return "the loss of one disk lost the speech, although both recorders were healthy"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(lose_partner_disk)
