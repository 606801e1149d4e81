"""On a channel of over 32 speakers, a talker is out of range at the start of a burst. The listener,
who has not heard that talker before, must still name them. --control has a small channel."""

import time

from testbed import run_scenario

TALKERS = ["Anna", "Carl", "Dina", "Eve", "Finn", "Gus"]


def run_test(cluster, is_control):
    cluster.start_cluster(channels=["Yard"])
    idle_users = [f"idle-{index}" for index in range(0 if is_control else 32)]
    cluster.add_crew("All", "north", "Ben", *TALKERS, *idle_users)
    listener = cluster.start_headset("Ben")
    talkers = [cluster.start_headset(name) for name in TALKERS]
    # A relay names every talker in a listener's first second.
    time.sleep(1.5)
    # One frame in 32 has the name, so a single talker could pass by chance.
    for talker in talkers:
        talker.set_link(False)
        talker.run_command("press")
        time.sleep(0.5)
        start_index = len(listener.events)
        talker.set_link(True)
        name = listener.require_event("talker_started", start_index=start_index)["talker"]
        if name != talker.name:
            return f"talker_started names {talker.name} as {name!r}"
        talker.run_command("release")


run_scenario(run_test)
