"""Faults of the cluster's own nodes. Each ends with every node running."""

import contextlib
import itertools
import random
import signal
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from .clients import CONTENDED_USERS, Clients
from .cluster import Node, wait_until
from .headsets import Headset
from .history import CHANNELS, FAULTY_MEMBER, LISTENERS, SIGNALLER, TALKERS, ExpectedEvent, Interval

DISK_STATES = ["intact", "rebooted", "stale", "empty"]
WARNING_TIMEOUT_S = 2.0
LINK_ALARM_TIMEOUT_S = 1.0


@contextlib.contextmanager
def stop_nodes(nodes: list[Node], state: str) -> Iterator[None]:
    """Pause `nodes` if `state` is `paused`; otherwise kill them, and restart them on that disk."""
    for node in nodes:
        node.send_signal(signal.SIGSTOP if state == "paused" else signal.SIGKILL)
    time.sleep(0.1)
    yield
    for node in nodes:
        if state == "paused":
            node.send_signal(signal.SIGCONT)
        else:
            node.kill_process()
            node.restart_process(state)


class Faults:
    def __init__(self, clients: Clients, headsets: dict[str, Headset], seed: int) -> None:
        self.headsets = headsets
        self.clients, self.cluster, self.history = clients, clients.cluster, clients.history
        self.rng = random.Random(f"{seed}/faults")

    def expect_event(self, timeout_s: float, **fields: str) -> None:
        for user in LISTENERS:
            self.history.expected_events.append(ExpectedEvent(user, time.time(), timeout_s, fields))

    @contextlib.contextmanager
    def record_audio_outage(self, name: str) -> Iterator[None]:
        start = time.time()
        yield
        self.history.audio_outages.append(Interval(name, start, time.time()))

    def pause_headset(self, user: str) -> None:
        with self.record_audio_outage(f"{user} paused"):
            self.headsets[user].process.send_signal(signal.SIGSTOP)
            time.sleep(self.rng.uniform(0.6, 3))
            self.headsets[user].process.send_signal(signal.SIGCONT)

    def stall_microphone(self) -> None:
        with self.record_audio_outage("microphone stalled"):
            self.expect_event(WARNING_TIMEOUT_S, event="member_dropped", user=TALKERS[0])
            self.headsets[TALKERS[0]].is_plugged_in.clear()
            with stop_nodes([self.rng.choice(self.cluster.relays)], "intact"):
                time.sleep(WARNING_TIMEOUT_S + 0.5)
            self.headsets[TALKERS[0]].is_plugged_in.set()

    def join_with_stalled_microphone(self) -> None:
        """A member whose microphone has already stalled joins the safety-critical channel."""
        headset = Headset(self.cluster, FAULTY_MEMBER, self.history)
        headset.wait_until_ready()
        time.sleep(1)
        operation = {"op": "join", "user": FAULTY_MEMBER, "channel": "fixed"}
        with stop_nodes([self.rng.choice(self.cluster.relays)], "intact"):
            self.expect_event(WARNING_TIMEOUT_S, event="member_dropped", user=FAULTY_MEMBER)
            self.clients.run_ctl_change(uuid.uuid4().hex, operation)
            time.sleep(WARNING_TIMEOUT_S)
        self.clients.run_ctl_change(uuid.uuid4().hex, operation | {"op": "leave"})
        headset.process.kill()

    def restart_relays_in_turn(self) -> None:
        for node in self.cluster.relays:
            node.send_signal(signal.SIGTERM)
            wait_until(node.has_exited, f"the drain of {node.name}")
            node.restart_process("intact")
            self.cluster.wait_for_recovery()

    def send_rapid_changes(self, user: str, deadline: float) -> None:
        kinds = itertools.cycle(["mute", "unmute"])
        while time.time() < deadline:
            connection = self.cluster.create_connection(self.cluster.controls[0])
            operations = [{"op": next(kinds), "user": user}]
            self.clients.post_change(connection, uuid.uuid4().hex, operations)
            time.sleep(0.05)

    def stall_microphone_during_rapid_changes(self) -> None:
        """Above 40 changes a second, nodes batch their updates and limit their wake-ups."""
        deadline = time.time() + 6
        with ThreadPoolExecutor(16) as pool:
            tasks = [
                pool.submit(self.send_rapid_changes, user, deadline) for user in CONTENDED_USERS * 4
            ]
            time.sleep(2.5)
            self.stall_microphone()
        for task in tasks:
            task.result()

    def raise_emergency(self) -> None:
        """With no control node, start a headset, raise its emergency alert, and kill it."""
        with stop_nodes(self.cluster.controls, "intact"):
            headset = Headset(self.cluster, SIGNALLER, self.history)
            headset.wait_until_ready()
            with stop_nodes([self.rng.choice(self.cluster.relays)], "intact"):
                self.expect_event(WARNING_TIMEOUT_S, event="emergency", user=SIGNALLER)
                headset.send_command("emergency")
                time.sleep(WARNING_TIMEOUT_S)
            self.expect_event(WARNING_TIMEOUT_S, event="member_dropped", user=SIGNALLER)
            headset.process.kill()
            time.sleep(WARNING_TIMEOUT_S)

    def fail_controls(self, node_count: int, state: str) -> None:
        """Stop the leader and `node_count - 1` others, and meanwhile one relay."""
        leader = self.cluster.retry_ctl("status")["leader"]
        nodes = self.rng.sample(self.cluster.controls, len(self.cluster.controls))
        nodes.sort(key=lambda node: node.name != leader)
        is_majority = 2 * node_count > len(nodes)
        with contextlib.ExitStack() as locks:
            if is_majority and state in ("stale", "empty"):
                # The documented limit: only changes that reached a relay survive.
                for lock in self.clients.writer_locks:
                    locks.enter_context(lock)
                self.cluster.wait_for_recovery()
                self.clients.record_audit_log()
            with stop_nodes(nodes[:node_count], state):
                locks.close()
                start = time.time()
                with stop_nodes([self.rng.choice(self.cluster.relays)], state):
                    time.sleep(1.5)
                time.sleep(self.rng.uniform(0, 2))
                if is_majority:
                    self.history.majority_outages.append(Interval(state, start, time.time()))
        if is_majority and state == "empty":
            self.confirm_recovery()

    def confirm_recovery(self) -> None:
        """Check that each control node waits for an operator, and then confirm."""
        credentials = self.cluster.controls[0].data_directory.with_name("credentials.json")
        command = ("recover", f"--node-credentials={credentials}")

        def is_each_node_waiting() -> bool:
            statuses = str(self.cluster.run_ctl(*command)[1])
            return all(f"{node.name} refuses changes" in statuses for node in self.cluster.controls)

        time.sleep(3)
        wait_until(is_each_node_waiting, "each control node to wait for an operator")
        self.cluster.retry_ctl(*command, "--confirm")

    def use_revoked_token(self) -> None:
        """Send a change to a node that was paused while the change's token was revoked."""
        name, node = uuid.uuid4().hex, self.rng.choice(self.cluster.controls)
        token = self.cluster.retry_ctl("token", "add", name, "--role=dispatcher")["token"]
        # Without a TLS handshake, the request can precede the node's catch-up.
        connection = self.cluster.create_connection(node)
        connection.request("GET", "/healthz")
        connection.getresponse().read()
        with stop_nodes([node], "paused"):
            self.cluster.retry_ctl("token", "revoke", name)
            operations = [{"op": "mute", "user": CONTENDED_USERS[0]}]
            arguments = (connection, name, operations, None, token)
            thread = threading.Thread(target=self.clients.post_change, args=arguments)
            thread.start()
            time.sleep(0.1)
        thread.join()

    def repeat_lagging_mute(self) -> None:
        """Mute an audible talker twice with `--wait`, while no headset can learn of it."""
        operations = [
            {"op": "join", "user": user, "channel": CHANNELS[0]}
            for user in (TALKERS[1], LISTENERS[0])
        ]
        with self.clients.writer_locks[0], self.clients.writer_locks[1]:
            for operation in [*operations, {"op": "unmute", "user": TALKERS[1]}]:
                self.clients.run_ctl_change(uuid.uuid4().hex, operation)
            with self.record_audio_outage("no relay"), stop_nodes(self.cluster.relays, "paused"):
                self.expect_event(LINK_ALARM_TIMEOUT_S, event="cue", cue="link_lost")
                for _ in range(2):
                    key = f"lagging-{uuid.uuid4().hex}"
                    self.clients.run_ctl_change(key, {"op": "mute", "user": TALKERS[1]})
                time.sleep(1.5)

    def inject_faults(self, duration_s: float) -> None:
        """Run each fault once, and then repeat them until `duration_s` has passed."""
        faults: dict[str, Callable[[], None]] = {
            f"{count} of 5 controls and 1 relay {state}": partial(self.fail_controls, count, state)
            for state in ["paused", *DISK_STATES]
            for count in (self.rng.randint(1, 2), self.rng.randint(3, 4 if state == "empty" else 5))
        }
        faults["revoked token"] = self.use_revoked_token
        faults["5 of 5 controls and 1 relay stale"] = partial(self.fail_controls, 5, "stale")
        faults["all relays paused"] = self.repeat_lagging_mute
        faults["talker paused"] = partial(self.pause_headset, TALKERS[0])
        faults["listener paused"] = partial(self.pause_headset, LISTENERS[0])
        faults["microphone stalled"] = self.stall_microphone
        faults["join with a stalled microphone"] = self.join_with_stalled_microphone
        faults["microphone stalled during rapid changes"] = (
            self.stall_microphone_during_rapid_changes
        )
        faults["rolling restart of the relays"] = self.restart_relays_in_turn
        faults["emergency without control nodes"] = self.raise_emergency
        names, deadline = self.rng.sample(list(faults), len(faults)), time.time() + duration_s
        while len(self.history.faults) < len(names) or time.time() < deadline:
            name, start = names[len(self.history.faults) % len(names)], time.time()
            print(f"{start - self.history.start:6.1f} s: {name}", flush=True)
            faults[name]()
            self.history.faults.append(Interval(name, start, time.time()))
            time.sleep(1.5)
            self.cluster.wait_for_recovery()
