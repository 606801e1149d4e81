"""A worker swaps a dead headset for a pooled device, and signs out. A later join must not alarm.

--control stops the first unit in order. --case revoke revokes it instead of the swap.
"""

import time

from cluster_fixture import Headset, run_scenario
from core_fixture import add_crew, get_case, require_ctl, start_headsets


def run_test(cluster, is_control):
    cluster.start_cluster()
    add_crew(cluster, "Yard", "north", "Carl")
    cluster.apply_change({"op": "add_channel", "name": "Lift", "safety_critical": True})
    require_ctl(cluster, "user", "add", "Anna", "--site", "north", "--badge", "04A2B9C1")
    cluster.apply_change({"op": "join", "user": "Anna", "channel": "Lift"})
    [carl] = start_headsets(cluster, "north", "Carl")
    require_ctl(cluster, "device", "add", "A17", "--site", "north")
    device = Headset(cluster, "A17", "north", 1).start_process()
    [personal] = start_headsets(cluster, "north", "Anna")
    time.sleep(3)
    personal.process.terminate() if is_control else personal.kill_process()
    time.sleep(5)
    if get_case("swap") == "revoke":
        require_ctl(cluster, "user", "revoke", "Anna", "--confirm")
        time.sleep(5)
    else:
        device.send_command("sign-in 04A2B9C1")
        time.sleep(30)
        assert "Lift" in str(device.get_status()), device.get_status()
        assert device.send_command("sign-out")["event"] == "done"
    time.sleep(5)
    start = time.time()
    cluster.apply_change({"op": "move", "user": "Carl", "from": "Yard", "to": "Lift"})
    time.sleep(6)
    carl.print_events(start)
    lost = carl.find_events("member_dropped", start)
    return lost and f"Anna signed out in order, but Carl has {carl.get_status()['alarms']}"


run_scenario(run_test)
