"""A site's last relay crashes while one of the two relays of the next site is stopped."""

import signal
import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(relay_counts={"north": 2, "east": 2})
    cluster.add_wan_delay(0.015)
    lift, gang = ([f"{crew} {index}" for index in range(4)] for crew in ("Lift", "Gang"))
    cluster.create_routes(
        {"Signaller": "north", "Foreman": "north", **dict.fromkeys(lift + gang, "east")},
        {
            "Lift": (["Signaller", *lift], {"safety_critical": True}),
            "Gang": (["Foreman", *gang], {}),
        },
    )
    signaller, foreman = (
        cluster.start_headset(user, "open", is_recorded=True) for user in ("Signaller", "Foreman")
    )
    pairs = [
        (
            signaller if user in lift else foreman,
            cluster.start_headset(user, "off", location="east", is_recorded=True),
        )
        for user in lift + gang
    ]
    cluster.stop_node("east-2", signal.SIGTERM)
    if not is_control:
        cluster.stop_node("north-2", signal.SIGTERM)
    time.sleep(15)
    crashed_at = time.time()
    assert not any(
        listener.find_gaps(talker, crashed_at - 3, crashed_at) for talker, listener in pairs
    ), "speech has gaps before the crash"
    cluster.stop_node("east-1")
    time.sleep(12)
    gaps_s = {
        listener.name: max(
            [duration for _, duration in listener.find_gaps(talker, crashed_at, time.time())],
            default=0,
        )
        for talker, listener in pairs
    }
    print("longest gaps in seconds:", gaps_s)
    if max(gaps_s.values()) > 1.3:
        return (
            f"{sum(gap > 1 for gap in gaps_s.values())} of {len(pairs)} listeners had a gap over 1"
            f" s, at worst {max(gaps_s.values())} s"
        )


run_scenario(run_test)
