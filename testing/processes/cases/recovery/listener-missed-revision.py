"""A damaged control majority waits, and only the talker's headset has the newest revision; the
listener stays silent."""

import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.api.apply_change(
        {"op": "add_channel", "name": "Gang"},
        {"op": "add_user", "name": "Anna", "site": "north"},
        {"op": "add_user", "name": "Ben", "site": "north"},
        {"op": "join", "user": "Anna", "channel": "Gang"},
        {"op": "join", "user": "Ben", "channel": "Gang"},
    )
    anna, ben = (
        cluster.start_headset("Anna", "open", site="north", is_recorded=True),
        cluster.start_headset("Ben", site="north", is_recorded=True),
    )
    ben.require_event("talker_started")
    [relay.save_disk("old") for relay in cluster.relays]
    if not is_control:
        cluster.cut_network("wifi", [ben])
    moves = [
        {"op": "move", "user": name, "from": "Gang", "to": "Crane"} for name in ("Anna", "Ben")
    ]
    anna.require_event(
        "view_applied",
        version=cluster.api.apply_change({"op": "add_channel", "name": "Crane"}, *moves),
    )
    time.sleep(1)
    [node.kill_process() for node in cluster.nodes.values()]
    [
        node.start_process("empty" if node.role == "control" else "old")
        for node in cluster.nodes.values()
    ]
    cluster.heal_network("wifi")
    time.sleep(20)
    audible_s, statuses = (
        ben.measure_audible_s(anna, time.time() - 5, time.time()),
        [headset.get_status() for headset in (anna, ben)],
    )
    print(
        f"audible {audible_s} s of 5 s;",
        [
            {key: status[key] for key in ("version", "is_link_up", "is_talking", "alarms")}
            for status in statuses
        ],
    )
    return audible_s < 2 and "the route exists at both headsets' versions, and carries no voice"


run_scenario(run_test)
