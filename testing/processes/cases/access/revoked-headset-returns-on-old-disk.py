"""A revocation is permanent. `--control` reboots the relays on their current disks."""

import os
import shutil
import time

from testbed import run_scenario

RELAY_NAMES = ["north-1", "north-2"]
MODE = os.environ.get("MODE", "revoke-running")


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1", "Gang 2"])
    anna = cluster.create_personal_headset("Anna", ["Gang 1"]).start_process()
    carl = cluster.create_personal_headset("Carl", ["Gang 1"]).start_process()
    for name in RELAY_NAMES:
        cluster.stop_node(name)
        shutil.copytree(cluster.directory / "port" / name, cluster.directory / "old" / name)
        cluster.start_node(name)
    time.sleep(5)
    if "off" in MODE:
        anna.stop_process()
    print(
        cluster.run_ctl(
            *(["mute"] if "mute" in MODE else ["user", "revoke"]), "Anna", "--wait"
        ).stdout.strip()
    )
    time.sleep(2)
    version = carl.get_status()["version"]
    for name in cluster.nodes:
        cluster.stop_node(name)
    restarted = [anna] if "running" in MODE else [anna, carl]
    for headset in restarted:
        headset.kill_process()
    for name in RELAY_NAMES:
        shutil.rmtree(cluster.directory / "run" / name)
        if not is_control:
            shutil.rmtree(cluster.directory / "port" / name)
            shutil.copytree(cluster.directory / "old" / name, cluster.directory / "port" / name)
        cluster.start_node(name)
    for headset in restarted:
        headset.start_process(waits_until_ready=False)
    time.sleep(14)
    for headset in (anna, carl):
        if headset.process.poll() is None:
            headset.send_burst()
    heard = {
        headset.name: [event["talker"] for event in headset.find_events("talker_started")]
        for headset in (anna, carl)
    }
    result = f"{MODE}: heard {heard}; Carl's version {version} -> {carl.get_status()['version']}"
    print(result)
    if heard["Carl"] or heard["Anna"] and "mute" not in MODE:
        return result


run_scenario(run_test)
