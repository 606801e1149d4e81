"""Faults of the cluster's own nodes. Each ends with every node running."""

import contextlib
import itertools
import math
import random
import signal
import threading
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from .clients import CONTENDED_USERS, Clients
from .cluster import Node, wait_until
from .headsets import DeviceState, Headset
from .history import (
    CHANNELS,
    FAULTY_MEMBER,
    LISTENERS,
    LOST_DISK_STATES,
    TALKERS,
    DamageReport,
    ExpectedEvent,
    Interval,
)

DISK_STATES = ["intact", "rebooted", "stale", "empty", "corrupt"]
WARNING_TIMEOUT_S = 2.0
LOSS_WARNING_TIMEOUT_S = 4.0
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

    def expect_event(self, users: list[str], timeout_s: float, **fields: str) -> None:
        for user in users:
            self.history.expected_events.append(ExpectedEvent(user, time.time(), timeout_s, fields))

    @contextlib.contextmanager
    def record_audio_outage(self, name: str, user: str | None = None) -> Iterator[None]:
        outage = Interval(name, time.time(), math.inf, user)
        self.history.audio_outages.append(outage)
        yield
        outage.end = time.time()

    @contextlib.contextmanager
    def stop_headset(self, user: str) -> Iterator[None]:
        with self.record_audio_outage("killed", user):
            self.headsets[user].kill_process()
            yield
            self.headsets[user].start_process()
            self.headsets[user].wait_until_ready()

    def stop_any_relay(self) -> contextlib.AbstractContextManager[None]:
        return stop_nodes([self.rng.choice(self.cluster.relays)], "intact")

    def wait_for_status(self, **expected: object) -> None:
        """Wait until the status of each headset includes `expected`."""

        def has_status(headset: Headset) -> bool:
            return expected.items() <= headset.send_command("status").items()

        for user, headset in self.headsets.items():
            wait_until(partial(has_status, headset), f"the status {expected} of {user}")

    def pause_headset(self, user: str, duration_s: float) -> None:
        with self.record_audio_outage("paused", user):
            self.headsets[user].process.send_signal(signal.SIGSTOP)
            time.sleep(duration_s)
            self.headsets[user].process.send_signal(signal.SIGCONT)

    def restart_headset(self, user: str) -> None:
        with self.stop_headset(user), self.stop_any_relay():
            time.sleep(WARNING_TIMEOUT_S + 0.5)

    def fail_device(self, user: str, state: DeviceState) -> None:
        """Fail a talker's microphone or a listener's earpiece, and a relay at the same time."""
        timeout_s = LOSS_WARNING_TIMEOUT_S if state == "lossy" else WARNING_TIMEOUT_S
        peers, cue = (
            (LISTENERS, "microphone_lost") if user in TALKERS else (TALKERS[:1], "earpiece_lost")
        )
        with self.record_audio_outage(state, user):
            self.expect_event(peers, timeout_s, event="member_dropped", user=user)
            self.expect_event([user], timeout_s, event="cue", cue=cue)
            self.headsets[user].device_state = state
            with self.stop_any_relay():
                time.sleep(timeout_s + 0.5)
            self.headsets[user].device_state = "working"

    def join_with_stalled_microphone(self) -> None:
        """A member whose microphone has already stalled moves to the safety-critical channel."""
        headset = Headset(self.cluster, FAULTY_MEMBER, self.history)
        headset.wait_until_ready()
        time.sleep(1)
        # After a `join` the member would keep its selection, and count as listen-only.
        move = {"op": "move", "user": FAULTY_MEMBER, "from": CHANNELS[0], "to": "fixed"}
        with self.stop_any_relay():
            members = [*LISTENERS, TALKERS[0]]
            self.expect_event(
                members, WARNING_TIMEOUT_S, event="member_dropped", user=FAULTY_MEMBER
            )
            self.clients.run_ctl_change(uuid.uuid4().hex, move)
            time.sleep(WARNING_TIMEOUT_S)
        self.clients.run_ctl_change(uuid.uuid4().hex, move | {"from": "fixed", "to": CHANNELS[0]})
        headset.kill_process()
        # The talker has lost its last other speaker, so its alarm continues until acknowledged.
        self.cluster.wait_for_recovery()
        self.headsets[TALKERS[0]].send_command("acknowledge")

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
            self.fail_device(TALKERS[0], "stalled")
        for task in tasks:
            task.result()

    def fail_controls(self, node_count: int, state: str) -> None:
        """Stop the leader and `node_count - 1` others, and meanwhile one relay."""
        leader = self.cluster.retry_ctl("status")["leader"]
        nodes = self.rng.sample(self.cluster.controls, len(self.cluster.controls))
        nodes.sort(key=lambda node: node.name != leader)
        is_majority = 2 * node_count > len(nodes)
        relay = self.rng.choice(self.cluster.relays)
        damaged_nodes = [*nodes[:node_count], relay] if state == "corrupt" else []
        with contextlib.ExitStack() as locks:
            if is_majority and state in LOST_DISK_STATES:
                # The documented limit: only changes that reached a relay survive.
                for lock in self.clients.writer_locks:
                    locks.enter_context(lock)
                self.cluster.wait_for_recovery()
                self.clients.record_audit_log()
            with stop_nodes(nodes[:node_count], state):
                locks.close()
                start = time.time()
                with stop_nodes([relay], state):
                    for node in damaged_nodes:
                        node.corrupt_disk(random.Random(self.rng.random()), 1)
                    time.sleep(1.5)
                time.sleep(self.rng.uniform(0, 2))
                if is_majority:
                    self.history.majority_outages.append(Interval(state, start, time.time()))
        if is_majority and state in ("empty", "corrupt"):
            self.confirm_recovery(needs_backup=node_count == len(nodes))
        self.history.damage_reports += self.remove_damaged_files(damaged_nodes)

    def corrupt_some_pages(self) -> None:
        """The pages may be unused, so a node need not report this damage."""
        nodes = [*self.rng.sample(self.cluster.controls, 2), self.rng.choice(self.cluster.relays)]
        with stop_nodes(nodes, "corrupt"):
            for node in nodes:
                node.corrupt_disk(random.Random(self.rng.random()), 0.1)
        self.remove_damaged_files(nodes)

    def remove_damaged_files(self, nodes: list[Node]) -> list[DamageReport]:
        """Remove the files that `nodes` set aside, as an operator does once they have caught up."""
        self.cluster.wait_for_recovery()
        problems, reports = self.cluster.retry_ctl("status")["problems"], []
        for node in nodes:
            paths = list(node.data_directory.glob("state.redb.damaged-*"))
            is_in_status = any(
                problem["kind"] == "disk_repaired" and node.name in str(problem)
                for problem in problems
            )
            reports.append(DamageReport(node.name, len(paths), is_in_status))
            for path in paths:
                path.unlink()
        return reports

    def confirm_recovery(self, needs_backup: bool) -> None:
        """Check that each control node waits for an operator, and then follow the manual."""
        credentials = self.cluster.controls[0].data_directory.with_name("credentials.json")
        command = ("recover", f"--node-credentials={credentials}")

        def is_each_node_waiting() -> bool:
            statuses = str(self.cluster.run_ctl(*command)[1])
            return all(f"{node.name} refuses changes" in statuses for node in self.cluster.controls)

        time.sleep(3)
        wait_until(is_each_node_waiting, "each control node to wait for an operator")
        if needs_backup:
            # With no intact control disk, a forced recovery would start from an empty state.
            self.history.majority_outages[-1].end = time.time()
            status, body = self.cluster.run_ctl(*command, "--confirm")
            # The damage can spare a checkpoint. The other checks then show whether data was lost.
            if status == 0:
                return
            if "--restore-disk" not in str(body):
                self.history.process_failures.append(
                    f"expected `recover --confirm` to ask for a backup, got status {status}"
                )
            with stop_nodes(self.cluster.controls, "intact"):
                for node in self.cluster.controls:
                    node.restore_disk(self.cluster.backup_path)
            wait_until(is_each_node_waiting, "each restored control node to wait for an operator")
        self.history.majority_outages[-1].end = time.time()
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
                self.expect_event(LISTENERS, LINK_ALARM_TIMEOUT_S, event="cue", cue="link_lost")
                for _ in range(2):
                    key = f"lagging-{uuid.uuid4().hex}"
                    self.clients.run_ctl_change(key, {"op": "mute", "user": TALKERS[1]})
                time.sleep(1.5)
