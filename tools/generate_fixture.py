"""Runs a cluster of one release, and saves what it stored for control-server's `release_tests`.

Never regenerate the file of a past release. The private keys belong to a loopback cluster whose CA
key is deleted on exit.
"""

import argparse
import gzip
import json
import math
import os
import secrets
import struct
import subprocess
import tempfile
import time
import wave
import zipfile
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

SOREN = "Søren Ågård"
CONTROL_DATA = "nodes/control-0/data"
STORED_PATTERNS = [
    "backup",
    "anna.json*",
    "device.json*",
    "nodes/*/credentials.json",
    "nodes/*/data/**/*",
]


def wait_until(description: str, is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} after 60 s")
        time.sleep(0.1)


class Cluster:
    """Keeps its files in the working directory."""

    def __init__(self, binary: Path, cleanup: ExitStack) -> None:
        self.binary, self.cleanup = binary, cleanup
        self.processes: dict[str, subprocess.Popen[str]] = {}
        options = "--data-dir=. --control-nodes=1 --relays-per-site=1 --recorders=1"
        self.start_process("dev", "dev", *options.split())
        wait_until("cluster.json", Path("cluster.json").exists)

    def start_process(self, name: str, *arguments: str) -> None:
        with open(f"{name}.log", "w") as log:
            process = subprocess.Popen(
                [self.binary, *arguments], stdin=subprocess.PIPE, stdout=log, text=True
            )
        self.processes[name] = self.cleanup.enter_context(process)
        self.cleanup.callback(process.terminate)

    def run_ctl(self, *arguments: str, stdin: str = "") -> Any:
        command = [
            str(self.binary),
            "ctl",
            "--cluster=cluster.json",
            "--json",
            "--timeout-ms=60000",
        ]
        return json.loads(
            subprocess.check_output([*command, *arguments], input=stdin, text=True) or "null"
        )

    def apply_operations(self, operations: list[dict[str, str]]) -> None:
        self.run_ctl("apply", "-", stdin=json.dumps({"operations": operations}))

    def start_headset(self, name: str) -> None:
        self.start_process(
            name, "headset", f"--credentials={name}.json", "--input=tone.wav", "--output=none"
        )
        wait_for_event(name, "ready")

    def send_command(self, headset: str, command: str) -> None:
        print(command, file=self.processes[headset].stdin, flush=True)


def wait_for_event(headset: str, event: str) -> None:
    wait_until(event, lambda: f'"event":"{event}"' in Path(f"{headset}.log").read_text())


def write_tone() -> None:
    period = [int(8000 * math.sin(index * math.pi / 60)) for index in range(120)]
    with wave.open("tone.wav", "wb") as file:
        file.setparams((1, 2, 48000, 0, "NONE", ""))
        file.writeframes(struct.pack("<120h", *period) * 400 * 120)


def create_routes(cluster: Cluster) -> None:
    run_ctl = cluster.run_ctl
    run_ctl("channel", "add", "Kran 4", "--site=site-0", "--safety-critical")
    run_ctl("channel", "add", "Gang 1", "--site=site-0", "--recorded")
    run_ctl("channel", "add", "Gang 2", "--priority")
    run_ctl("user", "add", SOREN, "--site=site-0", "--number=1001", "--badge=04A1B2C3D4")
    run_ctl("user", "add", "Anna", "--site=site-0", "--number=1002", "--badge=04FFEEDDCC")
    run_ctl("user", "add", "Mette", "--site=site-0", "--dispatcher")
    for user, channel in [
        (SOREN, "Gang 1"),
        ("Anna", "Gang 1"),
        ("Anna", "Kran 4"),
        ("Mette", "Gang 2"),
    ]:
        run_ctl("join", user, channel)
    run_ctl("device", "add", "Rack 1", "--site=site-0")
    run_ctl("device", "credentials", "Rack 1", "--output=device.json")
    run_ctl("user", "credentials", "Anna", "--output=anna.json")
    run_ctl(
        "account", "set", "mette", "--role=dispatcher", "--site=site-0", stdin="fixture password"
    )
    run_ctl("token", "add", "board", "--role=viewer")
    schedule = json.dumps({"operations": [{"op": "unmute", "user": "Mette"}]})
    run_ctl("schedule", "add", "-", "--at=2999-01-01T00:00Z", stdin=schedule)

    # The rules of these commands differ between releases.
    run_ctl("backup", "--output=earlier-backup")
    run_ctl("user", "add", "Temporary", "--badge=0400000001")
    run_ctl("restore", "earlier-backup", "--confirm")
    run_ctl("user", "add", "Removed", "--badge=0400000002")
    run_ctl("user", "remove", "Removed")
    run_ctl("user", "update", "Anna", "--badge=04FFEEDDCC")
    run_ctl("token", "add", "revoked", "--role=viewer")
    run_ctl("token", "revoke", "revoked")
    run_ctl("patch", "add", "Gang 1", "Gang 2")
    run_ctl("undo", str(run_ctl("mute", "Anna")["version"]))
    run_ctl("mute", "Mette", "--key=fixture-mute")


def use_headsets(cluster: Cluster) -> None:
    """Leaves a burst, an acknowledged emergency, an open one, and an answered call."""
    write_tone()
    cluster.start_headset("anna")
    cluster.start_headset("device")
    cluster.send_command("device", "sign-in 04A1B2C3D4")
    wait_for_event("device", "signed_in")
    for command in ["channel Gang 1", "volume 80", "lone-worker 3600", "press"]:
        cluster.send_command("anna", command)
    time.sleep(0.5)
    cluster.send_command("anna", "release")
    cluster.send_command("device", "emergency")
    wait_until("alert", lambda: cluster.run_ctl("alert", "list"))
    cluster.run_ctl("alert", "acknowledge", cluster.run_ctl("alert", "list")[0]["id"])
    cluster.send_command("device", "call Anna")
    wait_for_event("anna", "call_changed")
    cluster.send_command("anna", "answer")
    cluster.send_command("anna", "emergency")
    # Receipts leave with the statistics, every 10 s.
    time.sleep(15)


def read_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Returns the value, and the offset after it."""
    end = next(index for index in range(offset, len(data)) if data[index] < 0x80) + 1
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(data[offset:end])), end


def keep_first_segment(record: bytes) -> bytes:
    """Removes each field 1 but the first from a `SegmentsRecord`, whose segments take 32 MiB."""
    kept, offset = b"", 0
    while offset < len(record):
        length, start = read_varint(record, offset + 1)
        if offset == 0 or record[offset] >> 3 != 1:
            kept += record[offset : start + length]
        offset = start + length
    return kept


def save_archives(cluster: Cluster, output: zipfile.ZipFile) -> None:
    """Adds audit records until the node archives, and saves the archives' first segment."""
    while not (paths := sorted(Path(CONTROL_DATA).glob("audit-archive/*.csv.gz"))):
        names = [secrets.token_urlsafe(90) for _ in range(5000)]
        cluster.apply_operations([{"op": "add_user", "name": name} for name in names])
        cluster.apply_operations([{"op": "remove_user", "user": name} for name in names])
    output.write(paths[0])
    time.sleep(5)
    # 0.2.0 has no such archive.
    for path in sorted(Path(CONTROL_DATA).glob("route-archive/*.gz"))[:1]:
        output.writestr(
            str(path), gzip.compress(keep_first_segment(gzip.decompress(path.read_bytes())))
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the release's quayvox")
    parser.add_argument("output", type=Path, help="a new .zip file")
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    with ExitStack() as cleanup:
        output = cleanup.enter_context(zipfile.ZipFile(arguments.output, "x", zipfile.ZIP_DEFLATED))
        os.chdir(cleanup.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(binary, cleanup)
        create_routes(cluster)
        use_headsets(cluster)
        cluster.run_ctl("backup", "--output=backup")
        time.sleep(2)
        # The nodes still run, so these are the files of a crash: the log follows no checkpoint.
        for path in sorted(path for pattern in STORED_PATTERNS for path in Path().glob(pattern)):
            output.write(path)
        save_archives(cluster, output)


if __name__ == "__main__":
    main()
