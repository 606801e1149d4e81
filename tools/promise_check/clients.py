"""Concurrent API and `ctl` clients that make conflicting changes to the same users."""

import itertools
import random
import threading
import time
import uuid
from dataclasses import replace
from http.client import HTTPSConnection

from .cluster import Cluster, Node, wait_until
from .history import (
    CHANNELS,
    DISPATCHER,
    FAULTY_MEMBER,
    LATE_LISTENER,
    LISTENERS,
    PRIORITY_CHANNEL,
    SIGNALLER,
    TALKERS,
    AlertListing,
    History,
    Json,
    Outcome,
    Read,
    Write,
)

# These users have no headset. They change too often for a tone to be attributed to one version.
CONTENDED_USERS = [f"contended-{index}" for index in range(3)]
CTL_OUTCOMES: dict[int, Outcome] = {
    0: "acknowledged",
    1: "invalid",
    3: "refused",
    4: "unknown",
    5: "acknowledged",
}
INVERSE_KINDS = {"mute": "unmute", "unmute": "mute", "join": "leave", "leave": "join"}
# Fewer than the 4,096 rejected keys that survive a rollback.
RECENT_WRITE_COUNT = 3000


def draw_operation(rng: random.Random, users: list[str]) -> Json:
    kind = rng.choice(["mute", "unmute", "unmute", "join", "leave", "move"])
    source, target = rng.sample(CHANNELS, 2)
    operation = {"op": kind, "user": rng.choice(users)}
    if kind == "move":
        return operation | {"from": source, "to": target}
    return operation | ({"channel": source} if kind in ("join", "leave") else {})


class Clients:
    def __init__(self, cluster: Cluster, history: History) -> None:
        self.cluster, self.history = cluster, history
        self.is_stopping = threading.Event()
        # Each writer holds its lock from a change's first attempt to its last.
        self.writer_locks = [threading.Lock() for _ in range(6)]
        self.revoked_tokens: list[str] = []

    def create_users(self) -> None:
        operations: list[Json] = [{"op": "add_channel", "name": name} for name in CHANNELS]
        operations.append({"op": "add_channel", "name": "fixed", "safety_critical": True})
        operations.append({"op": "add_channel", "name": PRIORITY_CHANNEL, "priority": True})
        operations.append(
            {"op": "add_user", "name": DISPATCHER, "site": "site-0", "dispatcher": True}
        )
        operations.append({"op": "join", "user": DISPATCHER, "channel": PRIORITY_CHANNEL})
        headset_users = [*TALKERS, *LISTENERS, SIGNALLER, FAULTY_MEMBER, LATE_LISTENER]
        for index, user in enumerate(headset_users + CONTENDED_USERS):
            operations.append({"op": "add_user", "name": user, "site": f"site-{index % 2}"})
            if user != TALKERS[0]:
                operations.append({"op": "join", "user": user, "channel": CHANNELS[0]})
            if user in [TALKERS[0], *LISTENERS, SIGNALLER]:
                operations.append({"op": "join", "user": user, "channel": "fixed"})
        self.post_change(
            self.cluster.create_connection(self.cluster.controls[0]), "setup", operations
        )
        for user in [*headset_users, DISPATCHER]:
            output_option = f"--output={self.cluster.directory / user}.json"
            self.cluster.retry_ctl("user", "credentials", user, output_option)

    def create_tokens(self) -> list[str]:
        """Return an API token, and a session token of each of two accounts."""
        tokens = [self.cluster.retry_ctl("token", "add", "rostering", "--role=dispatcher")["token"]]
        for name in ("removed", "signed-out"):
            self.cluster.retry_ctl("account", "set", name, "--role=dispatcher")
            tokens.append(self.cluster.retry_ctl("sign-in", name)["token"])
        for token in tokens:
            connection = self.cluster.create_connection(self.cluster.controls[0])
            assert self.cluster.send_request(connection, "/v1/session", token=token)[0] == 200
        return tokens

    def revoke_tokens(self, tokens: list[str]) -> None:
        """Revoke the result of `create_tokens`."""
        self.cluster.retry_ctl("token", "revoke", "rostering")
        self.cluster.retry_ctl("account", "remove", "removed")
        connection = self.cluster.create_connection(self.cluster.controls[0])
        assert self.cluster.send_request(connection, "/v1/session/end", {}, tokens[-1])[0] == 200
        self.revoked_tokens += tokens

    def use_revoked_tokens(self, node: Node) -> None:
        operations = [{"op": "mute", "user": CONTENDED_USERS[0]}]
        for token in self.revoked_tokens:
            connection = self.cluster.create_connection(node)
            self.post_change(connection, uuid.uuid4().hex, operations, revoked_token=token)

    def run_replayer(self, seed: int) -> None:
        """Repeat acknowledged changes of any age and recent rejections; use the revoked tokens."""
        rng = random.Random(f"{seed}/replayer")
        while not self.is_stopping.wait(0.1):
            node, write = rng.choice(self.cluster.controls), rng.choice(self.history.writes)
            if write.version and not write.uses_ctl:
                self.send_write(self.cluster.create_connection(node), write)
            elif rng.random() < 0.3:
                self.use_revoked_tokens(node)
            first_attempts = {write.key: write for write in reversed(self.history.writes)}
            recent_writes = sorted(first_attempts.values(), key=lambda write: write.start)
            write = rng.choice(recent_writes[-RECENT_WRITE_COUNT:])
            if write.is_rejected and not write.uses_revoked_token:
                # With its outdated `expected_version`, a forgotten key would be rejected again.
                write = replace(write, expected_version=None)
                self.send_write(self.cluster.create_connection(node), write)

    def post_change(
        self,
        connection: HTTPSConnection,
        key: str,
        operations: list[Json],
        expected_version: int | None = None,
        revoked_token: str | None = None,
    ) -> Outcome:
        write = Write(key, operations, 0, 0, "unknown", expected_version=expected_version)
        return self.send_write(connection, write, revoked_token)

    def send_write(
        self, connection: HTTPSConnection, write: Write, revoked_token: str | None = None
    ) -> Outcome:
        """Send the request of `write`, and record it as a new attempt."""
        path, write = "/v1/changes", replace(write, start=time.time())
        request: Json = {"key": write.key}
        if write.undone_version:
            path += f"/{write.undone_version}/undo"
        else:
            request |= {"operations": write.operations, "expected_version": write.expected_version}
        status, body = self.cluster.send_request(connection, path, request, revoked_token)
        outcomes: dict[int, Outcome] = {200: "acknowledged", 503: "refused"}
        write.outcome = outcomes.get(status, "invalid" if 400 <= status < 500 else "unknown")
        write.end, write.version = time.time(), body.get("version", 0)
        write.is_rejected = write.outcome == "invalid" and body.get("committed", False)
        write.uses_revoked_token = bool(revoked_token)
        self.history.writes.append(write)
        return write.outcome

    def undo_recent_change(self, rng: random.Random) -> None:
        write = rng.choice(self.history.writes[-100:])
        operation, *others = write.operations
        kind = INVERSE_KINDS.get(operation["op"])
        if write.version and kind and not others and operation["user"] in CONTENDED_USERS:
            undo = Write(uuid.uuid4().hex, [operation | {"op": kind}], 0, 0, "unknown")
            undo.undone_version = write.version
            self.send_write(self.cluster.create_connection(rng.choice(self.cluster.controls)), undo)

    def run_ctl_change(self, key: str, operation: Json) -> Outcome:
        arguments = [
            f"--{name}={value}" if name in ("from", "to", "headset") else value
            for name, value in operation.items()
        ]
        if operation["op"] == "revoke_headset":
            arguments[:1] = ["user", "revoke"]
        start = time.time()
        status, body = self.cluster.run_ctl(*arguments, "--wait", "--confirm", "--key", key)
        outcome = CTL_OUTCOMES[status]
        write = Write(key, [operation], start, time.time(), outcome, body.get("version", 0))
        write.is_in_effect, write.uses_ctl = status == 0, True
        self.history.writes.append(write)
        return outcome

    def apply_change(self, *operations: Json) -> None:
        """Repeat a change until it is acknowledged."""
        key, nodes = uuid.uuid4().hex, itertools.cycle(self.cluster.controls)

        def is_acknowledged() -> bool:
            connection = self.cluster.create_connection(next(nodes))
            return self.post_change(connection, key, list(operations)) == "acknowledged"

        wait_until(is_acknowledged, f"the acknowledgement of {operations}")

    def run_writer(self, index: int, seed: int) -> None:
        rng, uses_ctl = random.Random(f"{seed}/writer/{index}"), index < 2
        while not self.is_stopping.wait(0.4 if uses_ctl else 0.03):
            key, reads = uuid.uuid4().hex, self.history.reads
            users = TALKERS[1:] + LISTENERS if uses_ctl else CONTENDED_USERS
            operations = [draw_operation(rng, users) for _ in range(rng.randint(1, 2))]
            expected_version = reads[-1].user["version"] if reads and rng.random() < 0.2 else None
            with self.writer_locks[index]:
                for _ in range(4):
                    if uses_ctl:
                        outcome = self.run_ctl_change(key, operations[0])
                    else:
                        node = rng.choice(self.cluster.controls)
                        connection = self.cluster.create_connection(node)
                        outcome = self.post_change(connection, key, operations, expected_version)
                    if outcome != "unknown" and rng.random() < 0.8:
                        break
                if not uses_ctl:
                    self.undo_recent_change(rng)

    def run_reader(self, node: Node, seed: int) -> None:
        rng = random.Random(f"{seed}/reader/{node.name}")
        while not self.is_stopping.wait(0.05):
            start, user = time.time(), rng.choice(CONTENDED_USERS * 3 + TALKERS + LISTENERS)
            connection = self.cluster.create_connection(node)
            status, body = self.cluster.send_request(connection, f"/v1/user?name={user}")
            if status == 200:
                self.history.reads.append(Read(start, time.time(), body))

    def record_alerts(self) -> None:
        alerts = self.cluster.retry_ctl("alert", "list", "--since=2000-01-01T00:00:00Z")["items"]
        self.history.alert_listings.append(AlertListing(time.time(), alerts))

    def record_audit_log(self) -> None:
        self.record_alerts()
        # Parsing a page holds the GIL.
        arguments = ["audit", "--limit=2000"]
        while True:
            page = self.cluster.retry_ctl(*arguments)
            self.history.audit_records += page["records"]
            if not page["has_more"]:
                return
            arguments[2:] = [f"--before={page['records'][-1]['version']}"]
