"""A control majority reboots with one voter down, and `ctl recover --confirm` loses no change.
Anna then talks in Crane, which Ed is not in. `explain` must not state that another version held,
or report Ed's missing receipt instead of the missing route.

--control starts the third voter instead of forcing the recovery."""

import shutil
import time

from testbed import CONTROLS, ONE_SITE, format_time, run_scenario, wait_until


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.run_ctl("channel", "add", "Crane", "--recorded")
    for name, channel in (("Anna", "Crane"), ("Ed", "Spare")):
        cluster.add_member(name, channel)
    anna, _ = cluster.start_headset("Anna", frequency_hz=500), cluster.start_headset("Ed", "off")
    time.sleep(1)
    for name in CONTROLS:
        cluster.stop_node(name)
        shutil.rmtree(cluster.directory / "run" / name)
    for name in CONTROLS if is_control else CONTROLS[:2]:
        cluster.start_node(name)
    time.sleep(6)
    if not is_control:
        cluster.run_ctl("--timeout-ms", "20000", "recover", "--confirm")
    assert wait_until(lambda: cluster.try_ctl("user", "list").returncode == 0)
    time.sleep(6)
    pressed_s = anna.talk(1)
    time.sleep(4)
    text = cluster.try_ctl("explain", "Anna", "Ed", "--at", format_time(pressed_s + 0.5)).stdout
    assert "is not routed" in text
    is_wrong = "so another version held" in text or "sent no receipt" in text
    return is_wrong and "explain reports lost changes, but none was lost"


run_scenario(run_case)
