"""A talker's client is killed and restarted during a burst, on a channel of 35 users.

`--control` has 5 users.
"""

import time

from testbed import run_scenario
from testbed.large_channel import start_large_channel


def run_test(cluster, is_control):
    start_large_channel(cluster, ["Signaller", "Driver"], 3 if is_control else 33)
    signaller, driver = (
        cluster.start_headset(user, "ptt", is_recorded=True) for user in ("Signaller", "Driver")
    )
    time.sleep(2)
    signaller.write_command("press")
    time.sleep(2)
    cut_at = time.time()
    assert driver.measure_audible_s(signaller, cut_at - 1, cut_at) > 0.7, "the burst is not heard"
    signaller.kill_process()
    signaller.start_process()
    time.sleep(5)
    driver.print_events(cut_at)
    if driver.find_gaps(signaller, cut_at, time.time(), 3) and not driver.find_events(
        "member_dropped", cut_at
    ):
        return "the burst was cut, and the listener got no member alarm"


run_scenario(run_test)
