#!/usr/bin/env python3
"""Shows that the checkers can fail: seeds each bug into a copy of the source, and simulates it."""

import argparse
import re
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import NotRequired, TypedDict

ROOT = Path(__file__).resolve().parent.parent
COPY_DIRECTORY = ROOT / "target" / "seeded-bugs"


class Edit(TypedDict):
    file: str
    old: str
    new: str


class Bug(TypedDict):
    name: str
    violations: list[str]
    min_seed_count: NotRequired[int]
    edits: list[Edit]


def check_edits(bugs: list[Bug]) -> None:
    """Exit unless the `old` text of each edit occurs exactly once in its file."""
    errors = [
        f"{bug['name']}: {edit['file']} has {edit['old']!r} {match_count} times, expected once"
        for bug in bugs
        for edit in bug["edits"]
        if (match_count := (ROOT / edit["file"]).read_text().count(edit["old"])) != 1
    ]
    if errors:
        sys.exit("\n".join([*errors, "update tools/seeded_bugs.toml"]))


def copy_source() -> None:
    COPY_DIRECTORY.mkdir(parents=True, exist_ok=True)
    paths = ["Cargo.toml", "Cargo.lock", "crates", "testing", "scenarios"]
    subprocess.run(["cp", "-R", *paths, COPY_DIRECTORY], cwd=ROOT, check=True)


def build_with_edits(edits: list[Edit]) -> None:
    originals = {edit["file"]: (COPY_DIRECTORY / edit["file"]).read_text() for edit in edits}
    for edit in edits:
        path = COPY_DIRECTORY / edit["file"]
        path.write_text(path.read_text().replace(edit["old"], edit["new"]))
    command = ["cargo", "build", "--package", "quayvox", "--target-dir", "target"]
    build = subprocess.run(command, cwd=COPY_DIRECTORY, capture_output=True, text=True)
    if build.returncode != 0:
        sys.exit(build.stderr)
    for name, text in originals.items():
        (COPY_DIRECTORY / name).write_text(text)


def count_detections(violations: list[str], seed_count: int) -> dict[str, int]:
    """Return the number of seeds that report each kind in `violations`."""
    command = [str(COPY_DIRECTORY / "target/debug/quayvox"), "simulate", f"--random={seed_count}"]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    return {kind: len(re.findall(rf"^seed .* {kind}: ", output, re.M)) for kind in violations}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed-count", type=int, default=1000)
    parser.add_argument("--only", default="", help="text in the names of the bugs to seed")
    parser.add_argument("--check", action="store_true", help="only check that each edit applies")
    arguments = parser.parse_args()
    bugs: list[Bug] = tomllib.loads((ROOT / "tools/seeded_bugs.toml").read_text())["bugs"]
    check_edits(bugs)
    if arguments.check:
        return 0
    copy_source()
    is_success = True
    for bug in bugs:
        if arguments.only not in bug["name"]:
            continue
        build_with_edits(bug["edits"])
        seed_count = max(arguments.seed_count, bug.get("min_seed_count", 0))
        counts = count_detections(bug["violations"], seed_count)
        is_success &= all(counts.values())
        details = ", ".join(f"{kind} in {count}" for kind, count in counts.items())
        print(f"{bug['name']}: {details} of {seed_count} seeds", flush=True)
    return 0 if is_success else 1


if __name__ == "__main__":
    sys.exit(main())
