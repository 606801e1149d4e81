"""With a clean second link, a headset must reconnect although its first link works only one way.

The first link sends but does not receive, and the headset's only relay restarts. `--control`
cuts that link in both directions.
"""

import time

from device_cluster import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster({"north": 2})
    cluster.create_routes(dict.fromkeys(["Anna", "Ben"], "north"), {"Yard": (["Anna", "Ben"], {})})
    second_address = cluster.allocate_address("Anna LTE", "north")
    cluster.add_rule(["Anna LTE"], cluster.relay_names, delay_s=0.03)
    anna, ben = (
        cluster.add_headset("Anna", "north", options=["--bind", second_address]),
        cluster.add_headset("Ben", "north", "open"),
    )
    cluster.wait_for_headsets()
    time.sleep(3)
    cluster.stop_process("north-2")
    cluster.add_rule(cluster.relay_names, ["Anna"], is_symmetric=is_control)
    time.sleep(4)
    status = anna.get_status()
    assert status["active_link"] == "second" and anna.measure_gain_db(ben) > -6, (
        f"Anna does not hear Ben on her second link: {status}"
    )
    start = time.time()
    cluster.stop_process("north-1")
    cluster.start_node("north-1")
    time.sleep(40)
    gaps = anna.find_gaps(ben, start, time.time())
    print(
        "Gaps:",
        gaps,
        "Cues of Anna:",
        anna.list_cues(start)[-3:],
        "Cues of Ben:",
        ben.list_cues(start)[:3],
    )
    if any(duration_s > 8 for _, duration_s in gaps):
        return (
            f"Anna is offline for {max(duration_s for _, duration_s in gaps)} s, although her"
            " second link is clean"
        )


run_scenario(run_test)
