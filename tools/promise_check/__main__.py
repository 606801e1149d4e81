"""Record clients of a local cluster while its nodes fail, and check the record.

Exit status: 0 if each promise held, 1 on a violation, 2 if a full run missed a mutation, and
3 if the run is invalid: a check passes only by subtracting this tool's own scheduler stalls.
Example: python -m tools.promise_check --binary target/release/quayvox --seed 1 --duration-s 120
"""

import argparse
import collections
import contextlib
import copy
import dataclasses
import gc
import json
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .checks import collect_gaps, sum_stalls
from .clients import Clients
from .cluster import Cluster
from .faults import Faults, stop_nodes
from .headsets import Headset
from .history import DISPATCHER, LISTENERS, REVOKED_LISTENER, TALKERS, History, Interval
from .mutations import build_mutations
from .schedule import inject_faults


def record_scheduler_stalls(history: History, is_stopping: threading.Event) -> None:
    previous_time = time.time()
    while not is_stopping.wait(0.01):
        if (now := time.time()) - previous_time > 0.06:
            history.scheduler_stalls.append(Interval("stall", previous_time, now))
        previous_time = now


def run_workload(
    clients: Clients, headsets: dict[str, Headset], arguments: argparse.Namespace
) -> None:
    cluster, seed = clients.cluster, arguments.seed
    with ThreadPoolExecutor(16) as pool:
        tasks = [pool.submit(clients.run_reader, node, seed) for node in cluster.controls]
        tasks.append(pool.submit(clients.run_replayer, seed))
        for index in range(len(clients.writer_locks)):
            tasks.append(pool.submit(clients.run_writer, index, seed))
        try:
            time.sleep(3)
            inject_faults(
                Faults(clients, headsets, seed),
                arguments.duration_s,
                arguments.only,
                slice(arguments.shard_index, None, arguments.shard_count),
            )
            headset = cluster.retry_ctl("user", "show", REVOKED_LISTENER)["headsets"][0]
            operation = {"op": "revoke_headset", "user": REVOKED_LISTENER, "headset": headset}
            clients.run_ctl_change("revocation", operation)
            # A disk from before the revocation must not admit the headset again.
            with stop_nodes(cluster.relays[-1:], "stale"):
                pass
            time.sleep(3)
        finally:
            clients.is_stopping.set()
        for task in tasks:
            task.result()


def record_restore(cluster: Cluster, revoked_tokens: list[str]) -> History:
    """Restore a backup from before each revocation, and then use the revoked credentials."""
    cluster.retry_ctl("restore", str(cluster.backup_path), "--confirm")
    time.sleep(1)
    clients = Clients(cluster, History())
    clients.revoked_tokens = revoked_tokens
    clients.use_revoked_tokens(cluster.controls[0])
    Headset(cluster, REVOKED_LISTENER, clients.history)
    Headset(cluster, LISTENERS[0], clients.history).wait_until_ready()
    time.sleep(3)
    return clients.history


def describe_exits(cluster: Cluster, headsets: dict[str, Headset]) -> Iterator[str]:
    for node in cluster.nodes:
        if node.has_exited():
            yield f"{node.name} exited with status {node.process and node.process.poll()}"
    for user, headset in headsets.items():
        if (status := headset.process.poll()) is not None:
            yield f"{user} exited with status {status}"


def record_history(binary: Path, directory: Path, arguments: argparse.Namespace) -> History:
    history = History()
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(binary, directory / "cluster", cleanup)
        clients = Clients(cluster, history)
        clients.create_users()
        tokens = clients.create_tokens()
        cluster.retry_ctl("backup", f"--output={cluster.backup_path}")
        cluster.wait_for_recovery()
        for node in cluster.nodes:
            with stop_nodes([node], "paused"):
                node.save_disk()
        clients.revoke_tokens(tokens)
        clients.record_audit_log()
        headsets = {
            user: Headset(cluster, user, history) for user in [*TALKERS, *LISTENERS, DISPATCHER]
        }
        for headset in headsets.values():
            headset.wait_until_ready()
        time.sleep(1)
        history.start, has_ended = time.time(), threading.Event()
        threading.Thread(target=record_scheduler_stalls, args=(history, has_ended)).start()
        cleanup.callback(has_ended.set)
        try:
            run_workload(clients, headsets, arguments)
            clients.record_audit_log()
        except TimeoutError as error:
            history.process_failures.append(str(error))
        history.end = time.time()
        del headsets[REVOKED_LISTENER]
        history.process_failures += describe_exits(cluster, headsets)
        # The running headsets keep appending to the original lists.
        history = History(**{name: copy.copy(value) for name, value in vars(history).items()})
        history.views = {user: list(views) for user, views in history.views.items()}
        if not history.process_failures:
            headsets[LISTENERS[0]].kill_process()
            history.after_restore = record_restore(cluster, tokens)
    return history


def report_results(history: History, has_all_faults: bool) -> int:
    """Return the exit status. Some mutations need a particular fault in `history`."""
    outcomes = dict(collections.Counter(write.outcome for write in history.writes))
    gap_s = max(gap.end - gap.start for gap in collect_gaps(history))
    print(f"writes {outcomes}, {len(history.reads)} reads, {len(history.tones)} tones")
    print(f"longest gap {gap_s:.2f} s, stalls {sum_stalls(history, 0, history.end):.2f} s")
    has_violation = has_missed_mutation = is_invalid = False
    history_without_stalls = dataclasses.replace(history, scheduler_stalls=[])
    for check, mutated_history in build_mutations(history).items():
        violations = list(check(history))
        is_detected = len(list(check(mutated_history))) > len(violations)
        print(f"{check.__name__}: {len(violations)} violations; detects mutation: {is_detected}")
        for violation in violations[:5]:
            print(f"    {violation}")
        undecided = sorted(set(check(history_without_stalls)) - set(violations))
        for message in undecided[:5]:
            print(f"    INVALID, overlaps a stall of this tool: {message}")
        is_invalid |= bool(undecided)
        has_violation |= bool(violations)
        has_missed_mutation |= has_all_faults and not is_detected
    return 1 if has_violation else 3 if is_invalid else 2 if has_missed_mutation else 0


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/quayvox"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--duration-s", type=float, default=0, help="minimum; each fault runs at least once"
    )
    parser.add_argument("--only", default="", help="run the faults whose name matches this pattern")
    parser.add_argument("--shard-count", type=int, default=1, help="divides a seed's faults")
    parser.add_argument("--shard-index", type=int, default=0)
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="promise-check-"))
    print(f"logs and history.json: {directory}", flush=True)
    binary = arguments.binary.resolve()
    # A full collection stops the threads that feed the headsets' microphones and earpieces.
    gc.disable()
    history = record_history(binary, directory, arguments)
    gc.enable()
    (directory / "history.json").write_text(json.dumps(dataclasses.asdict(history)))
    return report_results(history, arguments.shard_count == 1 and not arguments.only)


if __name__ == "__main__":
    sys.exit(main())
