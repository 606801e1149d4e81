"""A site loses both relays at 5% Wi-Fi loss. With `--drain`, one relay drains, and the other
crashes 1 s later.

Each of 6 trials measures each listener's longest gap. In every second one, the headsets stop for
150 ms at the failure, as on a host that is short of CPU. The control kills only one relay.
"""

import signal
import sys
import time

from testbed import Headset, require, run_scenario


def run_test(cluster, is_control):
    cluster.add_wan_delay(0.02)
    cluster.start_cluster(relay_counts={"north": 2, "south": 2})
    names = [f"user-{index}" for index in range(10)]
    cluster.api.apply_change(
        {"op": "add_channel", "name": "Gang"},
        *(
            operation
            for name in names
            for operation in (
                {"op": "add_user", "name": name, "site": "south"},
                {"op": "join", "user": name, "channel": "Gang"},
            )
        ),
    )
    headsets = [
        cluster.start_headset(
            name,
            "open" if index < 2 else "ptt",
            site="south",
            is_recorded=True,
            waits_until_ready=False,
        )
        for index, name in enumerate(names)
    ]
    [headset.require_event("ready") for headset in headsets]
    cluster.network.set_filter(
        "loss",
        [
            f"meta l4proto udp ip {side} 127.2.0.0/16 numgen random mod 100 < 5 drop"
            for side in ("saddr", "daddr")
        ],
    )
    first, second, starts = cluster.nodes["south-1"], cluster.nodes["south-2"], []
    for index in range(6):
        require(
            lambda: all(
                {status["primary"], status["standby"]} == {"south-1", "south-2"}
                for status in map(Headset.get_status, headsets)
            ),
            "both local relays",
            90,
        )
        time.sleep(3)
        if "--drain" in sys.argv:
            first.send_signal(signal.SIGTERM), first.process.wait(15), time.sleep(1)
        starts.append(time.time())
        [relay.kill_process() for relay in ([first] if is_control else [first, second])]
        if index % 2:
            [headset.process.send_signal(signal.SIGSTOP) for headset in headsets]
            time.sleep(0.15)
            [headset.process.send_signal(signal.SIGCONT) for headset in headsets]
        time.sleep(6)
        [relay.start_process() for relay in ([first] if is_control else [first, second])]
    gaps_s = [0] * len(starts)
    for listener in headsets[2:]:
        for talker in headsets[:2]:
            audible = listener.get_audible_times(talker, 0, time.time())
            for index, start in enumerate(starts):
                times = [
                    start,
                    *(moment for moment in audible if start < moment < start + 5.5),
                    start + 5.5,
                ]
                gaps_s[index] = max(
                    gaps_s[index],
                    *(
                        round(later - earlier, 2)
                        for earlier, later in zip(times, times[1:], strict=False)
                    ),
                )
    print(f"longest gap of each trial, in seconds: {gaps_s}")
    return (
        max(gaps_s) > 1 and f"{sum(gap > 1 for gap in gaps_s)} of {len(gaps_s)} trials exceed 1 s"
    )


run_scenario(run_test)
