#!/usr/bin/env python3
"""Plots the leader's load, and each relay's peers and traffic, against the number of relays.

Example: tools/scaling.py --output docs/plots/scaling.svg 10.json 100.json 1000.json

Each input is a report of `quayvox loadtest`. The same figures are printed as a Markdown table.
"""

import argparse
import json
from pathlib import Path
from statistics import median
from typing import Any

from matplotlib.figure import Figure

# The title, the role and the key in a report's `servers`.
PANELS = [
    ("Control node CPU (% of a core)", "control", "cpu_percent"),
    ("Peers per relay", "relay", "peer_count"),
    ("Datagrams/s to servers, per relay", "relay", "peer_datagrams_per_s"),
]


def read_values(report: dict[str, Any], role: str, key: str) -> list[float]:
    """Return `key` of each server of `role`."""
    return [server[key] for server in report["servers"] if server["role"] == role]


def count_relays(report: dict[str, Any]) -> int:
    """Return the number of relays in a run."""
    return len(read_values(report, "relay", "cpu_percent"))


def main() -> None:
    """Write the plot, and print the table."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+")
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    reports = sorted((json.loads(path.read_text()) for path in arguments.reports), key=count_relays)
    relay_counts = [count_relays(report) for report in reports]

    print(f"| Median / maximum | {' | '.join(f'{count:,} relays' for count in relay_counts)} |")
    print("| --- " * (len(reports) + 1) + "|")
    figure = Figure(figsize=(10, 3), layout="constrained")
    for index, (title, role, key) in enumerate(PANELS, start=1):
        medians = [median(read_values(report, role, key)) for report in reports]
        maxima = [max(read_values(report, role, key)) for report in reports]
        cells = (f"{low:,.0f} / {high:,.0f}" for low, high in zip(medians, maxima, strict=True))
        print(f"| {title} | {' | '.join(cells)} |")
        axes = figure.add_subplot(1, len(PANELS), index, title=title, xlabel="relays")
        axes.loglog(relay_counts, maxima, "o-", label="maximum")
        axes.loglog(relay_counts, medians, "s--", label="median")
        axes.legend()
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
