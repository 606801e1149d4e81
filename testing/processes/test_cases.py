"""Runs each script `cases/AREA/NAME.py` on real processes, in its own network namespace.

A script exits with 0 if the product behaves as promised, with 1 and a line `BUG: ...` if it does
not, and with 2 if its set-up failed. With `--control`, it omits the trigger. It needs root.
"""

import os
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
BUILD_DIRECTORY = DIRECTORY.parents[1] / "target/debug"
TIMEOUT_S = 600
SETTINGS = tomllib.loads((DIRECTORY / "known_issues.toml").read_text())
KNOWN_ISSUES, VARIANTS = SETTINGS["cases"], SETTINGS["variants"]
CASE_NAMES = [f"{path.parent.name}/{path.stem}" for path in DIRECTORY.glob("cases/*/*-*.py")]
CASE_NAMES += [f"clients/random-faults --seed {seed}" for seed in (2, 3, 4)]


class PromiseError(AssertionError):
    """The only failure that a known issue may have. A failed set-up fails the test."""


def build_parameter(name):
    # Not strict, because some of these bugs depend on timing.
    mark = pytest.mark.xfail(name in KNOWN_ISSUES, reason="known issue", raises=PromiseError)
    return pytest.param(name, marks=mark)


@pytest.mark.skipif(os.geteuid() != 0, reason="the cases need root for mounts and firewall rules")
@pytest.mark.parametrize(
    "name", [build_parameter(name) for name in sorted({*CASE_NAMES, *KNOWN_ISSUES, *VARIANTS})]
)
def test_case(name):
    script_name, *options = name.split()
    environment = {
        "QUAYVOX": str(BUILD_DIRECTORY / "quayvox"),
        "QUAYVOX_LIBRARY": str(BUILD_DIRECTORY / "deps/libquayvox_ffi.so"),
        **os.environ,
    }
    command = ["timeout", "--kill-after=5", str(TIMEOUT_S), "unshare", "--net"]
    command += ["sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command += [sys.executable, DIRECTORY / f"cases/{script_name}.py", *options]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    output = result.stdout + result.stderr
    if result.returncode == 1 and "BUG:" in result.stdout:
        raise PromiseError(output)
    assert result.returncode == 0, output
