"""Each round has one fault, one evacuation and one emergency, which start in a random order."""

import contextlib
import json
import math
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from testbed import parse_time, require, wait_until
from testbed.radio import wait_for_bridge

from .history import (
    EMPTY_DISK_FAULT,
    EVACUATED_HEADSETS,
    FULL_ROLLBACK_FAULT,
    Emergency,
    Evacuation,
    Interval,
    Listing,
)
from .port import COMMAND_TIMEOUT_S, NUMBERS

FAULT_DURATIONS_S = (1, 8)
# A confirmation reaches a relay within this time.
REPORT_DELAY_S = 2
ROLL_CALL_TIMEOUT_S = 20


class Rounds:
    def __init__(self, port, random):
        self.port, self.random = port, random
        self.cluster, self.history, self.headsets = port.cluster, port.history, port.headsets

    @contextlib.contextmanager
    def kill_nodes(self, names, disk="intact"):
        nodes = [self.cluster.nodes[name] for name in names]
        for node in nodes:
            node.kill_process()
        yield
        for node in nodes:
            node.start_process(disk)

    @contextlib.contextmanager
    def pause_nodes(self, names):
        for name in names:
            self.cluster.nodes[name].send_signal(signal.SIGSTOP)
        yield
        for name in names:
            self.cluster.nodes[name].send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def cut_site(self):
        south = [node for node in self.cluster.nodes.values() if node.site == "south"]
        start = time.time()
        self.cluster.cut_network("site", [*south, self.headsets["Sam"]])
        yield
        self.cluster.heal_network("site")
        self.history.site_cuts.append(Interval(start, time.time()))

    @contextlib.contextmanager
    def reboot_cluster(self):
        """The bridge keeps running, so the call must survive."""
        nodes, start = self.cluster.controls + self.cluster.relays, time.time()
        with self.kill_nodes([node.name for node in nodes], "rebooted"):
            yield
        self.history.relay_outages.append(Interval(start, time.time()))

    @contextlib.contextmanager
    def kill_bridge(self):
        start = time.time()
        with self.kill_nodes(["bridge-1", "north-2"]):
            self.port.phone.send_command("hangup")
            yield
        assert self.cluster.wait_for_health(COMMAND_TIMEOUT_S), "the bridge does not return"
        wait_for_bridge(self.cluster, "Radio")
        self.port.start_call()
        self.history.bridge_outages.append(Interval(start, time.time()))

    @contextlib.contextmanager
    def roll_back_controls(self, tag, relay_names=()):
        """The documented limit: only the changes that have reached a relay survive."""

        def have_relays_caught_up():
            nodes = self.port.retry_ctl("status")["nodes"]
            return all(node["version_lag"] == 0 for node in nodes if node["role"] == "relay")

        with contextlib.ExitStack() as recovery:
            with self.port.writer_locks["routes"], self.port.writer_locks["records"]:
                require(have_relays_caught_up, "the relays' versions")
                names = [node.name for node in self.cluster.controls]
                recovery.enter_context(self.kill_nodes(names, tag))
                self.port.rollback_count += 1
            with self.kill_nodes(relay_names):
                yield

    def kill_leader(self):
        relay = self.random.choice(self.cluster.relays).name
        return self.kill_nodes([self.port.retry_ctl("status")["leader"], relay])

    def build_faults(self):
        controls = [node.name for node in self.cluster.controls]
        return {
            "leader and a relay killed": self.kill_leader,
            "controls killed": partial(self.kill_nodes, controls),
            "majority and a relay paused": partial(self.pause_nodes, [*controls[:2], "north-1"]),
            "room lost": partial(self.kill_nodes, ["north-2", "south-2", "control-2"], "rebooted"),
            "north's relays killed": partial(self.kill_nodes, ["north-1", "north-2"]),
            EMPTY_DISK_FAULT: partial(self.kill_nodes, ["north-1", "control-1"], "empty"),
            "bridge and a relay killed": self.kill_bridge,
            "site cut": self.cut_site,
            "cluster rebooted": self.reboot_cluster,
            FULL_ROLLBACK_FAULT: partial(self.roll_back_controls, "start"),
            "rollback by a round": partial(self.roll_back_controls, "previous", ["north-2"]),
        }

    def save_disks(self, tag):
        for node in self.cluster.controls:
            shutil.rmtree(node.directory / f"saved-{tag}", ignore_errors=True)
            node.save_disk(tag)

    def order_on_headset(self, evacuation):
        """Repeats the order while the headset reports that no relay has answered."""
        dispatcher = self.headsets["Dora"]

        def has_started():
            return dispatcher.find_events("evacuation_started", evacuation.start)

        def has_failed():
            return dispatcher.find_events("evacuation_refused", evacuation.ordered_at)

        while not evacuation.ordered_at or has_failed() and not has_started():
            evacuation.ordered_at = time.time()
            dispatcher.write_command("start-evacuation")
            wait_until(lambda: has_started() or has_failed())

    def start_evacuation(self, delay_s, uses_ctl, confirming_names):
        time.sleep(delay_s)
        evacuation = Evacuation(time.time())
        # As the manual says, the order is repeated on a headset if no control node takes it.
        reply = uses_ctl and self.cluster.try_ctl("--json", "evacuation", "start", "north")
        if not reply or reply.returncode or not json.loads(reply.stdout)["site_reachable"]:
            self.order_on_headset(evacuation)
        else:
            evacuation.ordered_at = time.time()
        self.history.evacuations.append(evacuation)
        numbers = NUMBERS | {"Pool": self.port.holder_number}
        for name in confirming_names:
            if self.headsets[name].wait_for_event(
                "evacuation_started", evacuation.start, timeout_s=30
            ):
                self.headsets[name].write_command("confirm-evacuation")
                evacuation.confirmations.append(numbers.get(name, name))

    def record_roll_call(self):
        evacuation = self.history.evacuations[-1]

        def is_complete():
            evacuation.roll_call = status = self.port.retry_ctl("evacuation", "status", "north")
            states = [entry["state"] for entry in status["unconfirmed"] if entry["online"]]
            is_current = status["evacuation"] and (
                parse_time(status["evacuation"]["started_at"]) > evacuation.start - 1
            )
            has_all = len(status["confirmed"]) >= len(evacuation.confirmations)
            return is_current and has_all and "not_reached" not in states

        wait_until(is_complete, ROLL_CALL_TIMEOUT_S, 0.3)

    def end_evacuation(self, uses_ctl):
        evacuation = self.history.evacuations[-1]
        evacuation.end = time.time()
        if uses_ctl:
            self.port.retry_ctl("evacuation", "end", "north", "--confirm")
        else:
            self.headsets["Dora"].write_command("end-evacuation")
        evacuation.ended_at = time.time()

    def raise_emergency(self, delay_s, sender):
        time.sleep(delay_s)
        self.history.emergencies.append(Emergency(sender, time.time()))
        self.headsets[sender].write_command("emergency")

    def acknowledge_emergency(self, dispatcher, waits_for_escalation):
        emergency = self.history.emergencies[-1]
        for name in ("Dora", "Sam")[: 1 + waits_for_escalation]:
            self.headsets[name].wait_for_event("emergency", emergency.start)
        emergency.end = time.time()
        if dispatcher:
            self.headsets[dispatcher].write_command("acknowledge-emergency")
            return

        def list_open_alerts():
            return [
                item for item in self.port.retry_ctl("alert", "list") if not item["acknowledged_by"]
            ]

        for alert in require(list_open_alerts, "an open alert"):
            self.port.retry_ctl("alert", "acknowledge", alert["id"])

    def restart_headset(self, delay_s, downtime_s):
        time.sleep(delay_s)
        if self.history.restarts:
            self.history.restarts[-1].end = time.time()
        self.headsets["Restarter"].kill_process()
        time.sleep(downtime_s)
        self.history.restarts.append(Interval(time.time(), math.inf))
        self.headsets["Restarter"].start_process(waits_until_ready=False)

    def record_statuses(self, name):
        expected, actual = {}, {}
        for user in [*EVACUATED_HEADSETS, "Restarter", "Sam"]:
            status = self.headsets[user].get_status()
            expected[user] = [None, [], []]
            actual[user] = [status[key] for key in ("evacuation", "emergencies", "alarms")]
        self.history.status_listings.append(Listing(time.time(), name, expected, actual))

    def run_round(self, name, create_fault):
        random = self.random
        self.cluster.print_step(f"FAULT {name}")
        with contextlib.ExitStack() as locks, ThreadPoolExecutor(3) as pool:
            names = ["Day", "Night", "Lorry (guest)", "Signaller"]
            if random.random() < 0.4:
                locks.enter_context(self.port.holder_lock)
                names.append("Pool")
            order = (random.uniform(0, 3), random.random() < 0.5, random.sample(names, 3))
            tasks = [
                pool.submit(self.start_evacuation, *order),
                pool.submit(self.raise_emergency, random.uniform(0, 3), random.choice(names)),
            ]
            restart = pool.submit(self.restart_headset, random.uniform(0, 5), random.uniform(0, 5))
            ends_in_fault = random.random() < 0.5 and create_fault != self.reboot_cluster
            time.sleep(1.5)
            start = time.time()
            with create_fault():
                time.sleep(random.uniform(*FAULT_DURATIONS_S))
                if ends_in_fault:
                    for task in tasks:
                        task.result()
                    time.sleep(REPORT_DELAY_S)
                    self.acknowledge_emergency("Dora", False)
                    self.end_evacuation(False)
                    time.sleep(random.uniform(0, 2))
            self.history.faults.append(Interval(start, time.time(), name))
            for task in [*tasks, restart]:
                task.result()
            assert self.cluster.wait_for_health(COMMAND_TIMEOUT_S), f"unhealthy after {name!r}"
            self.record_roll_call()
            # A disk of this time may have an open alert and evacuation, which must not return.
            self.save_disks("previous")
            if not ends_in_fault:
                self.acknowledge_emergency(random.choice(["Dora", "Sam", None]), True)
                self.end_evacuation(random.random() < 0.5)
            time.sleep(6)
            self.record_statuses(name)
