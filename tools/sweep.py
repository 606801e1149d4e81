#!/usr/bin/env python3
"""Sweeps one scenario key at a time, and plots the on-time share against the link's limit.

Example: tools/sweep.py --output-directory docs/plots --jobs 6 loss burst
"""

import argparse
import json
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, fields
from functools import partial
from pathlib import Path
from typing import Any

import matplotlib as mpl
from link_limit import Link, estimate_limit_percent
from matplotlib.figure import Figure

REPOSITORY = Path(__file__).resolve().parent.parent
RELATIONS = {"on_site": ("on site", "#0b62b8"), "cross_site": ("between sites", "#b85400")}

Row = dict[str, Any]


@dataclass(frozen=True)
class Sweep:
    """`overrides` are `--set` assignments, formatted with the fields of `format_overrides`."""

    label: str
    values: list[float]
    overrides: list[str]
    is_logarithmic: bool = False

    def format_overrides(self, value: float, scenario: dict[str, Any]) -> list[str]:
        """Return the assignments for one point of the sweep."""
        values = {
            "value": value,
            "wan_p99_ms": value * 4 / 3,
            "half_of_users": scenario["population"]["online_users"] // 2,
        }
        group_indexes = range(len(scenario["channel_groups"]))
        assignments = {
            template.format(group=group_index, **values)
            for template in self.overrides
            for group_index in group_indexes
        }
        return sorted(assignments)


SWEEPS = {
    "loss": Sweep(
        "Wi-Fi loss on each leg (%)",
        [0, 1, 2, 5, 10, 15, 20],
        ["network.wifi.loss_percent={value}"],
    ),
    "burst": Sweep(
        "mean Wi-Fi outage (ms)",
        [0, 5, 10, 20, 40, 100, 200],
        ["network.wifi.loss_burst_ms={value}"],
    ),
    "jitter": Sweep(
        "Wi-Fi delay p99 (ms)",
        [4, 8, 16, 30, 50, 100, 200],
        ["network.wifi.delay_p99_ms={value}"],
        is_logarithmic=True,
    ),
    "wan": Sweep(
        "median WAN delay (ms)",
        [5, 15, 40, 60, 80, 100, 120],
        ["network.wan.delay_median_ms={value}", "network.wan.delay_p99_ms={wan_p99_ms}"],
    ),
    "device": Sweep(
        "device delay (ms)", [0, 2.5, 5, 7.5, 10], ["population.device_delay_ms={value}"]
    ),
    "spurt": Sweep(
        "spurt length (s); the last spans the run",
        [0.3, 1, 3, 10, 100],
        [
            "channel_groups.{group}.spurt_median_s={value}",
            "channel_groups.{group}.spurt_p99_s={value}",
        ],
        is_logarithmic=True,
    ),
    "roam": Sweep(
        "roam of half of the headsets within 1 s (s)",
        [0.05, 0.2, 0.5, 1, 2, 5],
        [
            (
                "events=[{{at_s=2, action='roam_headsets', count={half_of_users}, over_s=1,"
                " for_s={value}}}]"
            )
        ],
        is_logarithmic=True,
    ),
}


def estimate_limits(scenario: dict[str, Any]) -> dict[str, float]:
    """Return the link's limit for each site relation."""
    wifi, wan = (
        Link(**{field.name: scenario["network"][name][field.name] for field in fields(Link)})
        for name in ("wifi", "wan")
    )
    device_delay_ms = scenario["population"]["device_delay_ms"]
    return {
        "on_site": estimate_limit_percent([wifi, wifi], 60, device_delay_ms),
        "cross_site": estimate_limit_percent([wifi, wan, wifi], 150, device_delay_ms),
    }


def run_point(arguments: argparse.Namespace, sweep: Sweep, value: float) -> Row:
    """Run the scenario once with `value`, and return its figures."""
    scenario = tomllib.loads(arguments.scenario.read_text(encoding="utf-8-sig"))
    overrides = arguments.overrides + sweep.format_overrides(value, scenario)
    with tempfile.TemporaryDirectory() as output_directory:
        report_path = Path(output_directory, "report.json")
        command = [arguments.binary, arguments.executor, arguments.scenario]
        command += ["--report", report_path, "--history", output_directory]
        command += [f"--set={assignment}" for assignment in overrides]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if not report_path.exists():
            sys.exit(f"{sweep.label} = {value} wrote no report: {result.stderr}")
        report = json.loads(report_path.read_bytes())
        run = json.loads(Path(output_directory, "run.json").read_bytes())
    names = ("on_time_percent", "delay_ms", "datagrams_per_pair", "roam_recovery_ms")
    return {
        "value": value,
        "is_success": result.returncode == 0,
        "limit_percent": estimate_limits(run["scenario"]),
        **{name: report[name] for name in names},
    }


def write_plot(path: Path, sweep: Sweep, rows: list[Row]) -> None:
    """Write the on-time share, the median delay and the datagram cost side by side, as SVG."""
    figure = Figure(figsize=(11, 3.2), layout="constrained")
    share_axes, delay_axes, cost_axes = (figure.add_subplot(1, 3, index) for index in (1, 2, 3))
    for relation, (label, color) in RELATIONS.items():
        shares = [row["on_time_percent"][relation] for row in rows]
        limits = [row["limit_percent"][relation] for row in rows]
        delays = [(row["delay_ms"][relation] or {"p50": None})["p50"] for row in rows]
        share_axes.plot(sweep.values, shares, "o-", color=color, label=label)
        share_axes.plot(sweep.values, limits, "--", color=color, label=f"link's limit {label}")
        delay_axes.plot(sweep.values, delays, "o-", color=color)
    cost_axes.plot(sweep.values, [row["datagrams_per_pair"] for row in rows], "o-", color="#4a5566")
    titles = ("On-time share (%)", "Median delay (ms)", "Wi-Fi datagrams per pair")
    for axes, title in zip(figure.axes, titles, strict=True):
        axes.set(title=title, xlabel=sweep.label)
        axes.grid(alpha=0.3)
        axes.ticklabel_format(axis="y", useOffset=False)
        if sweep.is_logarithmic:
            axes.set_xscale("log")
            axes.set_xticks(sweep.values, [f"{value:g}" for value in sweep.values])
            axes.minorticks_off()
    cost_axes.set_ylim(bottom=0, top=1.1 * cost_axes.get_ylim()[1])
    share_axes.legend(fontsize="small")
    with mpl.rc_context({"svg.fonttype": "none", "svg.hashsalt": "sweep"}):
        figure.savefig(path, metadata={"Date": None})


def parse_arguments() -> argparse.Namespace:
    """Parse and validate the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sweeps", nargs="*", default=list(SWEEPS), help=", ".join(SWEEPS))
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--scenario", type=Path, default=REPOSITORY / "scenarios/sweep.toml")
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "target/release/quayvox")
    parser.add_argument("--executor", choices=["simulate", "loadtest"], default="simulate")
    parser.add_argument("--jobs", type=int, default=1, help="number of concurrent runs")
    parser.add_argument("--set", dest="overrides", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.sweeps) - set(SWEEPS):
        parser.error(f"sweeps must be among {', '.join(SWEEPS)}, got {sorted(unknown_names)}")
    if not arguments.binary.is_file():
        parser.error(f"--binary {arguments.binary} does not exist; run `make build`")
    return arguments


def main() -> int:
    """Write `sweep-NAME.svg` and `sweep-NAME.jsonl` per sweep; return 1 if any run failed."""
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    failure_count = 0
    with ProcessPoolExecutor(arguments.jobs) as pool:
        results = {
            name: pool.map(partial(run_point, arguments, SWEEPS[name]), SWEEPS[name].values)
            for name in arguments.sweeps
        }
        for name, result in results.items():
            rows = list(result)
            path = arguments.output_directory / f"sweep-{name}.svg"
            write_plot(path, SWEEPS[name], rows)
            path.with_suffix(".jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
            for row in rows:
                failure_count += not row["is_success"]
                print(
                    f"{name} {row['value']:g}: {row['on_time_percent']['on_site'] or 0:.3f}%"
                    f" on site (limit {row['limit_percent']['on_site']:.3f}%),"
                    f" {row['datagrams_per_pair'] or 0:.2f} datagrams per pair"
                    f"{'' if row['is_success'] else '; INVALID RUN OR VIOLATION'}",
                    flush=True,
                )
    return min(failure_count, 1)


if __name__ == "__main__":
    sys.exit(main())
