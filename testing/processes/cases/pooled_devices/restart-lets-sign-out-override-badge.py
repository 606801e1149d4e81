"""A sign-out's reply is lost, the device accepts its holder's badge again, and it restarts. The
holder must stay signed in.

--control omits the restart."""

import os
import time

from testbed import run_scenario, wait_until

DELAY_S = 0.15


def restart_before_reply(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])

    def get_holder():
        return cluster.get_json("device", "list")[0]["holder"]

    cluster.add_user("Anna", ["Gang 1"], ["--badge", "ANNA1"])
    device = cluster.create_pooled_headset("A17")
    cluster.impair_path([device], cluster.relays, delay_s=DELAY_S)
    device.start_process().sign_in("ANNA1")
    time.sleep(6)
    device.run_command("sign-out")
    # The commit reaches the relay after three delays, and its reply would arrive after four.
    time.sleep(3.4 * DELAY_S)
    device.set_link(False)
    start_index = len(device.events)
    device.run_command("sign-in ANNA1")
    if not device.wait_for_event("signed_in", start_index=start_index, timeout_s=5):
        print("the reply preceded the outage, so the device did not accept the badge")
        return None
    time.sleep(5)
    print("the holder during the outage:", get_holder())
    if not is_control:
        device.kill_process()
    device.set_link(True)
    if not is_control:
        device.start_process()
    if not wait_until(lambda: get_holder() == "Anna", 15):
        return f"the sign-out overrode the later badge; cues: {device.list_cues()}"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(restart_before_reply)
