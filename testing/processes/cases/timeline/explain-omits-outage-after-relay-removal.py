"""Another site's relays are removed, and Bo then misses a burst in a link outage. `explain` for a
time just before the removal lists that burst, and must name the outage.

--control omits the removal."""

import os
import time

from testbed import ONE_SITE, format_time, run_scenario, wait_until

SOUTH = ["relay-3", "relay-4"]


def explain_before_removal(cluster, is_control):
    cluster.start_sites({**ONE_SITE, "south": SOUTH})

    def has_outage(unix_s):
        result = cluster.try_ctl("explain", "Anna", "Bo", "--at", format_time(unix_s))
        return "link was down" in result.stdout

    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    for name in ("Anna", "Bo"):
        cluster.add_member(name, "Crane 4")
    anna, bo = cluster.start_headset("Anna", frequency_hz=700), cluster.start_headset("Bo", "off")
    time.sleep(3)
    explained_at = time.time()
    time.sleep(1)
    for name in [] if is_control else SOUTH:
        cluster.run_ctl("node", "remove", name, "--confirm")
    time.sleep(3)
    bo.process.kill()
    time.sleep(4)
    pressed_at = anna.talk(3)
    time.sleep(2)
    cluster.start_headset("Bo", "off")
    time.sleep(3)
    assert wait_until(lambda: has_outage(pressed_at)), "the outage was not recorded"
    if not wait_until(lambda: has_outage(explained_at), 2):
        return f"`explain` for {pressed_at - explained_at:.0f} s before the burst omits the outage"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(explain_before_removal)
