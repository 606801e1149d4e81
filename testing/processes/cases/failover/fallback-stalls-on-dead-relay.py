"""South loses its last relay while north has a live relay and dead ones. Speech must resume
within 1 s.

Default: two of north's three relays are down. `--one-dead`: one of two. `--dead-site`: a third
site is down.
"""

import sys
import time

from testbed import run_scenario, wait_until


def run_test(cluster, is_control):
    relay_counts, dead_names = {"north": 3, "south": 2}, ["north-1", "north-2"]
    if "--one-dead" in sys.argv:
        relay_counts, dead_names = {"north": 2, "south": 2}, ["north-1"]
    elif "--dead-site" in sys.argv:
        relay_counts, dead_names = {"north": 2, "south": 2, "east": 2}, ["east-1", "east-2"]
    cluster.start_cluster(relay_counts=relay_counts)
    channels = {f"user-{index}": "Gang" if index < 4 else "Lift" for index in range(8)}
    cluster.api.apply_change(
        {"op": "add_channel", "name": "Gang"},
        {"op": "add_channel", "name": "Lift", "safety_critical": True},
        *(
            operation
            for name, channel in channels.items()
            for operation in (
                {"op": "add_user", "name": name, "site": "south"},
                {"op": "join", "user": name, "channel": channel},
            )
        ),
    )
    headsets = [
        cluster.start_headset(
            name,
            "open" if index % 4 == 0 else "ptt",
            site="south",
            is_recorded=True,
            waits_until_ready=False,
        )
        for index, name in enumerate(channels)
    ]
    [headset.require_event("ready") for headset in headsets]
    time.sleep(3)
    for name in ["south-1", *([] if is_control else dead_names)]:
        cluster.nodes[name].kill_process()
    time.sleep(15)
    start = time.time()
    cluster.nodes["south-2"].kill_process()
    wait_until(
        lambda: all(
            headset.find_events("site_changed", start, is_fallback=True) for headset in headsets
        ),
        90,
    )
    time.sleep(2)
    end, gaps_s = time.time() - 0.2, {"Gang": [], "Lift": []}
    for index, listener in enumerate(headsets):
        if index % 4:
            talker = headsets[index // 4 * 4]
            assert listener.measure_audible_s(talker, start - 2, start) > 1.8, (
                f"{listener.name} was silent before the crash"
            )
            times = [start, *listener.get_audible_times(talker, start, end), end]
            gaps_s[channels[listener.name]].append(
                round(
                    max(second - first for first, second in zip(times, times[1:], strict=False)), 2
                )
            )
    print(f"longest gap of each listener, in seconds: {gaps_s}")
    longest_s = max(gaps_s["Gang"] + gaps_s["Lift"])
    return (
        longest_s > 1.3
        and f"speech stopped for {longest_s} s although a relay of north was running"
    )


run_scenario(run_test)
