"""A relay is removed and Anna is muted while two headsets are off. They then reach only the removed
relay, which runs with its old files. Bo must not play Anna.

--control keeps the headsets on during the removal."""

import os
import signal
import time

from testbed import CONTROLS, RELAYS, run_scenario, wait_until


def start_removed_relay(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS})

    def stop_headsets():
        anna.stop_process()
        bo.stop_process()

    def is_anna_heard():
        return bo.find_events("talker_started")

    for name in ("Anna", "Bo"):
        cluster.add_member(name, "Spare")
    anna, bo = (
        cluster.start_headset("Anna", "open", frequency_hz=700),
        cluster.start_headset("Bo", "off"),
    )
    assert wait_until(is_anna_heard), "Bo does not hear Anna before the mute"
    if not is_control:
        stop_headsets()
    time.sleep(3)
    cluster.stop_node("relay-2", signal.SIGTERM)
    cluster.run_ctl("node", "remove", "relay-2", "--confirm")
    if is_control:
        time.sleep(3)
        stop_headsets()
    cluster.run_ctl("mute", "Anna")
    for name in [*CONTROLS, "relay-1"]:
        cluster.stop_node(name)
    cluster.start_node("relay-2")
    anna, bo = (
        cluster.start_headset("Anna", "open", frequency_hz=700, waits_until_ready=False),
        cluster.start_headset("Bo", "off", waits_until_ready=False),
    )
    return wait_until(is_anna_heard, 20) and "Bo plays the muted Anna through the removed relay"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(start_removed_relay)
