"""A relay was added but never enrolled. After a reboot of the control nodes, every change is
refused.

`--control` adds no relay. `--dead` also stops an enrolled one.
"""

import shutil
import sys
import time

from recording_cluster import CONTROLS, RELAYS, run_scenario, wait_until


def run_case(cluster, is_control):
    cluster.add_user("Anna", "Spare")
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
    is_accepted = wait_until(
        lambda: cluster.run_ctl("mute", "Anna", check=False).returncode == 0, 40
    )
    cluster.print_ctl("mute", "Anna"), cluster.print_ctl("recover")
    if not is_accepted:
        return "changes are refused 40 s after the reboot, although each site has a relay"


run_scenario(run_case, {"north": CONTROLS + RELAYS})
