"""A headset is off during a confirmed CA rotation. It must then connect by itself.

--control keeps it on."""

import os

from cluster_fixture import Cluster, Headset, run_scenario, wait_until


def rotate_without_headset(is_control):
    def start_headset():
        headset = Headset(cluster, credentials)
        return headset, wait_until(lambda: headset.find_events('"ready"'), 20)

    cluster = Cluster().start_cluster(control_count=1)
    credentials = cluster.add_member("Anna")
    headset, is_ready = start_headset()
    assert is_ready, headset.events
    if not is_control:
        cluster.stop_node(headset.name)
    options = [] if is_control else ["--confirm"]
    assert wait_until(lambda: cluster.try_ctl("ca", "rotate", *options).returncode == 0, 120)
    if is_control:
        cluster.stop_node(headset.name)
    _, is_ready = start_headset()
    return not is_ready and "the headset does not connect after the rotation"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(rotate_without_headset)
