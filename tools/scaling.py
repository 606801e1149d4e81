#!/usr/bin/env python3
"""Plots control load, and each relay's peers and background cost, against the number of relays.

Example: tools/scaling.py --output output/scaling.svg --loaded loaded-*.json --idle idle-*.json

Each input is a report of `quayvox loadtest`. The same figures are printed as a Markdown table.
"""

import argparse
import json
from pathlib import Path
from statistics import median
from typing import Any

from matplotlib.figure import Figure

# The title, the series of reports, the role and the key in a report's `servers`.
PANELS = [
    ("Control node CPU (% of a core)", "loaded", "control", "cpu_percent"),
    ("Peers per relay", "loaded", "relay", "peer_count"),
    ("Idle relay: datagrams/s to servers", "idle", "relay", "peer_datagrams_per_s"),
    ("Idle relay: CPU (% of a core)", "idle", "relay", "cpu_percent"),
]


def read_values(report: dict[str, Any], role: str, key: str) -> list[float]:
    """Return `key` of each server of `role`."""
    return [server[key] for server in report["servers"] if server["role"] == role]


def count_relays(report: dict[str, Any]) -> int:
    """Return the number of relays in a run."""
    return len(read_values(report, "relay", "cpu_percent"))


def read_reports(paths: list[Path]) -> list[dict[str, Any]]:
    """Return the reports at `paths`, the one with the fewest relays first."""
    return sorted((json.loads(path.read_text()) for path in paths), key=count_relays)


def main() -> None:
    """Write the plot, and print the table."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loaded", type=Path, nargs="+", required=True)
    parser.add_argument("--idle", type=Path, nargs="+", required=True)
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    series = {"loaded": read_reports(arguments.loaded), "idle": read_reports(arguments.idle)}
    relay_counts = [count_relays(report) for report in series["loaded"]]
    if relay_counts != [count_relays(report) for report in series["idle"]]:
        parser.error(f"--idle must have the relay counts of --loaded, {relay_counts}")

    print(f"| Median / maximum | {' | '.join(f'{count:,} relays' for count in relay_counts)} |")
    print("| --- " * (len(relay_counts) + 1) + "|")
    figure = Figure(figsize=(13, 3), layout="constrained")
    for index, (title, series_name, role, key) in enumerate(PANELS, start=1):
        reports = series[series_name]
        medians = [median(read_values(report, role, key)) for report in reports]
        maxima = [max(read_values(report, role, key)) for report in reports]
        cells = (f"{low:.3g} / {high:.3g}" for low, high in zip(medians, maxima, strict=True))
        print(f"| {title} | {' | '.join(cells)} |")
        axes = figure.add_subplot(1, len(PANELS), index, title=title, xlabel="relays")
        axes.loglog(relay_counts, maxima, "o-", label="maximum")
        axes.loglog(relay_counts, medians, "s--", label="median")
        axes.legend()
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
