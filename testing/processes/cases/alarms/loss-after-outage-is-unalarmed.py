"""Ben, of north, falls back to south, and returns. The line between the sites is then cut for 1 s.
1 s later he loses his Wi-Fi, and is moved into a lift. Dora, at south, must get the member alarm.

--control leaves the fallback out."""

import time

from testbed import require, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.start_cluster(("north",), {"north": 2, "south": 2})
    cluster.add_crew("Yard", "north", "Ben")
    cluster.api.apply_change(
        {"op": "add_channel", "name": "Lift", "safety_critical": True},
        {"op": "add_user", "name": "Dora", "site": "south"},
        {"op": "join", "user": "Dora", "channel": "Lift"},
    )
    [member] = cluster.start_recorded_headsets("south", "Dora")
    [worker] = cluster.start_recorded_headsets("north", "Ben")
    north, south = cluster.relays[:2], cluster.relays[2:]
    time.sleep(2)
    if not is_control:
        cluster.cut_network("local", [worker], north)
        require(lambda: "south" in str(worker.get_status()["primary"]), "the fallback")
        time.sleep(2)
        cluster.heal_network("local")
    require(lambda: "north" in str(worker.get_status()["standby"]), "two relays of north")
    time.sleep(4)
    cluster.cut_network("wan", south, north + cluster.controls)
    time.sleep(1)
    cluster.heal_network("wan")
    time.sleep(1)
    cluster.cut_network("wifi", [worker])
    time.sleep(4)
    cluster.api.apply_change({"op": "move", "user": "Ben", "from": "Yard", "to": "Lift"})
    if not wait_until(lambda: member.find_events("member_dropped", user="Ben"), 8):
        return "Dora has no alarm for Ben, who was lost when he joined the lift"


run_scenario(run_test)
