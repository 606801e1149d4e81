"""Measures the console in Chromium, and prints one JSON object. QUAYVOX is the binary's path.

shift-change [COUNT]  the page's latencies with COUNT users, during scenarios/shift-change.toml
idle [COUNT]          each feature's time in the page, the API and ctl, with no voice load
streams COUNT         that scenario's on-time share with COUNT open consoles
large-board           the first view and a mute, with 25,000 of 90,000 users online
mass-emergency        the page's longest frame and a group's acknowledgement, with 2,000 open
revocation            how soon a revocation and a mute silence a headset
"""

import argparse
import cmath
import json
import operator
import os
import secrets
import subprocess
import tempfile
import time
import tomllib
import wave
from array import array
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from http.client import HTTPException
from pathlib import Path
from typing import Any

from console_browser import launch_browser
from console_timing import REPEAT_COUNT, Benchmark, build_roster
from local_cluster import (
    QUAYVOX,
    REPOSITORY,
    Cluster,
    run_cluster,
    run_process,
    wait_until,
)

SCENARIO = REPOSITORY / "scenarios/shift-change.toml"
# The warm-up, and the start of the scenario's 30 s with the most moves.
PEAK_START_S = 12
REVOCATION_COUNT = 10
COORDINATOR_ADDRESS = "127.0.0.1:7500"
# 5 ms of 2,400 Hz, sampled at 48 kHz.
TONE_BLOCK = [cmath.rect(1, cmath.tau * index / 20) for index in range(240)]


@contextmanager
def run_load_test(
    directory: Path, options: list[str], scenario: Path = SCENARIO
) -> Iterator[tuple[Cluster, subprocess.Popen[str]]]:
    """Yields the cluster and the load test's process, once the headsets are connected."""
    outputs = [f"--write-cluster={directory}/cluster.json", f"--report={directory}/report.json"]
    command = [QUAYVOX, "loadtest", str(scenario), *options, *outputs]
    with run_process(*command, stdout=subprocess.DEVNULL) as process:
        wait_until(lambda: (directory / "cluster.json").exists() or process.poll(), timeout_s=300)
        yield Cluster(directory), process


def measure_shift_change(directory: Path, user_count: int, options: list[str]) -> dict[str, Any]:
    """The roster comes last, because the scenario's later moves name the channels before it."""
    options = [
        f"--set=population.enrolled_users={user_count}",
        f"--data-dir={directory}/data",
        *options,
    ]
    with launch_browser() as browser, run_load_test(directory, options) as (cluster, _):
        time.sleep(PEAK_START_S)
        start_time, start_version = time.monotonic(), cluster.call_api("/v1/status")["version"]
        benchmark = Benchmark(cluster, browser)
        benchmark.measure_board()
        benchmark.measure_talker()
        status, elapsed_s = cluster.call_api("/v1/status"), time.monotonic() - start_time
        benchmark.measure_roster(user_count, offset=0)
    return {
        **benchmark.summarize_samples(),
        "online_user_count": status["online_user_count"],
        "changes_per_s": round((status["version"] - start_version) / elapsed_s),
        "roster_at_s": round(PEAK_START_S + elapsed_s),
    }


def measure_large_board(directory: Path, options: list[str]) -> dict[str, Any]:
    scenario = REPOSITORY / "tools/large_board.toml"
    # One process may not have a file descriptor for each of 25,000 headsets.
    os.environ["QUAYVOX_LOADTEST_SECRET"] = secrets.token_hex(16)
    options = ["--workers=2", f"--listen={COORDINATOR_ADDRESS}", *options]
    join_command = [QUAYVOX, "loadtest", f"--join={COORDINATOR_ADDRESS}"]
    with (
        launch_browser() as browser,
        run_process(*join_command, "--min-port=20000", "--max-port=20999"),
        run_process(*join_command, "--min-port=21000", "--max-port=21999"),
        run_load_test(directory, options, scenario) as (cluster, _),
    ):
        time.sleep(PEAK_START_S)
        benchmark = Benchmark(cluster, browser)
        benchmark.measure_board()
        benchmark.measure_mute()
        online_user_count = cluster.call_api("/v1/status")["online_user_count"]
    return {**benchmark.summarize_samples(), "online_user_count": online_user_count}


def measure_mass_emergency(directory: Path, options: list[str]) -> dict[str, Any]:
    """No headset acknowledges an emergency."""
    scenario = REPOSITORY / "scenarios/limits/mass-emergency.toml"
    settings = ["duration_s=90", "events.0.at_s=5", "events.0.for_s=80"]
    options = [*(f"--set={setting}" for setting in settings), *options]
    with launch_browser() as browser, run_load_test(directory, options, scenario) as (cluster, _):
        benchmark = Benchmark(cluster, browser)
        with benchmark.open_board() as page:
            page.locator(".attention .alert").first.wait_for()
            benchmark.measure_frames(page, duration_s=12)
            open_count = len(cluster.call_api("/v1/alerts"))
            benchmark.measure_group_acknowledgement(page)
    return {**benchmark.summarize_samples(), "open_count": open_count}


def measure_idle(directory: Path, user_count: int) -> dict[str, Any]:
    with run_cluster(directory / "cluster") as cluster, launch_browser() as browser:
        path = directory / "roster.csv"
        path.write_bytes(build_roster(user_count, 0))
        cluster.run_ctl("roster", "apply", str(path), "--create-users", "--create-channels")
        benchmark = Benchmark(cluster, browser)
        benchmark.measure_board()
        for _ in range(REPEAT_COUNT):
            past_time = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
            benchmark.measure_roster(user_count, offset=1)
            benchmark.measure_other_pages()
            benchmark.measure_api_and_ctl(user_count, 2, past_time)
        with cluster.open_request("/v1/board") as stream:
            return {**benchmark.summarize_samples(), "snapshot_bytes": len(stream.readline())}


def write_tone(path: Path) -> None:
    with wave.open(str(path), "wb") as file:
        file.setparams((1, 2, 48_000, 0, "NONE", ""))
        file.writeframes(array("h", (round(8000 * phasor.real) for phasor in TONE_BLOCK)) * 30_000)


def find_tone_end_ms(audio: Sequence[int]) -> int:
    """Returns when the tone has fallen by 20 dB for good. Cues have other frequencies."""
    size = len(TONE_BLOCK)
    blocks = (audio[index : index + size] for index in range(0, len(audio) - size, size))
    levels = [abs(sum(map(operator.mul, block, TONE_BLOCK))) for block in blocks]
    return 5 * max(index + 1 for index, level in enumerate(levels) if level > max(levels) / 10)


def measure_revocation(directory: Path) -> dict[str, list[int]]:
    """Times a request to the last sample of the talker's tone that the listener plays."""
    samples: dict[str, list[int]] = {"mute": [], "revoke_headset": []}

    def time_operation(operation: dict[str, Any]) -> None:
        index = len(listener.find_events("talker_stopped"))
        talker.send_command("press")
        wait_until(lambda: listener.find_events("talker_started")[index:])
        time.sleep(0.5)
        start_index = len(listener.read_audio())
        cluster.call_api("/v1/changes", {"operations": [operation]})
        time.sleep(1)
        samples[operation["op"]].append(find_tone_end_ms(listener.read_audio()[start_index:]))
        talker.send_command("release")

    with run_cluster(directory / "cluster") as cluster:
        (path := directory / "roster.csv").write_text("Name;Channel\ntalker;team\nlistener;team")
        cluster.run_ctl("roster", "apply", str(path), "--create-users", "--create-channels")
        write_tone(directory / "tone.wav")
        with cluster.run_headset("talker", microphone=directory / "tone.wav") as talker:
            for _ in range(REVOCATION_COUNT):
                with cluster.run_headset("listener") as listener:
                    time_operation({"op": "mute", "user": "talker"})
                    cluster.run_ctl("unmute", "talker", "--wait")
                    (headset,) = cluster.run_ctl("user", "show", "listener")["headsets"]
                    time_operation({"op": "revoke_headset", "user": "listener", "headset": headset})
                for path in cluster.directory.glob("listener.*"):
                    path.unlink()
    return {f"{name}_ms": sorted(values) for name, values in samples.items()}


def list_time_scale_options(time_scale: float) -> list[str]:
    """Returns the options that shorten the scenario, at the same event rates."""
    scenario = tomllib.loads(SCENARIO.read_text())
    return [f"--set=duration_s={round(scenario['duration_s'] * time_scale) + 3}"] + [
        f"--set=events.{index}.{key}={round(event[key] * time_scale)}"
        for index, event in enumerate(scenario["events"])
        for key in ["at_s", "over_s", "count"]
    ]


def measure_streams(directory: Path, stream_count: int, options: list[str]) -> dict[str, Any]:
    """Sends each console's requests without a browser, which would run on another machine."""

    def follow_stream() -> tuple[float, int]:
        """Returns the stream's duration in seconds, and its size in bytes."""
        start_time, byte_count, poll_time = time.monotonic(), 0, 0.0
        with suppress(OSError, HTTPException), cluster.open_request("/v1/board") as stream:
            for line in stream:
                byte_count += len(line)
                if time.monotonic() > poll_time:
                    cluster.call_api("/v1/schedules")
                    poll_time = time.monotonic() + 3
        return time.monotonic() - start_time, byte_count

    with (
        ThreadPoolExecutor(stream_count + 1) as executor,
        run_load_test(directory, options) as (cluster, process),
    ):
        futures = [executor.submit(follow_stream) for _ in range(stream_count)]
        process.wait()
    duration_s, byte_count = min((future.result() for future in futures), default=(0, 0))
    report = json.loads((directory / "report.json").read_bytes())
    name = cluster.control_nodes[0]["name"]
    return {
        **{key: report[key] for key in ["valid", "on_time_percent", "harness"]},
        "control_node": next(node for node in report["servers"] if name in node.values()),
        "shortest_stream_s": round(duration_s),
        "shortest_stream_bytes": byte_count,
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "mode",
        choices=["shift-change", "idle", "streams", "large-board", "mass-emergency", "revocation"],
    )
    parser.add_argument("count", type=int, nargs="?", default=0)
    parser.add_argument("--time-scale", type=float, help="shortens the scenario of `streams`")
    parser.add_argument("--set", action="append", default=[], help="as in `quayvox loadtest`")
    arguments = parser.parse_args()
    options = [f"--set={setting}" for setting in arguments.set]
    with tempfile.TemporaryDirectory() as directory:
        if arguments.mode == "idle":
            result = measure_idle(Path(directory), arguments.count or 9000)
        elif arguments.mode == "large-board":
            result = measure_large_board(Path(directory), options)
        elif arguments.mode == "mass-emergency":
            result = measure_mass_emergency(Path(directory), options)
        elif arguments.mode == "revocation":
            result = measure_revocation(Path(directory))
        elif arguments.mode == "streams":
            options += list_time_scale_options(arguments.time_scale) if arguments.time_scale else []
            result = measure_streams(Path(directory), arguments.count, options)
        else:
            result = measure_shift_change(Path(directory), arguments.count or 9000, options)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
