"""Times the enrolment of a rack with one token, by one `quayvox headset enrol` process per device.

It runs the program that QUAYVOX names, with three control nodes on this machine.
"""

import argparse
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from local_cluster import QUAYVOX, run_cluster

MAX_ATTEMPT_COUNT = 20


def enrol_device(directory: Path, token: str, label: str) -> tuple[float, int]:
    """Returns the duration in seconds, and the number of attempts."""
    command = [QUAYVOX, "headset", "enrol", token, f"--label={label}"]
    command.append(f"--credentials={directory / label}.json")
    started_at = time.monotonic()
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode == 0:
            return time.monotonic() - started_at, attempt_count
        time.sleep(1)
    raise RuntimeError(f"{label} is not enrolled: {result.stderr}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=2500)
    parser.add_argument("--concurrency", type=int, default=500)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, run_cluster(Path(name)) as cluster:
        token = cluster.run_ctl("device", "enrol-rack", f"--count={arguments.count}")["token"]
        labels = [f"unit-{index}" for index in range(arguments.count)]
        started_at = time.monotonic()
        with ThreadPoolExecutor(arguments.concurrency) as executor:
            results = list(executor.map(partial(enrol_device, Path(name), token), labels))
        total_s = time.monotonic() - started_at
        devices = cluster.run_ctl("device", "list")
        if {device["label"] for device in devices if device["enrolled"]} != set(labels):
            raise RuntimeError("the enrolled devices differ from the labels")
        durations_s = [duration_s for duration_s, _ in results]
        print(
            f"{arguments.count} devices in {total_s:.1f} s; each in a median of "
            f"{statistics.median(durations_s):.2f} s, and at most {max(durations_s):.2f} s; "
            f"{sum(count - 1 for _, count in results)} retries"
        )


if __name__ == "__main__":
    main()
