"""Measures waits for a CPU. A starved process loses speech, so its alarms are correct."""

from contextlib import suppress
from pathlib import Path


def read_cpu_waits_s(owners):
    """Returns how long each thread of these nodes and headsets has waited for a CPU."""
    waits_s = {}
    for owner in owners:
        for path in Path(f"/proc/{owner.process.pid}/task").glob("*/schedstat"):
            with suppress(FileNotFoundError, ProcessLookupError):
                waits_s[path] = int(path.read_text().split()[1]) / 1e9
    return waits_s


class StarvationMeter:
    def __init__(self, owners):
        self.owners, self.start_waits_s = owners, read_cpu_waits_s(owners)

    def measure_longest_wait_s(self):
        """Returns the greatest total wait of one thread since this meter's creation."""
        waits_s = read_cpu_waits_s(self.owners).items()
        return max(wait_s - self.start_waits_s.get(path, 0) for path, wait_s in waits_s)
