"""A sign-out's reply is lost, the device accepts its holder's badge again, and it restarts. The
holder must stay signed in.

--control omits the restart."""

import os
import time

from client_cluster import run_scenario, wait_until

DELAY_S = 0.15


def restart_before_reply(cluster, is_control):
    def get_holder():
        return cluster.get_holders()["A17"]

    cluster.add_user("Anna", ["Gang 1"], ["--badge", "ANNA1"])
    device = cluster.create_pooled_headset("A17")
    for name in cluster.relay_names:
        cluster.add_path_delay(device, name, DELAY_S)
    device.start_process().sign_in("ANNA1")
    time.sleep(6)
    device.run_command("sign-out")
    # The preparation's reply arrives after two delays, and the commit's reply after four.
    time.sleep(2.5 * DELAY_S)
    device.set_link(False)
    start_index = len(device.events)
    device.run_command("sign-in ANNA1")
    if not device.wait_for_event("signed_in", start_index, 5):
        print("the reply preceded the outage, so the device did not accept the badge")
        return None
    time.sleep(5)
    print("the holder during the outage:", get_holder())
    if not is_control:
        device.kill_process()
    device.set_link(True)
    if not is_control:
        device.start_process()
    if not wait_until(lambda: get_holder() == "Anna"):
        return f"the sign-out overrode the later badge; cues: {device.list_cues()}"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(restart_before_reply)
