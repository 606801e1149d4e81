"""Steps of the cases in which Ben, of north, is lost and then joins the lift of Dora, at south."""

import time

from .timing import require, wait_until


def start_crews(cluster, has_fallback):
    """Returns the headsets of Dora and Ben. With `has_fallback`, Ben has fallen back to south, and
    has returned."""
    cluster.start_cluster(("north",), {"north": 2, "south": 2})
    cluster.add_crew("Yard", "north", "Ben")
    cluster.api.apply_change(
        {"op": "add_channel", "name": "Lift", "safety_critical": True},
        {"op": "add_user", "name": "Dora", "site": "south"},
        {"op": "join", "user": "Dora", "channel": "Lift"},
    )
    [member] = cluster.start_recorded_headsets("south", "Dora")
    [worker] = cluster.start_recorded_headsets("north", "Ben")
    time.sleep(2)
    if has_fallback:
        cluster.cut_network("local", [worker], cluster.relays[:2])
        require(lambda: "south" in str(worker.get_status()["primary"]), "the fallback")
        time.sleep(2)
        cluster.heal_network("local")
    require(lambda: "north" in str(worker.get_status()["standby"]), "two relays of north")
    time.sleep(4)
    return member, worker


def interrupt_line(cluster):
    cluster.cut_network("wan", cluster.relays[2:], cluster.relays[:2] + cluster.controls)
    time.sleep(1)
    cluster.heal_network("wan")


def check_lost_joiner_alarm(cluster, member, worker):
    """Cuts `worker` off, and moves it into the lift. Returns a failure if `member` has no alarm."""
    cluster.cut_network("wifi", [worker])
    time.sleep(4)
    cluster.api.apply_change({"op": "move", "user": "Ben", "from": "Yard", "to": "Lift"})
    if not wait_until(lambda: member.find_events("member_dropped", user="Ben"), 8):
        return "Dora has no alarm for Ben, who was lost when he joined the lift"
