"""Checks the licences of the crates in the quayvox binary, and prints their notices.

Example: tools/licences.py --notices > THIRD-PARTY-NOTICES
"""

import argparse
import json
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

Package = dict[str, Any]

ALLOWED_LICENCES = {
    "0BSD",
    "Apache-2.0",
    "Apache-2.0 WITH LLVM-exception",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "BSL-1.0",
    "CC0-1.0",
    "ISC",
    "MIT",
    "MPL-2.0",
    "MPL-2.0+",
    "Unicode-3.0",
    "Unlicense",
    "Zlib",
}
NOTICE_FILE_PATTERN = re.compile(r"(licen[cs]e|copying|copyright|notice|unlicense)", re.IGNORECASE)


def run_cargo(*arguments: str) -> str:
    root_directory = Path(__file__).resolve().parent.parent
    return subprocess.check_output(["cargo", *arguments, "--locked"], cwd=root_directory, text=True)


def list_linked_packages() -> list[Package]:
    command, wasm_target = ["tree", "--edges=normal", "--prefix=none"], "wasm32-unknown-unknown"
    tree = run_cargo(*command, "--package=quayvox")
    tree += run_cargo(*command, "--package=quayvox-browser", f"--target={wasm_target}")
    platforms = [f"--filter-platform={target}" for target in ["host-tuple", wasm_target]]
    linked = set(re.findall(r"^(\S+) v(\S+)", tree, re.MULTILINE))
    metadata = run_cargo("metadata", "--format-version=1", *platforms)
    return [
        package
        for package in json.loads(metadata)["packages"]
        if package["source"] and (package["name"], package["version"]) in linked
    ]


def is_allowed(expression: str) -> bool:
    """Evaluates an SPDX expression.

    >>> [is_allowed(f"(MIT {operator} GPL-3.0) AND ISC") for operator in ("OR", "/", "AND")]
    [True, True, False]
    """
    if group := re.search(r"\(([^()]*)\)", expression):
        return is_allowed(expression.replace(group[0], "MIT" if is_allowed(group[1]) else "NONE"))
    return any(
        all(licence.strip() in ALLOWED_LICENCES for licence in alternative.split(" AND "))
        for alternative in re.split(" OR |/", expression)
    )


def format_notices(packages: list[Package]) -> str:
    """Lists each crate, then each distinct notice file, those of bundled C libraries included."""
    lines = ["Quayvox includes these crates unmodified. Their source is on crates.io.", ""]
    paths_by_text = defaultdict(list)
    for package in packages:
        details = [package["license"], *package["authors"], package["repository"]]
        lines.append(f"{package['name']} {package['version']}: {', '.join(filter(None, details))}")
        directory = Path(package["manifest_path"]).parent
        for path in sorted(directory.rglob("*")):
            if NOTICE_FILE_PATTERN.match(path.name) and path.is_file() and path.suffix != ".rs":
                text = path.read_text(errors="replace").strip()
                paths_by_text[text].append(f"{package['name']}/{path.relative_to(directory)}")
    for text, paths in paths_by_text.items():
        lines += ["", "=" * 72, *paths, "=" * 72, text]
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--notices", action="store_true", help="print the licence texts")
    arguments = parser.parse_args()
    packages = list_linked_packages()
    errors = [
        f"crate {package['name']} has licence {package['license']!r}, not in ALLOWED_LICENCES"
        for package in packages
        if not is_allowed(package["license"] or "")
    ]
    if errors:
        sys.exit("\n".join(errors))
    if arguments.notices:
        print(format_notices(packages))


if __name__ == "__main__":
    main()
