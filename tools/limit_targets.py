"""Reads the targets of `scenarios/limits` from each file's `# PASS PATH OPERATOR VALUE` lines.

PATH is dotted. `list[key=value]` selects entries, and `list[first..last]` those whose `at_s` is in
that range. Every selected value must pass. `# MODE loadtest` marks a scenario that measures CPU
limits, which the simulator does not have.
"""

import re
from pathlib import Path
from typing import Any

from acceptance_targets import Bound, Report, Suite, Target

DIRECTORY = Path(__file__).resolve().parent.parent / "scenarios" / "limits"
BOUNDS: dict[str, list[Bound]] = {
    ">=": ["at least"],
    "<=": ["at most"],
    "==": ["at least", "at most"],
}


def is_selected(entry: Report, selector: str) -> bool:
    """Return whether `entry` matches `key=value` or `first..last`."""
    if "=" in selector:
        key, value = selector.split("=")
        return str(entry[key]) == value
    first, last = map(float, selector.split(".."))
    return bool(first <= entry["at_s"] <= last)


def read_worst_value(report: Report, path: str, bound: Bound) -> float | None:
    """Return the worst value that `path` selects, or None if any has no samples.

    >>> report = {"timeline": [{"at_s": 0, "x": 1}, {"at_s": 1, "x": 3}, {"at_s": 2, "x": 2}]}
    >>> [read_worst_value(report, "timeline[1..2].x", bound) for bound in BOUNDS["=="]]
    [2.0, 3.0]
    >>> read_worst_value(report, "timeline[at_s=7].x", "at most") is None
    True
    >>> read_worst_value({"silence_ms": None}, "silence_ms.max", "at most")
    0.0
    """
    values: list[Any] = [report]
    for key, selector in re.findall(r"(\w+)(?:\[([^\]]+)\])?", path):
        values = [None if value is None else value[key] for value in values]
        if selector:
            values = [entry for value in values for entry in value if is_selected(entry, selector)]
    if re.search(r"(gap|silence)_ms", path):
        values = [value or 0 for value in values]
    if not values or None in values:
        return None
    return float(min(values) if bound == "at least" else max(values))


def create_target(path: str, bound: Bound, limit: float) -> Target:
    """Return a target for each value that `path` selects."""
    return Target(f"`{path}`", lambda report: read_worst_value(report, path, bound), bound, limit)


def parse_suite(text: str) -> Suite:
    """Return the suite of the scenario file that holds `text`."""
    targets = [
        create_target(path, bound, float(limit))
        for path, operator, limit in map(str.split, re.findall(r"^# PASS (.*)", text, re.M))
        for bound in BOUNDS[operator]
        if (operator, bound, limit) != ("==", "at least", "0")
    ]
    return Suite(targets, is_default=False, is_always_real="# MODE loadtest" in text)


LIMIT_SUITES = {
    f"limits/{path.stem}": parse_suite(path.read_text())
    for path in sorted(DIRECTORY.glob("*.toml"))
}
