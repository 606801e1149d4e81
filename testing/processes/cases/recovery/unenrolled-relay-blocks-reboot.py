"""A relay was added but never enrolled. After a reboot of the control nodes, every change is
refused.

`--control` adds no relay. `--dead` also stops an enrolled one.
"""

import shutil
import sys
import time

from testbed import CONTROLS, RELAYS, run_scenario, wait_until


def run_case(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS})
    cluster.add_member("Anna", "Spare")
    if not is_control:
        cluster.run_ctl(
            "node",
            "add",
            "relay-3",
            "--role",
            "relay",
            "--site",
            "north",
            "--address",
            "127.0.2.3:7400",
        )
    time.sleep(2)
    if "--dead" in sys.argv:
        cluster.stop_node(RELAYS[0])
    for name in CONTROLS:
        cluster.stop_node(name)
        shutil.rmtree(cluster.directory / "run" / name)
    for name in CONTROLS:
        cluster.start_node(name)
    is_accepted = wait_until(lambda: cluster.try_ctl("mute", "Anna").returncode == 0, 40)
    cluster.try_ctl("mute", "Anna"), cluster.try_ctl("recover")
    if not is_accepted:
        return "changes are refused 40 s after the reboot, although each site has a relay"


run_scenario(run_case)
