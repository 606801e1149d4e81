#!/usr/bin/env python3
"""Moves users on a local cluster of the port's size, with no voice, and prints what the nodes use.

Each row has the greatest value of any node of a role since the previous row.
QUAYVOX names the binary.
"""

import argparse
import random
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_cluster import Cluster, run_cluster

USER_COUNT = 9000
CHANNEL_COUNT = 600
CLIENT_COUNT = 20
ROW_COUNT = 6
MOVES_PER_SAMPLE = 100


def read_usage(node: dict[str, Any]) -> tuple[float, float, float]:
    """Return the memory in MB, the disk use in MB and the descriptor count of `node`."""
    process = Path(f"/proc/{node['pid']}")
    memory_kib = int(re.findall(r"VmRSS:\s*(\d+)", (process / "status").read_text())[0])
    block_count = sum(path.stat().st_blocks for path in Path(node["data_dir"]).rglob("*"))
    return memory_kib * 1024 / 1e6, block_count * 512 / 1e6, len(list((process / "fd").iterdir()))


def create_users(cluster: Cluster) -> dict[str, int]:
    """Return the channel index of each new user."""
    channels = {f"Docker {index}": index % CHANNEL_COUNT for index in range(USER_COUNT)}
    cluster.apply_operations(
        *({"op": "add_channel", "name": f"Gang {index}"} for index in range(CHANNEL_COUNT)),
        *({"op": "add_user", "name": user} for user in channels),
        *({"op": "join", "user": user, "channel": f"Gang {channels[user]}"} for user in channels),
    )
    return channels


def move_users(cluster: Cluster, channels: dict[str, int], generator: random.Random) -> None:
    """Move `MOVES_PER_SAMPLE` users, each in its own change, and update `channels`."""
    changes = []
    for user in generator.sample(list(channels), MOVES_PER_SAMPLE):
        move = {"op": "move", "user": user, "from": f"Gang {channels[user]}"}
        channels[user] = (channels[user] + generator.randrange(1, CHANNEL_COUNT)) % CHANNEL_COUNT
        changes.append({"operations": [{**move, "to": f"Gang {channels[user]}"}]})
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        list(pool.map(lambda change: cluster.call_api("/v1/changes", change), changes))


def measure_cluster(cluster: Cluster, move_count: int, moves_per_s: float) -> None:
    """Print the table."""
    channels, generator, start_time = create_users(cluster), random.Random(1), time.monotonic()
    samples: dict[str, list[tuple[float, float, float]]] = {"control": [], "relay": []}
    labels = [f"{role} {name}" for role in samples for name in ("MB", "disk MB", "descriptors")]
    print(f"| moves | {' | '.join(labels)} |\n|{' --- |' * (len(labels) + 1)}")
    for index in range(MOVES_PER_SAMPLE, move_count + 1, MOVES_PER_SAMPLE):
        time.sleep(max(0, start_time + index / moves_per_s - time.monotonic()))
        move_users(cluster, channels, generator)
        for node in cluster.nodes:
            samples[node["role"]].append(read_usage(node))
        if index % (move_count // ROW_COUNT) == 0:
            peaks = [max(column) for rows in samples.values() for column in zip(*rows, strict=True)]
            print(f"| {index} | {' | '.join(f'{peak:.3g}' for peak in peaks)} |", flush=True)
            samples = {role: [] for role in samples}


def main() -> None:
    """Run one measurement."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--move-count", type=int, default=18_000)
    parser.add_argument("--moves-per-s", type=float, default=180)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory)) as cluster:
        measure_cluster(cluster, arguments.move_count, arguments.moves_per_s)


if __name__ == "__main__":
    main()
