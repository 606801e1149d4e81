#!/usr/bin/env python3
"""Sends requests to a local cluster of the port's size until each retention limit is passed.

Each row has the greatest value of any node of a role since the previous row. The exit status is 1
if a value, other than the audit archive, is more than 10% greater in the last third of the run than
in the middle third. QUAYVOX names the binary.
"""

import argparse
import asyncio
import json
import random
import re
import sys
import tempfile
import time
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path
from typing import Any, NamedTuple

from acceptance_targets import MAX_GROWTH_RATIO, compute_growth_ratio
from local_cluster import Cluster, run_cluster

USER_COUNT = 9000
CHANNEL_COUNT = 600
CLIENT_COUNT = 300
ROW_COUNT = 6
SAMPLE_INTERVAL_S = 0.5
# From docs/install.md.
DISK_LIMITS_MB = {"relay disk MB": 2, "control disk MB": 55}

Usage = dict[str, float]


class Request(NamedTuple):
    path: str
    body: dict[str, Any]
    is_valid: bool = True


def read_usage(node: dict[str, Any]) -> Usage:
    """Return what `node` uses, by column label."""
    process, data_directory, role = (
        Path(f"/proc/{node['pid']}"),
        Path(node["data_dir"]),
        node["role"],
    )
    memory_kib = int(re.findall(r"VmRSS:\s*(\d+)", (process / "status").read_text())[0])
    files = (path for path in data_directory.iterdir() if path.name != "audit-archive")
    return {
        f"{role} memory MB": memory_kib * 1024 / 1e6,
        f"{role} disk MB": sum_disk_use_mb(files),
        f"{role} descriptors": len(list((process / "fd").iterdir())),
    }


def sum_disk_use_mb(paths: Iterator[Path]) -> float:
    """Return the space that the files at `paths` occupy."""
    return sum(path.stat().st_blocks for path in paths) * 512 / 1e6


def create_users(cluster: Cluster) -> dict[str, int]:
    """Return the channel index of each new user."""
    channels = {f"Docker {index}": index % CHANNEL_COUNT for index in range(USER_COUNT)}
    cluster.apply_operations(
        *({"op": "add_channel", "name": f"Gang {index}"} for index in range(CHANNEL_COUNT)),
        *({"op": "add_user", "name": user} for user in channels),
        *({"op": "join", "user": user, "channel": f"Gang {channels[user]}"} for user in channels),
    )
    return channels


def generate_requests(channels: dict[str, int], seed: int, other_share: float) -> Iterator[Request]:
    """Yield moves of the users in `channels`, mixed with rejected and administrative requests."""
    generator, users = random.Random(seed), list(channels)
    while True:
        user = generator.choice(users)
        move = {"op": "move", "user": user, "from": f"Gang {channels[user]}"}
        channels[user] = (channels[user] + generator.randrange(1, CHANNEL_COUNT)) % CHANNEL_COUNT
        change = {"operations": [{**move, "to": f"Gang {channels[user]}"}]}
        yield Request("/v1/changes", change)
        if generator.random() < other_share:
            yield Request("/v1/changes", change, is_valid=False)
            yield Request("/v1/tokens", {"name": f"token-{seed}", "role": "viewer"})
            yield Request("/v1/tokens/revoke", {"name": f"token-{seed}"})


async def run_client(cluster: Cluster, requests: Iterator[Request], times: Iterator[float]) -> None:
    """Send one of `requests` at each of `times`. The standard HTTP client is too slow for this."""
    host, port = cluster.control_nodes[0]["api_address"].rsplit(":", 1)
    reader, writer = await asyncio.open_connection(host, port, ssl=cluster.tls_context)
    headers = f"Host: {host}\r\nAuthorization: Bearer {cluster.token}"
    for send_time, request in zip(times, requests, strict=False):
        await asyncio.sleep(send_time - time.monotonic())
        body = json.dumps(request.body)
        head = f"POST {request.path} HTTP/1.1\r\n{headers}\r\nContent-Length: {len(body)}"
        writer.write(f"{head}\r\n\r\n{body}".encode())
        response = await reader.readuntil(b"\r\n\r\n")
        response += await reader.readexactly(
            int(re.findall(rb"content-length: (\d+)", response)[0])
        )
        if (int(response.split()[1]) == HTTPStatus.OK) != request.is_valid:
            raise RuntimeError(f"unexpected response to {request}: {response!r}")
    writer.close()


async def measure_peaks(
    cluster: Cluster, workloads: list[Iterator[Request]], request_count: int, requests_per_s: float
) -> Usage:
    """Send `request_count` requests, and return the peak usage meanwhile."""
    start_time, peaks = time.monotonic(), Usage()
    times = (start_time + index / requests_per_s for index in range(request_count))
    clients = asyncio.gather(*(run_client(cluster, requests, times) for requests in workloads))
    while not clients.done():
        await asyncio.sleep(SAMPLE_INTERVAL_S)
        for usage in map(read_usage, cluster.nodes):
            peaks |= {label: max(value, peaks.get(label, 0)) for label, value in usage.items()}
    await clients
    return peaks


def measure_cluster(cluster: Cluster, arguments: argparse.Namespace) -> list[Usage]:
    """Print the table, and return its rows."""
    users = list(create_users(cluster).items())
    workloads = [
        generate_requests(dict(users[index::CLIENT_COUNT]), index, arguments.other_share)
        for index in range(CLIENT_COUNT)
    ]
    rows, row_size = [], arguments.request_count // ROW_COUNT
    for index in range(ROW_COUNT):
        row = asyncio.run(measure_peaks(cluster, workloads, row_size, arguments.requests_per_s))
        if index == 0:
            print(f"| requests | {' | '.join(row)} | archive MB |\n|{' --- |' * (len(row) + 2)}")
        archive = Path(cluster.control_nodes[0]["data_dir"]).glob("audit-archive/*.gz")
        cells = (f"{value:.3g}" for value in (*row.values(), sum_disk_use_mb(archive)))
        print(f"| {(index + 1) * row_size} | {' | '.join(cells)} |", flush=True)
        rows.append(row)
    return rows


def list_growing_columns(rows: list[Usage]) -> list[str]:
    """Return the labels whose peak grows from the middle third of `rows` to the last third."""
    ratios = {label: compute_growth_ratio([row[label] for row in rows]) for label in rows[0]}
    return [label for label, ratio in ratios.items() if ratio > MAX_GROWTH_RATIO]


def main() -> None:
    """Run one measurement."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--request-count", type=int, default=1_500_000)
    parser.add_argument("--requests-per-s", type=float, default=2500)
    parser.add_argument(
        "--other-share",
        type=float,
        default=0.06,
        help="the share of moves that a rejected request and a short-lived token follow",
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory)) as cluster:
        rows = measure_cluster(cluster, arguments)
    for label, limit in DISK_LIMITS_MB.items():
        if (peak := max(row[label] for row in rows)) > limit:
            sys.exit(f"{label} is {peak:.3g}, expected at most {limit}")
    if labels := list_growing_columns(rows):
        sys.exit(f"still growing: {', '.join(labels)}")


if __name__ == "__main__":
    main()
