"""A headset is off during a confirmed CA rotation. It must then connect by itself.

--control keeps it on."""

import os

from testbed import run_scenario, wait_until


def rotate_without_headset(cluster, is_control):
    def start_headset():
        headset = cluster.start_headset("Anna", "off", waits_until_ready=False)
        return headset, headset.wait_for_event("ready", timeout_s=20)

    cluster.start_cluster(["north"], channels=["Gang 1"])
    cluster.add_member("Anna", "Gang 1")
    headset, is_ready = start_headset()
    assert is_ready, headset.events
    if not is_control:
        headset.kill_process()
    options = [] if is_control else ["--confirm"]
    assert wait_until(lambda: cluster.try_ctl("ca", "rotate", *options).returncode == 0, 120)
    if is_control:
        headset.kill_process()
    _, is_ready = start_headset()
    return not is_ready and "the headset does not connect after the rotation"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(rotate_without_headset)
