"""Prints the number of cores that this process can use."""

import os
from contextlib import suppress
from pathlib import Path


def count_cores() -> int:
    core_count = len(os.sched_getaffinity(0))
    # A container's CPU quota does not reduce the affinity. With no quota, it is "max".
    with suppress(OSError, ValueError):
        quota_us, period_us = map(int, Path("/sys/fs/cgroup/cpu.max").read_text().split())
        core_count = min(core_count, quota_us // period_us)
    return max(1, core_count)


if __name__ == "__main__":
    print(count_cores())
