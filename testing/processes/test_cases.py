"""Runs each `cases/FEATURE/NAME.py` through run_case.py. Cases mostly wait, so several run at
once."""

import os
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_S = 600
SETTINGS = tomllib.loads((DIRECTORY / "known_issues.toml").read_text())
EXPECTED_FAILURES = SETTINGS["cases"] + SETTINGS["limits"]
VARIANTS, SLOW_SCRIPTS = SETTINGS["variants"], SETTINGS["slow"]
SCRIPTS = [f"{path.parent.name}/{path.stem}" for path in DIRECTORY.glob("cases/*/*.py")]


class PromiseError(AssertionError):
    """The only failure that a known issue may have. A failed set-up fails the test."""


def build_parameter(name):
    # Not strict, because some of these bugs depend on timing.
    mark = pytest.mark.xfail(name in EXPECTED_FAILURES, reason="known issue", raises=PromiseError)
    return pytest.param(name, marks=mark)


def get_start_order(name):
    script = name.split()[0]
    return SLOW_SCRIPTS.index(script) if script in SLOW_SCRIPTS else len(SLOW_SCRIPTS)


def run_case(name):
    command = ["timeout", "--kill-after=5", str(TIMEOUT_S), sys.executable]
    command += [DIRECTORY / "run_case.py", *name.split()]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


@pytest.fixture(scope="module")
def results(request):
    """Starts the selected cases, slowest first, and yields the future of each by its name."""
    items = [item for item in request.session.items if item.originalname == "test_case"]
    names = sorted((item.callspec.params["name"] for item in items), key=get_start_order)
    executor = ThreadPoolExecutor(request.config.getoption("jobs"))
    yield {name: executor.submit(run_case, name) for name in names}
    executor.shutdown(cancel_futures=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="the cases need root for mounts and firewall rules")
@pytest.mark.parametrize(
    "name", [build_parameter(name) for name in sorted({*SCRIPTS, *EXPECTED_FAILURES, *VARIANTS})]
)
def test_case(name, results):
    result = results[name].result()
    if result.returncode == 1 and "\nBUG:" in f"\n{result.stdout}":
        raise PromiseError(result.stdout)
    assert result.returncode == 0, result.stdout
