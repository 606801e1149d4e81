"""Every control node returns to a snapshot that passes for its original disk, while the only relay
with a mute is down. Changes must resume within 30 s, and that relay's return must report the mute.

With `--control` the disks are intact, so the mute must hold and nothing may be reported.
"""

import shutil
import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Gang"])
    cluster.add_member("Anna", "Gang")
    time.sleep(1)
    for node in cluster.controls:
        node.save_disk("old")
    holder, other = cluster.relays
    other.kill_process()
    cluster.run_ctl("mute", "Anna")
    time.sleep(1)
    for node in (*cluster.controls, holder):
        node.kill_process()
    for node in cluster.controls:
        if not is_control:
            # It overwrites each file in place, which keeps the inodes.
            shutil.copytree(node.directory / "saved-old", node.data_directory, dirs_exist_ok=True)
        node.start_process("rebooted")
    other.start_process()
    if not wait_until(lambda: cluster.try_ctl("channel", "add", "Yard").returncode == 0, 40):
        return "changes are refused 40 s after the reboot"
    if "data_lost" in cluster.get_problem_kinds():
        return "a loss is reported before the return"
    holder.start_process("rebooted")

    def list_losses():
        problems = cluster.api.get_reply("/v1/status")["problems"]
        return [problem["message"] for problem in problems if problem["kind"] == "data_lost"]

    wait_until(list_losses, 10)
    losses, is_muted = list_losses(), cluster.api.get_reply("/v1/user?name=Anna")["muted"]
    print(f"losses={losses} muted={is_muted}")
    if is_control:
        return (losses or not is_muted) and "intact disks lost the mute, or report a loss"
    is_reported = any(holder.name in loss and "mute Anna" in loss for loss in losses)
    return not is_reported and "the lost mute is not reported"


run_scenario(run_test)
