#!/usr/bin/env python3
"""Runs the scenarios over several seeds, and compares the worst run with each target.

Example: tools/acceptance.py peak relay-faults limits/muster
The name `limits` selects every file of scenarios/limits.

Prints a Markdown table. The exit status is 1 if a target is missed.
"""

import argparse
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import acceptance_targets
from acceptance_targets import COMMON_TARGETS, Report, Target
from limit_targets import LIMIT_SUITES

REPOSITORY = Path(__file__).resolve().parent.parent
SUITES = acceptance_targets.SUITES | LIMIT_SUITES


def select_executor(arguments: argparse.Namespace, name: str) -> str:
    """Return the subcommand that runs the suite `name`."""
    if SUITES[name].is_always_real:
        return "loadtest"
    return "simulate" if SUITES[name].is_always_simulated else str(arguments.executor)


def run_scenario(arguments: argparse.Namespace, name: str, seed: int) -> Path:
    """Run one seed, and return the path of its report, which is absent if the run failed."""
    executor = select_executor(arguments, name)
    path: Path = arguments.output_directory / f"{executor}-{name.replace('/', '-')}.{seed}.json"
    if not arguments.no_run:
        path.unlink(missing_ok=True)
        stem, *overrides = name.split("+")
        scenario = REPOSITORY / "scenarios" / f"{stem}.toml"
        options = [f"--seed={seed}", f"--report={path}", *(f"--set={key}" for key in overrides)]
        if arguments.stray_datagrams_per_s:
            options.append(f"--stray-datagrams-per-s={arguments.stray_datagrams_per_s}")
        command = [arguments.binary, executor, scenario, *options]
        subprocess.run(command, stdout=sys.stderr, check=False)
    return path


def evaluate_target(target: Target, reports: list[Report]) -> tuple[str, bool]:
    """Return the range of the runs' figures as text, and whether every run meets `target`."""
    figures = [figure for report in reports if (figure := target.read_figure(report)) is not None]
    if not figures:
        return "no samples", False
    text = " to ".join(dict.fromkeys(f"{round(x, 3):g}" for x in (min(figures), max(figures))))
    return text, len(figures) == len(reports) and all(map(target.is_met_by, figures))


def parse_arguments() -> argparse.Namespace:
    """Parse the command line."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    defaults = [name for name, suite in SUITES.items() if suite.is_default]
    parser.add_argument("scenarios", nargs="*", default=defaults, help=", ".join(SUITES))
    parser.add_argument("--executor", choices=["loadtest", "simulate"], default="loadtest")
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "target/release/quayvox")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "output/acceptance")
    parser.add_argument("--seeds", type=int, nargs="+", help="default: 1 to the scenario's count")
    parser.add_argument("--stray-datagrams-per-s", type=int, help="to each relay of a load test")
    parser.add_argument("--no-run", action="store_true", help="read the reports of earlier runs")
    parser.add_argument("--jobs", type=int, default=1, help="simulated runs at a time")
    arguments = parser.parse_args()
    arguments.scenarios = [
        name
        for argument in arguments.scenarios
        for name in (LIMIT_SUITES if argument == "limits" else [argument])
    ]
    if unknown := set(arguments.scenarios) - SUITES.keys():
        parser.error(f"scenarios must be among {', '.join(SUITES)}, got {', '.join(unknown)}")
    return arguments


def main() -> int:
    """Print the table, and return the exit status."""
    arguments = parse_arguments()
    rows = []
    for name in arguments.scenarios:
        seeds = arguments.seeds or range(1, SUITES[name].seed_count + 1)
        job_count = arguments.jobs if select_executor(arguments, name) == "simulate" else 1
        with ThreadPoolExecutor(job_count) as pool:
            paths = list(pool.map(partial(run_scenario, arguments, name), seeds))
        reports = [json.loads(path.read_text()) for path in paths if path.exists()]
        valid_count = sum(report["valid"] for report in reports)
        are_all_valid = valid_count == len(paths)
        rows.append((f"`{name}`", "valid runs", str(len(paths)), str(valid_count), are_all_valid))
        rows.extend(
            ("", target.label, target.format_limit(), *evaluate_target(target, reports))
            for target in COMMON_TARGETS + SUITES[name].targets
        )
    print("| Scenario | Figure | Target | Measured | Result |\n| --- | --- | --- | --- | --- |")
    for *cells, is_met in rows:
        print(f"| {' | '.join(cells)} | {'met' if is_met else '**missed**'} |")
    return 0 if all(row[-1] for row in rows) else 1


if __name__ == "__main__":
    sys.exit(main())
