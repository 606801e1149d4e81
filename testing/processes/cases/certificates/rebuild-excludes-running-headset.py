"""After --restore-disk, `ctl ca rotate` must recertify a running headset that was enrolled
after the backup."""

import time

from testbed import run_scenario, wait_until


def is_heard(talker, listener):
    start_index = len(listener.events)
    talker.run_command("press")
    events = listener.wait_for_event("talker_started", start_index=start_index, timeout_s=2)
    talker.run_command("release")
    time.sleep(0.7)
    return bool(events)


def run_rebuild(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1"])
    ctl = cluster.run_ctl
    cluster.add_member("Anna", "Gang 1")
    talker = cluster.start_headset("Anna", waits_until_ready=False)
    assert wait_until(lambda: not cluster.get_json("ca", "status")["pending_devices"])
    ctl("backup", "--output", "port.backup")
    cluster.add_member("Bo", "Gang 1")
    listener = cluster.start_headset("Bo", "off", waits_until_ready=False)
    # A headset's first check of its credentials comes within 11 s of its start.
    time.sleep(14)
    if is_control:
        ctl("backup", "--output", "port.backup")
    for node in cluster.controls:
        node.kill_process()
    for node in cluster.controls:
        node.erase_disk()
        node.run_program("--restore-disk", "port.backup").check_returncode()
    for node in cluster.controls:
        node.start_process()
    assert cluster.try_changes("Gang 2") and wait_until(lambda: is_heard(talker, listener), 10)
    if cluster.try_ctl("ca", "rotate").returncode == 0:
        return None
    ctl("ca", "rotate", "--confirm")
    # Relays close the connections of the old CA within 30 s.
    time.sleep(35)
    return (
        "the rotation asks to switch on a running headset; after --confirm it hears its channel:"
        f" {is_heard(talker, listener)}"
    )


run_scenario(run_rebuild)
