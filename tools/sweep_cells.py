#!/usr/bin/env python3
"""Sweeps the headsets of one simulated access point past its capacity, and plots the on-time share.

Each plot compares the default settings, repair turned off, and the roofline
(testing/harness/examples/cell_roofline.rs).

Example: tools/sweep_cells.py --output-directory docs/plots --jobs 8
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import takewhile
from pathlib import Path
from typing import Any

import matplotlib as mpl
from matplotlib.figure import Figure

REPOSITORY = Path(__file__).resolve().parent.parent
REPAIR_SWITCHES = (
    "dual_uplink",
    "uplink_nacks",
    "downlink_nacks",
    "redundancy",
    "start_copies",
    "slow_link_copies",
)
VARIANTS = {"default": [], "repair off": [f"repair.{name}=false" for name in REPAIR_SWITCHES]}
LINE_STYLES = {"default": "C0o-", "repair off": "C1.-", "roofline": "k--"}
CAPACITY_PERCENT = 99
COLUMN_COUNT = 3

Row = dict[str, Any]


@dataclass(frozen=True)
class Cell:
    """`radio` and `link` hold assignments to `[network.access_points]` and `[network.wifi]`."""

    scenario: str
    headset_counts: range
    radio: tuple[str, ...] = ()
    link: tuple[str, ...] = ()

    def get_path(self) -> Path:
        """Return the path of the scenario file."""
        return REPOSITORY / f"scenarios/cell-{self.scenario}.toml"

    def scale_groups(self, headset_count: int) -> dict[str, dict[str, float]]:
        """Return the keys of each channel group for `headset_count`. Dispatch keeps its talkers."""
        scenario = tomllib.loads(self.get_path().read_text())
        factor = headset_count / scenario["population"]["online_users"]
        groups = {}
        for group in scenario["channel_groups"]:
            group_factor = 1 if group["name"] == "dispatch" else factor
            groups[group["name"]] = {
                "member_count": headset_count,
                "channel_count": round(group["channel_count"] * group_factor),
                "active_talkers": group["active_talkers"] * group_factor,
            }
        return groups

    def format_overrides(self, headset_count: int) -> list[str]:
        """Return the `--set` assignments for `headset_count`."""
        return [
            f"population.enrolled_users={headset_count}",
            f"population.online_users={headset_count}",
            f"network.access_points.headsets_per_access_point={headset_count}",
            *(f"network.access_points.{assignment}" for assignment in self.radio),
            *(f"network.wifi.{assignment}" for assignment in self.link),
            *(
                f"channel_groups.{index}.{key}={value}"
                for index, group in enumerate(self.scale_groups(headset_count).values())
                for key, value in group.items()
            ),
        ]


CELLS = {
    "crews": Cell("crews", range(64, 161, 16)),
    "crews-mcs-1": Cell("crews", range(48, 129, 16), ("mcs=[1,1]",)),
    "crews-mcs-7": Cell("crews", range(80, 181, 20), ("mcs=[7,7]",)),
    "crews-video": Cell("crews", range(80, 161, 16), ("access_category=video",)),
    "crews-best-effort": Cell("crews", range(64, 145, 16), ("access_category=best_effort",)),
    "crews-bulk-upload": Cell("crews", range(32, 97, 16), ("bulk_upload_percent=100",)),
    "crews-2-hidden-groups": Cell("crews", range(32, 113, 16), ("hidden_groups=2",)),
    "crews-4-hidden-groups": Cell("crews", range(16, 97, 16), ("hidden_groups=4",)),
    "crews-lossy": Cell("crews-lossy", range(32, 129, 16)),
    "crews-lossy-2-ms": Cell(
        "crews-lossy", range(16, 97, 16), link=("delay_median_ms=2", "delay_p99_ms=8")
    ),
    "dispatch": Cell("dispatch", range(28, 61, 8)),
    "dispatch-mcs-1": Cell("dispatch", range(20, 53, 8), ("mcs=[1,1]",)),
    "dispatch-mcs-7": Cell("dispatch", range(36, 77, 8), ("mcs=[7,7]",)),
    "dispatch-bulk-upload": Cell("dispatch", range(12, 45, 8), ("bulk_upload_percent=100",)),
    "dispatch-lossy": Cell("dispatch-lossy", range(12, 53, 8)),
}


def measure_on_time(arguments: argparse.Namespace, cell: Cell, overrides: list[str]) -> float:
    """Return the on-time percentage of one run. Exit on a violation."""
    with tempfile.TemporaryDirectory() as output_directory:
        report_path = Path(output_directory, "report.json")
        command = [arguments.binary, "simulate", cell.get_path(), "--report", report_path]
        command += [f"--set={assignment}" for assignment in overrides]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if not report_path.exists():
            sys.exit(f"{overrides} wrote no report: {result.stderr}")
        report = json.loads(report_path.read_bytes())
    if any(report["violations"].values()):
        sys.exit(f"{overrides} has violations: {result.stdout}")
    return float(report["on_time_percent"]["all"] or 0)


def run_point(arguments: argparse.Namespace, name: str, headset_count: int) -> Row:
    """Return the mean on-time percentage of each variant, and that of the roofline."""
    cell = CELLS[name]
    overrides = [*cell.format_overrides(headset_count), f"duration_s={arguments.duration_s}"]
    percents = {
        variant: statistics.fmean(
            measure_on_time(arguments, cell, [*overrides, *switches, f"seed={seed}"])
            for seed in arguments.seeds
        )
        for variant, switches in VARIANTS.items()
    }
    dispatch_talkers = cell.scale_groups(headset_count).get("dispatch", {}).get("active_talkers", 0)
    command = [str(REPOSITORY / "target/debug/examples/cell_roofline")]
    command += [str(headset_count), str(dispatch_talkers), *cell.radio]
    percents["roofline"] = float(subprocess.check_output(command))
    rounded = {variant: round(percent, 2) for variant, percent in percents.items()}
    return {"cell": name, "headset_count": headset_count, **rounded}


def write_plot(path: Path, results: dict[str, list[Row]]) -> None:
    """Write one panel for each cell, as SVG."""
    row_count = -(-len(results) // COLUMN_COUNT)
    figure = Figure(figsize=(11, 2.4 * row_count), layout="constrained")
    for index, (name, rows) in enumerate(results.items(), start=1):
        axes = figure.add_subplot(row_count, COLUMN_COUNT, index, title=name, ylim=(-3, 103))
        for variant, style in LINE_STYLES.items():
            percents = [row[variant] for row in rows]
            axes.plot(CELLS[name].headset_counts, percents, style, label=variant)
        axes.set_xticks(CELLS[name].headset_counts)
        axes.grid(alpha=0.3)
    figure.supxlabel("Headsets on one access point")
    figure.supylabel("On-time share (%)")
    figure.axes[0].legend(fontsize="small")
    with mpl.rc_context({"svg.fonttype": "none", "svg.hashsalt": "sweep"}):
        figure.savefig(path, metadata={"Date": None})


def format_summary(name: str, rows: list[Row]) -> str:
    """Return each variant's capacity, and the most that repair lowers the on-time share."""

    def find_capacity(variant: str) -> int:
        met_rows = takewhile(lambda row: row[variant] >= CAPACITY_PERCENT, rows)
        return max((int(row["headset_count"]) for row in met_rows), default=0)

    capacities = ", ".join(f"{variant} {find_capacity(variant)}" for variant in LINE_STYLES)
    deficit = max(0, *(row["repair off"] - row["default"] for row in rows))
    return f"{name}: headsets: {capacities}; at most {deficit:.1f} points below repair off"


def parse_arguments() -> argparse.Namespace:
    """Parse and validate the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cells", nargs="*", default=list(CELLS), help=", ".join(CELLS))
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "target/release/quayvox")
    parser.add_argument("--jobs", type=int, default=1, help="number of concurrent runs")
    parser.add_argument("--seeds", type=int, nargs="+", default=[201, 202, 203])
    parser.add_argument("--duration-s", type=int, default=30)
    arguments = parser.parse_args()
    if unknown_names := set(arguments.cells) - set(CELLS):
        parser.error(f"cells must be among {', '.join(CELLS)}, got {sorted(unknown_names)}")
    if not arguments.binary.is_file():
        parser.error(f"--binary {arguments.binary} does not exist; run `make build`")
    return arguments


def main() -> None:
    """Write `sweep-cells.svg` and `sweep-cells.jsonl`, and print each cell's capacity."""
    arguments = parse_arguments()
    build_command = ["cargo", "build", "--quiet", "--workspace", "--example", "cell_roofline"]
    subprocess.run(build_command, cwd=REPOSITORY, check=True)
    results = {}
    with ThreadPoolExecutor(arguments.jobs) as pool:
        pending = {
            name: pool.map(partial(run_point, arguments, name), CELLS[name].headset_counts)
            for name in arguments.cells
        }
        for name, rows in pending.items():
            results[name] = list(rows)
            print(format_summary(name, results[name]), flush=True)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    path = arguments.output_directory / "sweep-cells.svg"
    write_plot(path, results)
    lines = (json.dumps(row) + "\n" for cell_rows in results.values() for row in cell_rows)
    path.with_suffix(".jsonl").write_text("".join(lines))


if __name__ == "__main__":
    main()
