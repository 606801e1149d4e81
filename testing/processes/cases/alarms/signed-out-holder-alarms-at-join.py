"""A worker swaps a dead headset for a pooled device, and signs out. A later join must not alarm.

--control stops the first unit in order. --case revoke revokes it instead of the swap.
"""

import time

from testbed import get_case, run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.add_crew("Yard", "north", "Carl")
    cluster.api.apply_change({"op": "add_channel", "name": "Lift", "safety_critical": True})
    cluster.run_ctl("user", "add", "Anna", "--site", "north", "--badge", "04A2B9C1")
    cluster.api.apply_change({"op": "join", "user": "Anna", "channel": "Lift"})
    [carl] = cluster.start_recorded_headsets("north", "Carl")
    cluster.run_ctl("device", "add", "A17", "--site", "north")
    device = cluster.start_headset("A17", site="north", is_recorded=True)
    [personal] = cluster.start_recorded_headsets("north", "Anna")
    time.sleep(3)
    personal.process.terminate() if is_control else personal.kill_process()
    time.sleep(5)
    if get_case("swap") == "revoke":
        cluster.run_ctl("user", "revoke", "Anna", "--confirm")
        time.sleep(5)
    else:
        device.run_command("sign-in 04A2B9C1")
        time.sleep(30)
        assert "Lift" in str(device.get_status()), device.get_status()
        assert device.run_command("sign-out")["event"] == "done"
    time.sleep(5)
    start = time.time()
    cluster.api.apply_change({"op": "move", "user": "Carl", "from": "Yard", "to": "Lift"})
    time.sleep(6)
    carl.print_events(start)
    lost = carl.find_events("member_dropped", start)
    return lost and f"Anna signed out in order, but Carl has {carl.get_status()['alarms']}"


run_scenario(run_test)
