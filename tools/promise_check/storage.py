"""Check the promises about failing disks, the audit archive and compaction, each on a new cluster.

Exit status: 0 if each promise held, and 1 on a violation.
Example: python -m tools.promise_check.storage --binary target/release/quayvox
"""

import argparse
import contextlib
import csv
import gzip
import json
import random
import resource
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

from .clients import CONTENDED_USERS, Clients
from .cluster import Cluster, Node, wait_until
from .faults import stop_nodes
from .headsets import Headset
from .history import LISTENERS, TALKERS, History, Json, Outcome

BULK_USER = "b" * 128
OPERATIONS_PER_MB = 7400
# In bytes: above the size of a node's log, and below the offsets of its database's free pages.
FILE_SIZE_LIMIT = 64 << 10
# Two of the archiver's polls, or of a disk's retries.
RETRY_DURATION_S = 2.5
LONG_TIMEOUT_OPTION = "--timeout-ms=50000"


class StorageChecks:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.history = cluster, History()
        self.clients = Clients(cluster, self.history)
        self.clients.create_users()
        names = [BULK_USER, *(f"user-{index}" for index in range(9000))]
        self.post_change(cluster.controls[0], [{"op": "add_user", "name": name} for name in names])
        with stop_nodes(cluster.nodes, "intact"):
            pass
        cluster.wait_for_recovery()
        self.headsets = self.start_headsets()

    def start_headsets(self) -> list[Headset]:
        headsets = [Headset(self.cluster, users[0], self.history) for users in (TALKERS, LISTENERS)]
        time.sleep(3)
        return headsets

    def is_talker_audible(self) -> bool:
        return any(tone.time > time.time() - 1 for tone in self.history.tones[-1:])

    def post_change(self, node: Node, operations: list[Json]) -> Outcome:
        connection = self.cluster.create_connection(node)
        connection.timeout = 30
        return self.clients.post_change(connection, uuid.uuid4().hex, operations)

    def post_bulk_change(self, node: Node, size_mb: float = 1) -> Outcome:
        operations: list[Json] = [{"op": kind, "user": BULK_USER} for kind in ("mute", "unmute")]
        return self.post_change(node, operations * max(1, int(size_mb * OPERATIONS_PER_MB / 2)))

    def is_ready(self, node: Node) -> bool:
        return self.fetch_text(node, "/readyz")[0] == 200

    def fetch_text(self, node: Node, path: str) -> tuple[int, str]:
        with contextlib.closing(self.cluster.create_connection(node)) as connection:
            connection.request("GET", path, None, {"Authorization": f"Bearer {self.cluster.token}"})
            response = connection.getresponse()
            return response.status, response.read().decode()

    def find_leader(self) -> Node:
        name = self.cluster.retry_ctl("status")["leader"]
        return next(node for node in self.cluster.controls if node.name == name)

    @contextlib.contextmanager
    def fail_archives(self, nodes: list[Node]) -> Iterator[None]:
        paths = [node.data_directory / "audit-archive" for node in nodes]
        for path in paths:
            path.touch(exist_ok=False)
        yield
        for path in paths:
            path.unlink()
        wait_until(lambda: all(map(self.is_ready, nodes)), "readiness after the archive's repair")

    @contextlib.contextmanager
    def fail_databases(self, nodes: list[Node]) -> Iterator[None]:
        def set_size_limit(size: int) -> None:
            for node in nodes:
                assert node.process
                limits = (size, resource.RLIM_INFINITY)
                resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, limits)

        set_size_limit(FILE_SIZE_LIMIT)
        yield
        set_size_limit(resource.RLIM_INFINITY)
        time.sleep(RETRY_DURATION_S)
        self.cluster.wait_for_recovery()

    def fill_audit_log(self, node: Node, size_mb: int) -> None:
        for _ in range(size_mb):
            self.post_bulk_change(node)
            time.sleep(0.1)
        time.sleep(RETRY_DURATION_S)

    def check_refusal(self, node: Node, failure_metric: str) -> Iterator[str]:
        if (outcome := self.post_bulk_change(node, 0)) != "refused" or self.is_ready(node):
            yield f"expected {node.name} to refuse a change and not be ready, got {outcome}"
        lines = self.fetch_text(node, "/metrics")[1].splitlines()
        metrics = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        for name, expected in [(failure_metric, 1), ("control_ready", 0)]:
            if (value := float(metrics[f"quayvox_{name}"])) != expected:
                yield f"expected {name} to be {expected}, got {value}"
        if not self.is_talker_audible():
            yield f"no audio while {failure_metric} is set"

    def check_audit_records(self) -> Iterator[str]:
        """Each acknowledged version is in an archive or the log, and no refused change is."""
        time.sleep(2 * RETRY_DURATION_S)
        path = self.cluster.directory / "audit.csv"
        self.cluster.retry_ctl("audit", f"--output={path}", LONG_TIMEOUT_OPTION)
        files = {file.name: file for file in self.cluster.directory.rglob("*.csv.gz")}
        versions: set[int] = set()
        for file in [path, *files.values()]:
            with (open if file == path else gzip.open)(file, "rt", encoding="utf-8-sig") as lines:
                versions |= {int(row["version"]) for row in csv.DictReader(lines)}
        acknowledged = {write.version for write in self.history.writes if write.version}
        print(f"    {len(acknowledged)} acknowledged versions, {len(files)} archive files")
        if missing := acknowledged - versions:
            yield f"versions {sorted(missing)} are in no archive and not in the audit log"
        unknown_count = sum(write.outcome == "unknown" for write in self.history.writes)
        if max(versions) > max(acknowledged) + unknown_count:
            yield f"a refused change applied as version {max(versions)}"

    def check_failing_leader_archive(self) -> Iterator[str]:
        leader = self.find_leader()
        with self.fail_archives([leader]):
            self.fill_audit_log(leader, 60)
            yield from self.check_refusal(leader, "control_archive_failing")
            path = self.cluster.directory / "batch.json"
            path.write_text(
                json.dumps({"operations": [{"op": "mute", "user": CONTENDED_USERS[0]}]})
            )
            due_time = (datetime.now(UTC) + timedelta(seconds=3)).isoformat(timespec="seconds")
            self.cluster.retry_ctl("schedule", "add", f"--at={due_time}", str(path))
            time.sleep(6)
            print(f"    the failing node is still the leader: {self.find_leader() is leader}")
            if not self.cluster.retry_ctl("user", "show", CONTENDED_USERS[0])["muted"]:
                yield "a schedule has not run 3 s after its due time"
        self.fill_audit_log(leader, 30)
        yield from self.check_audit_records()

    def check_failing_archives(self) -> Iterator[str]:
        controls = self.cluster.controls
        with self.fail_archives(controls):
            self.fill_audit_log(controls[0], 80)
            with stop_nodes(controls, "intact"):
                pass
            time.sleep(2 * RETRY_DURATION_S)
            yield from self.check_refusal(controls[1], "control_archive_failing")
            status, body = self.cluster.run_ctl("backup", f"--output={self.cluster.directory}/copy")
            if status:
                yield f"ctl backup exited with status {status}: {body}"
        for _ in range(3):
            self.fill_audit_log(controls[0], 15)
            for path in list(self.cluster.directory.rglob("audit-archive/*.csv.gz")):
                path.rename(self.cluster.directory / path.name)
        yield from self.check_audit_records()

    def check_large_change_with_failing_archives(self) -> Iterator[str]:
        controls = self.cluster.controls
        with self.fail_archives(controls):
            self.fill_audit_log(controls[0], 45)
            print(f"    the change of 30 MB is {self.post_bulk_change(controls[0], 30)}")
            time.sleep(4 * RETRY_DURATION_S)
            with stop_nodes(controls, "intact"):
                pass
            time.sleep(4 * RETRY_DURATION_S)
        yield from self.check_audit_records()

    def check_failing_leader_database(self) -> Iterator[str]:
        leader = self.find_leader()
        with self.fail_databases([leader]):
            self.fill_audit_log(leader, 1)
            yield from self.check_refusal(leader, "control_disk_failing")
            if (
                self.clients.run_ctl_change("a", {"op": "mute", "user": BULK_USER})
                != "acknowledged"
            ):
                yield "ctl did not fail over to a ready control node"
        if (outcome := self.post_bulk_change(leader)) != "acknowledged":
            yield f"a change after the disk's repair is {outcome}"
        yield from self.check_audit_records()

    def check_failing_relay_databases(self) -> Iterator[str]:
        """A mute that relays applied only in memory stays in effect after they restart."""
        with self.fail_databases(self.cluster.relays):
            self.fill_audit_log(self.cluster.controls[0], 1)
            if not self.is_talker_audible():
                yield "no audio while the relays' writes fail"
            self.cluster.retry_ctl("mute", TALKERS[0], "--wait", "--confirm")
            time.sleep(RETRY_DURATION_S)
            if self.is_talker_audible():
                yield "the muted talker is audible"
            with stop_nodes(self.cluster.controls, "intact"):
                with stop_nodes(self.cluster.relays, "intact"):
                    for headset in self.headsets:
                        headset.process.kill()
                self.start_headsets()
                if self.is_talker_audible():
                    yield "the muted talker is audible after the relays and headsets restarted"
        self.cluster.retry_ctl("unmute", TALKERS[0])
        wait_until(self.is_talker_audible, "audio after the unmute")

    def check_crashes_during_compaction(self) -> Iterator[str]:
        """Each change makes the relays write a snapshot. A killed relay's disk stays current."""

        def send_changes() -> None:
            while not self.clients.is_stopping.is_set():
                self.post_bulk_change(self.cluster.controls[0], 0.2)

        rng, crash_count = random.Random(1), 100
        with ThreadPoolExecutor() as pool, contextlib.ExitStack() as cleanup:
            cleanup.callback(self.clients.is_stopping.set)
            tasks = [pool.submit(send_changes) for _ in range(2)]
            for node in rng.choices(self.cluster.relays, k=crash_count):
                time.sleep(rng.uniform(0.3, 0.6))
                if node.has_exited():
                    yield f"{node.name} exited by itself"
                node.kill_process()
                node.restart_process("intact")
        for task in tasks:
            task.result()
        self.cluster.wait_for_recovery()
        paths = [node.data_directory.with_name("node.log") for node in self.cluster.relays]
        log = "".join(path.read_text() for path in paths)
        yield from (line for line in log.splitlines() if "ERROR" in line)
        # `__init__` restarted each relay once.
        if (count := log.count("is_disk_current=true") - len(paths)) < crash_count:
            yield f"only {count} of {crash_count} restarts found a current disk"
        yield from self.check_audit_records()


def run_check(binary: Path, check: Callable[[StorageChecks], Iterator[str]]) -> int:
    """Return the number of violations."""
    directory = Path(tempfile.mkdtemp(prefix="promise-check-"))
    print(f"{check.__name__}, with logs in {directory}", flush=True)
    with contextlib.ExitStack() as cleanup:
        violations = list(check(StorageChecks(Cluster(binary, directory / "cluster", cleanup))))
    print(f"    {len(violations)} violations", *violations, sep="\n    ", flush=True)
    return len(violations)


def main() -> int:
    checks = [
        StorageChecks.check_failing_leader_archive,
        StorageChecks.check_failing_archives,
        StorageChecks.check_large_change_with_failing_archives,
        StorageChecks.check_failing_leader_database,
        StorageChecks.check_failing_relay_databases,
        StorageChecks.check_crashes_during_compaction,
    ]
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/quayvox"))
    parser.add_argument("--only", choices=[check.__name__ for check in checks])
    arguments = parser.parse_args()
    selected = [check for check in checks if arguments.only in (None, check.__name__)]
    return min(1, sum(run_check(arguments.binary.resolve(), check) for check in selected))


if __name__ == "__main__":
    sys.exit(main())
