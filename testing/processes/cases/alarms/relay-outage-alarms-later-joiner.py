"""Anna's primary relay is cut off for 5 s. She fails over, and powers off in order.
A member who joins her lift on that relay 30 s after its return must get no member alarm.

--control leaves the relay connected. --case SECONDS sets the delay between the return and the
power-off instead; the default is a power-off during the outage."""

import time

from testbed import get_case, run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(("north",), {"north": 3})
    names = [f"Joiner{index}" for index in range(6)]
    for name in names:
        cluster.add_crew(f"Yard {name}", "north", name)
    cluster.api.apply_change(
        {"op": "add_channel", "name": "Lift", "safety_critical": True},
        {"op": "add_user", "name": "Anna", "site": "north"},
        {"op": "join", "user": "Anna", "channel": "Lift"},
    )
    [member] = cluster.start_recorded_headsets("north", "Anna")
    time.sleep(3)
    relay = cluster.nodes[member.get_status()["primary"]]
    if not is_control:
        cluster.cut_network("relay", [relay])
    time.sleep(3)
    assert member.get_status()["is_link_up"]
    if delay := get_case(None):
        cluster.heal_network("relay")
        time.sleep(float(delay))
    member.process.terminate()
    assert member.process.wait() == 0
    time.sleep(2)
    cluster.heal_network("relay")
    time.sleep(30)
    joiners = cluster.start_recorded_headsets("north", *names)
    time.sleep(2)
    cluster.api.apply_change(
        *[{"op": "move", "user": name, "from": f"Yard {name}", "to": "Lift"} for name in names]
    )
    time.sleep(5)
    statuses = [joiner.get_status() for joiner in joiners]
    results = [(status["primary"], status["lost_members"]) for status in statuses]
    assert any(primary == relay.name for primary, _ in results), results
    if any(lost_members for _, lost_members in results):
        return f"Anna powered off in order; the joiners' (primary, lost_members): {results}"


run_scenario(run_test)
