"""After --restore-disk, `ctl ca rotate` must recertify a running headset that was enrolled
after the backup."""

import time

from cluster_fixture import Cluster, Headset, run_scenario, wait_until


def run_rebuild(is_control):
    cluster = Cluster().start_cluster()
    ctl = cluster.run_ctl
    talker = Headset(cluster, cluster.add_member("Anna"), is_talker=True)
    assert wait_until(lambda: not cluster.get_json("ca", "status")["pending_devices"])
    ctl("backup", "--output", "port.backup")
    listener = Headset(cluster, cluster.add_member("Bo"))
    # A headset's first check of its credentials comes within 11 s of its start.
    time.sleep(14)
    if is_control:
        ctl("backup", "--output", "port.backup")
    cluster.rebuild_control_nodes("port.backup")
    assert cluster.wait_for_changes("Gang 2") and wait_until(
        lambda: talker.is_heard_by(listener), 10
    )
    if cluster.try_ctl("ca", "rotate").returncode == 0:
        return None
    ctl("ca", "rotate", "--confirm")
    # Relays close the connections of the old CA within 30 s.
    time.sleep(35)
    return (
        "the rotation asks to switch on a running headset; after --confirm it hears its channel:"
        f" {talker.is_heard_by(listener)}"
    )


run_scenario(run_rebuild)
