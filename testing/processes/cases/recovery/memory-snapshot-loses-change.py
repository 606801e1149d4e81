"""Every control node returns to an earlier disk together with its runtime directory, as a virtual
machine does from a memory snapshot. A mute that the relays hold must survive.

--control removes the runtime directories, as a reboot does."""

import shutil
import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.api.apply_change({"op": "add_user", "name": "Anna", "site": "north"})
    time.sleep(1)
    copies = [
        (path, node.directory / f"saved-{tag}")
        for node in cluster.controls
        for tag, path in (("data", node.directory / "data"), ("runtime", node.runtime_directory))
    ]
    [node.kill_process() for node in cluster.controls]
    [shutil.copytree(path, copy) for path, copy in copies]
    [node.start_process() for node in cluster.controls]
    first = cluster.api.apply_change({"op": "mute", "user": "Anna"})
    time.sleep(5)
    [node.kill_process() for node in cluster.controls]
    for path, copy in copies:
        shutil.rmtree(path)
        shutil.copytree(copy, path)
    [node.start_process("rebooted" if is_control else "intact") for node in cluster.controls]
    time.sleep(5)
    second = cluster.api.apply_change({"op": "add_channel", "name": "Gang"})
    is_muted = cluster.api.get_reply("/v1/user?name=Anna")["muted"]
    return not is_muted and f"the acknowledged mute is lost; versions {first} and {second}"


run_scenario(run_test)
