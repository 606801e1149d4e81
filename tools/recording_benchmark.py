#!/usr/bin/env python3
"""Measures `peak` with every channel recorded, and the export of five minutes of it.

Prints a Markdown table. The exit status is 1 if a target is missed.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from local_cluster import QUAYVOX, REPOSITORY, Cluster, run_cluster

RECORDED = [f"--set=channel_groups.{index}.recorded=true" for index in range(3)]
EXPORT_DURATION = timedelta(minutes=5)
EXPORT_COUNT = 5
# The spread of the on-time share between runs of one seed, in percentage points.
ON_TIME_TOLERANCE = 0.02
# The spread of the median export time, as a ratio.
EXPORT_TOLERANCE = 1.2

# The figure, its target, its measured value, and whether that meets the target.
Row = tuple[str, str, str, bool]


def run_peak(report_path: Path, *options: str) -> Any:
    command = [QUAYVOX, "loadtest", str(REPOSITORY / "scenarios/peak.toml")]
    subprocess.run([*command, f"--report={report_path}", *options], stdout=sys.stderr, check=False)
    return json.loads(report_path.read_text())


def collect_server_figures(report: Any, role: str, field: str) -> list[float]:
    return [server[field] for server in report["servers"] if server["role"] == role]


def format_values(values: list[float], digit_count: int) -> str:
    return ", ".join(f"{value:.{digit_count}f}" for value in values)


def compare_peak(directory: Path, seeds: list[int], shared_options: list[str]) -> list[Row]:
    """Runs each seed without recorders, and then with two at each site."""
    plain, recorded = [], []
    for seed in seeds:
        options = [f"--seed={seed}", *shared_options]
        plain.append(run_peak(directory / f"plain.{seed}.json", *options))
        options += ["--set=cluster.recorders_per_site=2", *RECORDED]
        recorded.append(run_peak(directory / f"recorded.{seed}.json", *options))
    valid_count = sum(report["valid"] for report in plain + recorded)
    shares = [
        [report["on_time_percent"]["all"] for report in reports] for reports in (plain, recorded)
    ]
    relay_cpu = [
        [sum(collect_server_figures(report, "relay", "cpu_percent")) for report in reports]
        for reports in (plain, recorded)
    ]
    cpu_ratio = sum(relay_cpu[1]) / sum(relay_cpu[0])
    cpu_percent, rss_mb = (
        max(max(collect_server_figures(report, "recorder", field)) for report in recorded)
        for field in ("cpu_percent", "peak_rss_mb")
    )
    return [
        ("Valid runs", str(2 * len(seeds)), str(valid_count), valid_count == 2 * len(seeds)),
        (
            "On-time percent",
            f"as unrecorded: {format_values(shares[0], 3)}",
            format_values(shares[1], 3),
            statistics.mean(shares[1]) >= statistics.mean(shares[0]) - ON_TIME_TOLERANCE,
        ),
        (
            "CPU percent of all relays",
            f"at most 1.1 times {format_values(relay_cpu[0], 1)}",
            f"{format_values(relay_cpu[1], 1)} ({cpu_ratio:.3f} times)",
            cpu_ratio <= 1.1,
        ),
        ("CPU percent of a recorder", "at most 100", f"{cpu_percent:.1f}", cpu_percent <= 100),
        ("Memory of a recorder, MB", "at most 200", f"{rss_mb:.0f}", rss_mb <= 200),
    ]


def count_captured_frames(history_directory: Path) -> int:
    with (history_directory / "headsets.jsonl").open() as lines:
        bursts = (burst for line in lines for burst in json.loads(line)["spurts"])
        return sum(run["frame_count"] for burst in bursts for run in burst["captures"])


def count_stored_frames(cluster: Cluster, channel: str, start: datetime, end: datetime) -> int:
    query = urlencode({"channel": channel, "from": start.isoformat(), "until": end.isoformat()})
    events = cluster.call_api(f"/v1/timeline?{query}")["events"]
    return sum(event["burst"]["stored_frame_count"] for event in events if "burst" in event)


def evict_files(stores: list[Path]) -> None:
    """Removes the segments from the page cache."""
    for path in (path for store in stores for path in store.glob("*/*.qvr")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_exports(cluster: Cluster, stores: list[Path], channel: str, end: datetime) -> list[float]:
    interval = [f"--from={(end - EXPORT_DURATION).isoformat()}", f"--until={end.isoformat()}"]
    durations = []
    for _ in range(EXPORT_COUNT):
        evict_files(stores)
        started_at = time.monotonic()
        cluster.run_ctl(
            "recording", "export", channel, *interval, f"--output={cluster.directory}/mix.wav"
        )
        durations.append(time.monotonic() - started_at)
    return durations


def enlarge_store(store: Path) -> None:
    """Copies each hour to the same hour of the nine days before it."""
    for path in [path for path in store.iterdir() if path.is_dir()]:
        for day_count in range(1, 10):
            hour = datetime.fromisoformat(path.name) - timedelta(days=day_count)
            shutil.copytree(path, store / f"{hour:%Y-%m-%dT%H}")


def measure_store(directory: Path) -> list[Row]:
    """Records over five minutes of `peak`, and exports its busiest channel."""
    options = ["--sites=4", "--control-nodes=5", "--recorders=8"]
    with run_cluster(directory / "cluster", *options) as cluster:
        start = datetime.now(UTC)
        run_peak(
            directory / "long.json",
            f"--cluster={cluster.directory}/cluster.json",
            f"--history={directory / 'history'}",
            f"--set=duration_s={EXPORT_DURATION.total_seconds() + 20}",
            "--set=network.wan={}",
            *RECORDED,
        )
        end = datetime.now(UTC)
        names = [channel["name"] for channel in cluster.run_ctl("channel", "list")]
        counts = {name: count_stored_frames(cluster, name, start, end) for name in names}
        captured_count = count_captured_frames(directory / "history")
        stored_percent = 100 * sum(counts.values()) / captured_count
        channel = max(counts, key=lambda name: counts[name])
        stores = [Path(node["data_dir"]) for node in cluster.nodes if node["role"] == "recorder"]
        size_mb = sum(path.stat().st_size for store in stores for path in store.glob("*/*")) / 1e6
        middle_end = start + (end - start + EXPORT_DURATION) / 2
        small = time_exports(cluster, stores, channel, middle_end)
        for store in stores:
            enlarge_store(store)
        large = time_exports(cluster, stores, channel, middle_end)
    is_flat = statistics.median(large) <= EXPORT_TOLERANCE * statistics.median(small)
    return [
        (
            "Stored percent of captured frames",
            "at least 99.99",
            f"{stored_percent:.4f} of {captured_count}",
            stored_percent >= 99.99,
        ),
        (f"Export from {size_mb:.0f} MB, s", "under 2", format_values(small, 2), max(small) < 2),
        (
            "From ten times as much, s",
            "no longer",
            format_values(large, 2),
            is_flat and max(large) < 2,
        ),
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=["peak", "store"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "output/recording")
    parser.add_argument("options", nargs="*", help="for the load tests of `peak`, after --")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    rows = []
    if arguments.only != "store":
        rows += compare_peak(arguments.output_directory, arguments.seeds, arguments.options)
    if arguments.only != "peak":
        with tempfile.TemporaryDirectory(dir=arguments.output_directory) as directory:
            rows += measure_store(Path(directory))
    print("| Figure | Target | Measured | Result |\n| --- | --- | --- | --- |")
    for *cells, is_met in rows:
        print(f"| {' | '.join(cells)} | {'met' if is_met else '**missed**'} |")
    return 0 if all(row[-1] for row in rows) else 1


if __name__ == "__main__":
    sys.exit(main())
