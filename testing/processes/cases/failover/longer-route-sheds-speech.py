"""A line of unlimited capacity changes from 10 ms to 70-90 ms of delay, with 5% loss.

With --no-loss, no packet is lost. The control has the longer route from the start.
"""

import os
import sys
import time

from testbed import run_scenario

PAIR_COUNT = 7
ADDED_DELAY_S = float(os.environ.get("ADDED_DELAY_S", "0.06"))
JITTER_S = float(os.environ.get("JITTER_S", "0.02"))


def run_test(cluster, is_control):
    cluster.start_cluster(relay_counts={"north": 2, "south": 2})
    cluster.add_wan_delay(0.01)

    def lengthen_route():
        loss = 0 if "--no-loss" in sys.argv else 0.05
        cluster.add_wan_delay(ADDED_DELAY_S, jitter_s=JITTER_S, loss=loss)

    if is_control:
        # The restart makes each relay measure the line from the start.
        lengthen_route()
        for relay in cluster.relays:
            relay.kill_process()
        for relay in cluster.relays:
            relay.start_process()
        time.sleep(5)
    names = [(f"Talker {index}", f"Listener {index}") for index in range(PAIR_COUNT)]
    cluster.create_routes(
        {
            user: site
            for pair in names
            for user, site in zip(pair, ("north", "south"), strict=False)
        },
        {f"Gang {index}": (pair, {}) for index, pair in enumerate(names)},
    )
    pairs = [
        (
            cluster.start_headset(talker, "open", is_recorded=True),
            cluster.start_headset(listener, "off", location="south", is_recorded=True),
        )
        for talker, listener in names
    ]
    time.sleep(10)
    changed_at = time.time()
    assert not any(
        listener.find_gaps(talker, changed_at - 3, changed_at) for talker, listener in pairs
    ), "speech has gaps before the change"
    if not is_control:
        lengthen_route()
    time.sleep(10)
    gaps = [
        gap
        for talker, listener in pairs
        for gap in listener.find_gaps(talker, changed_at, time.time(), 1)
    ]
    cue_count = sum(
        bool(talker.find_events("cue", changed_at, cue="not_heard")) for talker, _ in pairs
    )
    if gaps and cue_count:
        return (
            f"{cue_count} of {PAIR_COUNT} talkers were shed; gaps as (offset, duration) in seconds:"
            f" {gaps}"
        )


run_scenario(run_test)
