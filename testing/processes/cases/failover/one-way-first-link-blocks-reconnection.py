"""With a clean second link, a headset must reconnect although its first link works only one way.

The first link sends but does not receive, and the headset's only relay restarts. `--control`
cuts that link in both directions.
"""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.create_routes(dict.fromkeys(["Anna", "Ben"], "north"), {"Yard": (["Anna", "Ben"], {})})
    second_address = cluster.allocate_headset_address()
    cluster.impair_path([second_address], cluster.relays, delay_s=0.03)
    anna, ben = (
        cluster.start_headset("Anna", "off", is_recorded=True, options=["--bind", second_address]),
        cluster.start_headset("Ben", "open", is_recorded=True),
    )
    time.sleep(3)
    cluster.stop_node("north-2")
    cluster.cut_network("first link", cluster.relays, [anna], is_one_way=not is_control)
    time.sleep(4)
    status = anna.get_status()
    assert status["active_link"] == "second" and anna.measure_gain_db(ben) > -6, (
        f"Anna does not hear Ben on her second link: {status}"
    )
    start = time.time()
    cluster.stop_node("north-1")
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
