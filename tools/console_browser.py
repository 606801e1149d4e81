"""Starts Chromium for the console's tests and benchmark."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from playwright.sync_api import Browser, sync_playwright


def trust_authority(home_directory: Path, certificate: str) -> None:
    """Adds the PEM `certificate` to the database that Chromium reads in `home_directory`."""
    (database := home_directory / ".pki/nssdb").mkdir(parents=True)
    command = ["certutil", "-d", f"sql:{database}"]
    subprocess.run([*command, "-N", "--empty-password"], check=True)
    options = ["-A", "-a", "-n", "quayvox", "-t", "C,,"]
    subprocess.run([*command, *options], input=certificate, text=True, check=True)


@contextmanager
def launch_browser(ca_certificate: str = "") -> Iterator[Browser]:
    path = os.environ.get("CHROMIUM") or shutil.which("chromium")
    if not path:
        raise FileNotFoundError("chromium is not on PATH; install it, or set CHROMIUM to its path")
    flags = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-sync"]
    flags += ["--no-proxy-server", "--host-resolver-rules=MAP *.example 127.0.0.1"]
    with tempfile.TemporaryDirectory() as home_directory, sync_playwright() as playwright:
        if ca_certificate:
            trust_authority(Path(home_directory), ca_certificate)
        yield playwright.chromium.launch(
            executable_path=path, args=flags, env={**os.environ, "HOME": home_directory}
        )
