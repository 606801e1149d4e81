"""Checks that the rows of docs/known-issues.md and the expected failures name the same tests."""

import re
import sys
import tomllib

from check_docs import REPOSITORY, run_git

PAGE_PATH = "docs/known-issues.md"
# The first group is the name of a test. Each key is a Git pathspec.
EXPECTED_FAILURE_PATTERNS = {
    "*.rs": r'\n *#\[should_panic\(expected = "known issue:"\)\].*?fn (\w+)',
    "testing/simulator/tests/integration/known_issues.rs": r"#\[test\].*?fn (\w+)",
    "crates/console/tests/*.py": r"@pytest\.mark\.xfail.*?def (\w+)",
}


def list_expected_failures() -> set[str]:
    settings = tomllib.loads((REPOSITORY / "testing/processes/known_issues.toml").read_text())
    test_names = {case.split()[0] for case in settings["cases"]}
    for pathspec, pattern in EXPECTED_FAILURE_PATTERNS.items():
        for path in run_git("ls-files", pathspec):
            test_names.update(re.findall(pattern, (REPOSITORY / path).read_text(), re.DOTALL))
    return test_names


def parse_rows(page: str) -> dict[str, list[str]]:
    """Returns the test names of each row by its trigger.

    >>> parse_rows("| Trigger | Test |\\n| --- | --- |\\n| `x` is 0 | `a`, `b/c` |\\n| y | |")
    {'`x` is 0': ['a', 'b/c'], 'y': []}
    """
    rows = re.findall(r"^\| (?!Trigger \||--- \|)(.*?) \|(?:.*\|)?(.*)\|$", page, re.MULTILINE)
    return {trigger: re.findall(r"`(.+?)`", tests) for trigger, tests in rows}


def main() -> None:
    rows = parse_rows((REPOSITORY / PAGE_PATH).read_text())
    listed_tests = {name for test_names in rows.values() for name in test_names}
    # A missed target of speed names the file of its benchmark, which CI does not run.
    listed_tests -= set(run_git("ls-files"))
    expected_failures = list_expected_failures()
    errors = [f"{name} is not an expected failure" for name in listed_tests - expected_failures]
    errors += [
        f"the expected failure {name} has no row" for name in expected_failures - listed_tests
    ]
    errors += [f'the row "{trigger}" names no test' for trigger in rows if not rows[trigger]]
    sys.exit("\n".join(f"{PAGE_PATH}: {error}" for error in sorted(errors)) or None)


if __name__ == "__main__":
    main()
