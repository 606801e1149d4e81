"""Faults of the cluster's own nodes. Each ends with every node running."""

import contextlib
import random
import signal
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from functools import partial

from .clients import CONTENDED_USERS, Clients
from .cluster import Node
from .history import CHANNELS, LISTENERS, TALKERS, Interval

DISK_STATES = ["intact", "rebooted", "stale", "empty"]
ALL_RELAYS_PAUSED = "all relays paused"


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
    def __init__(self, clients: Clients, seed: int) -> None:
        self.clients, self.cluster, self.history = clients, clients.cluster, clients.history
        self.rng = random.Random(f"{seed}/faults")

    def fail_controls(self, node_count: int, state: str) -> None:
        """Stop the leader and `node_count - 1` others, and meanwhile one relay."""
        leader = self.cluster.retry_ctl("status")["leader"]
        nodes = self.rng.sample(self.cluster.controls, len(self.cluster.controls))
        nodes.sort(key=lambda node: node.name != leader)
        is_majority = 2 * node_count > len(nodes)
        with contextlib.ExitStack() as locks:
            if is_majority and state in ("stale", "empty"):
                # The documented limit: only changes that reached a relay survive, without keys.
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
            with stop_nodes(self.cluster.relays, "paused"):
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
        faults[ALL_RELAYS_PAUSED] = self.repeat_lagging_mute
        names, deadline = self.rng.sample(list(faults), len(faults)), time.time() + duration_s
        while len(self.history.faults) < len(names) or time.time() < deadline:
            name, start = names[len(self.history.faults) % len(names)], time.time()
            print(f"{start - self.history.start:6.1f} s: {name}", flush=True)
            faults[name]()
            self.history.faults.append(Interval(name, start, time.time()))
            time.sleep(1.5)
            self.cluster.wait_for_recovery()
