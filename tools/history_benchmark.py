"""Times `ctl explain`, `effect` and `undo` on a full audit log, and prints one JSON object.

The times are milliseconds, with the start of `ctl`. QUAYVOX is the binary's path.
"""

import argparse
import json
import random
import statistics
import subprocess
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from local_cluster import QUAYVOX, Cluster, run_cluster

USERS_PER_CHANNEL = 15
SAMPLE_COUNT = 8
# Control nodes keep the snapshots of the last 30 s, and at least 16.
SETTLING_CHANGE_COUNT = 20
SETTLING_TIME_S = 35


def apply_change(cluster: Cluster, operations: list[dict[str, Any]]) -> int:
    return int(cluster.call_api("/v1/changes", {"operations": operations})["version"])


def fill_log(cluster: Cluster, arguments: argparse.Namespace) -> list[tuple[int, str, str]]:
    """Returns the version, time and user of joins at intervals of the log. None is changed later,
    although its user is moved between other channels as often as any other."""
    rng = random.Random(arguments.seed)
    channels = [f"Gang {index}" for index in range(arguments.users // USERS_PER_CHANNEL)]
    memberships = {
        f"Worker number {index}": rng.choice(channels) for index in range(arguments.users)
    }
    names = list(memberships)
    apply_change(cluster, [{"op": "add_channel", "name": name} for name in [*channels, "Training"]])
    for start in range(0, len(names), 9000):
        operations: list[dict[str, Any]] = []
        for name in names[start : start + 9000]:
            operations.append({"op": "add_user", "name": name})
            operations.append({"op": "join", "user": name, "channel": memberships[name]})
        apply_change(cluster, operations)
    samples: list[tuple[int, str, str]] = []
    batch_count = arguments.moves // arguments.batch_size
    # The log may drop its oldest tenth.
    sample_indexes = rng.sample(range(batch_count // 10, batch_count), SAMPLE_COUNT)
    for index in range(batch_count):
        moves = []
        for name in rng.sample(names, arguments.batch_size):
            source = memberships[name]
            memberships[name] = next(other for other in rng.sample(channels, 2) if other != source)
            moves.append({"op": "move", "user": name, "from": source, "to": memberships[name]})
        apply_change(cluster, moves)
        if index in sample_indexes:
            user = names[len(samples) + 1]
            version = apply_change(cluster, [{"op": "join", "user": user, "channel": "Training"}])
            samples.append((version, datetime.now(UTC).isoformat(), user))
    rng.shuffle(samples)
    return samples


def time_command(cluster: Cluster, *arguments: str) -> float:
    command = [QUAYVOX, "ctl", f"--cluster={cluster.directory}/cluster.json", "--timeout-ms=60000"]
    start_time = time.monotonic()
    subprocess.run([*command, *arguments], check=True, stdout=subprocess.DEVNULL)
    return 1000 * (time.monotonic() - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--users", type=int, default=9000)
    parser.add_argument("--moves", type=int, default=430_000)
    parser.add_argument("--batch-size", type=int, default=200)
    parser.add_argument("--sample-count", type=int, default=SAMPLE_COUNT)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory) / "cluster") as cluster,
    ):
        samples = fill_log(cluster, arguments)[: arguments.sample_count]
        sender = "Worker number 0"
        with cluster.run_headset(sender) as headset:
            for index in range(SETTLING_CHANGE_COUNT):
                if index < 3:
                    headset.send_command("emergency")
                time.sleep(SETTLING_TIME_S / SETTLING_CHANGE_COUNT)
                operation = {"op": "unmute" if index % 2 else "mute", "user": "Worker number 20"}
                apply_change(cluster, [operation])
            commands = {
                "explain": [["explain", sender, user] for _, _, user in samples],
                "explain_at": [["explain", sender, user, f"--at={at}"] for _, at, user in samples],
                "effect": [["effect", str(version)] for version, _, _ in samples],
                "undo": [["undo", str(version)] for version, _, _ in samples],
            }
            result = {}
            for name, command_lines in commands.items():
                times = [time_command(cluster, *line) for line in command_lines]
                result[name] = {"median": round(statistics.median(times)), "max": round(max(times))}
    print(json.dumps(result))


if __name__ == "__main__":
    main()
