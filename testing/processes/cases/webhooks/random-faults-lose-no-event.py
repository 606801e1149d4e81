"""Emergencies are raised and acknowledged while control nodes and relays are killed, paused and cut
off, and the receiver fails at times. Each event arrives, first in its order, and with one id.

--case SEED draws other faults."""

import contextlib
import time
from random import Random

from testbed import get_case, run_scenario, wait_until
from testbed.fault_injection import draw_faults, inject_fault
from testbed.webhook_receiver import WebhookReceiver

ROUND_COUNT = 8
KINDS = ["emergency_raised", "emergency_acknowledged"]


def run_test(cluster, _is_control):
    random = Random(int(get_case("1")))
    cluster.start_cluster(("north",) * 3, {"north": 2, "south": 2})
    cluster.add_crew("Gang", "north", "Anna")
    cluster.add_user("Dora", options=["--dispatcher"])
    receiver = WebhookReceiver(cluster)
    sender, dispatcher = cluster.start_recorded_headsets("north", "Anna", "Dora")
    for count in range(1, ROUND_COUNT + 1):
        faults = draw_faults(random, cluster, "Dora")
        receiver.status = random.choice([200, 200, 503])
        cluster.print_step(f"{faults}; the receiver answers {receiver.status}")
        with contextlib.ExitStack() as recovery:
            sender.run_command("emergency")
            time.sleep(random.uniform(0, 0.3))
            for fault in faults:
                inject_fault(fault, cluster, {"Dora": dispatcher}, recovery)
            time.sleep(random.uniform(0.5, 3))

        def acknowledge_alert(count=count):
            dispatcher.run_command("acknowledge-emergency")
            return len(sender.find_events("emergency_acknowledged")) == count

        assert wait_until(acknowledge_alert, 60, 0.3)
    receiver.status = 200

    def collect_kinds():
        kinds = {}
        for event in receiver.find_events("emergency"):
            if event["kind"] in KINDS:
                kinds.setdefault(event["emergency"]["id"], {})[event["kind"]] = None
        return [list(first_arrivals) for first_arrivals in kinds.values()]

    if not wait_until(lambda: collect_kinds() == [KINDS] * ROUND_COUNT, 60):
        return f"the receiver got {collect_kinds()}"
    attempts = receiver.find_events("emergency", receiver.attempts)
    identities = {(event["id"], (event["emergency"]["id"], event["kind"])) for event in attempts}
    if any(len(set(column)) != len(identities) for column in zip(*identities, strict=True)):
        return f"ids and events do not correspond one to one: {sorted(identities)}"
    ids = [event["id"] for event in receiver.find_events("emergency")]
    cluster.print_step(f"{len(ids) - len(set(ids))} duplicates of {len(set(ids))} events")
    return None


run_scenario(run_test)
