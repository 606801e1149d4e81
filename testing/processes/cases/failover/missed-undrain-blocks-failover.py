"""A headset must reach the site's only working relay within about 1 s of its link's return.

The listener is out of coverage while north-1 is undrained and north-2 crashes. `--control`
undrains before the outage.
"""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.create_routes(dict.fromkeys(["Anna", "Ben"], "north"), {"Crane": (["Anna", "Ben"], {})})
    anna, ben = (
        cluster.start_headset("Anna", "open", is_recorded=True),
        cluster.start_headset("Ben", "off", is_recorded=True),
    )
    time.sleep(3)
    cluster.run_ctl("node", "drain", "north-1")
    time.sleep(4)
    if is_control:
        cluster.run_ctl("node", "undrain", "north-1")
        time.sleep(0.1)
    cluster.cut_network("wifi", [ben], cluster.relays)
    if not is_control:
        cluster.run_ctl("node", "undrain", "north-1")
    time.sleep(2)
    cluster.stop_node("north-2")
    cluster.heal_network("wifi")
    start = time.time()
    time.sleep(25)
    gaps = ben.find_gaps(anna, start, time.time())
    print(
        "Gaps:", gaps, "Cues of Anna:", anna.list_cues(start), "Cues of Ben:", ben.list_cues(start)
    )
    if any(duration_s > 4 for _, duration_s in gaps):
        return (
            f"Ben is silent for {max(duration_s for _, duration_s in gaps)} s, although north-1 is"
            " reachable and serves Anna"
        )


run_scenario(run_test)
