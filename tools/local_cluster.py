"""Drives a local cluster and its headsets."""

import json
import os
import signal
import ssl
import subprocess
import time
import urllib.request
from array import array
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parents[1]
QUAYVOX = os.environ.get("QUAYVOX", str(REPOSITORY / "target/debug/quayvox"))
TIMEOUT_S = 40.0

Value = TypeVar("Value")


def wait_until(condition: Callable[[], Value | None], timeout_s: float = TIMEOUT_S) -> Value:
    """Returns the first truthy result of `condition`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition is still false after timeout_s={timeout_s}")
        time.sleep(0.02)
    return result


@contextmanager
def run_process(*arguments: str | Path, **options: Any) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(arguments, text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def pause_processes(*process_ids: int) -> Iterator[None]:
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


class Headset:
    """A `quayvox headset` process."""

    def __init__(self, process: subprocess.Popen[str], event_path: Path) -> None:
        self.process = process
        self.event_path = event_path

    def read_audio(self) -> Sequence[int]:
        """Returns the 48 kHz samples that the headset has played."""
        return array("h", self.event_path.with_suffix(".pcm").read_bytes())

    def send_command(self, command: str) -> None:
        print(command, file=self.process.stdin, flush=True)

    def find_events(self, name: str, **fields: object) -> list[dict[str, Any]]:
        expected = {"event": name, **fields}
        events = map(json.loads, self.event_path.read_bytes().split(b"\n")[:-1])
        return [event for event in events if expected.items() <= event.items()]


class Cluster:
    """The running cluster that `directory`/cluster.json describes."""

    def __init__(self, directory: Path) -> None:
        file = json.loads((directory / "cluster.json").read_bytes())
        self.directory = directory
        self.token: str = file["token"]
        self.nodes: list[dict[str, Any]] = file["nodes"]
        self.control_nodes = [node for node in self.nodes if node["role"] == "control"]
        self.url = f"https://{self.control_nodes[0]['api_address']}"
        self.tls_context = ssl.create_default_context(cadata=file["ca_certificate"])

    def open_request(self, path: str, body: object = None) -> Any:
        data = body if isinstance(body, bytes | None) else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        request = urllib.request.Request(self.url + path, data, headers)
        return urllib.request.urlopen(request, timeout=TIMEOUT_S, context=self.tls_context)

    def fetch_bytes(self, path: str, body: object = None) -> bytes:
        with self.open_request(path, body) as response:
            return bytes(response.read())

    def call_api(self, path: str, body: object = None) -> Any:
        return json.loads(self.fetch_bytes(path, body))

    def run_ctl(self, *arguments: str, standard_input: str = "") -> Any:
        """Unlike `call_api`, this retries during an election."""
        return json.loads(self.capture_ctl_output(*arguments, standard_input=standard_input))

    def capture_ctl_output(self, *arguments: str, standard_input: str = "") -> str:
        options = ["--json", f"--timeout-ms={TIMEOUT_S * 1000:.0f}"]
        command = [QUAYVOX, "ctl", f"--cluster={self.directory}/cluster.json", *options, *arguments]
        return subprocess.check_output(command, input=standard_input, text=True)

    def apply_operations(self, *operations: dict[str, Any]) -> None:
        self.run_ctl("apply", "-", standard_input=json.dumps({"operations": operations}))

    @contextmanager
    def run_headset(
        self,
        user: str,
        enrolment_token: str = "",
        microphone: Path | str = "none",
        prefix: Sequence[str] = (),
    ) -> Iterator[Headset]:
        """Enrols a headset, starts it behind `prefix`, and waits until it has connected."""
        token = enrolment_token or self.run_ctl("user", "enrol", user)["token"]
        credentials = f"--credentials={self.directory / user}.json"
        subprocess.check_output([QUAYVOX, "headset", "enrol", token, credentials])
        devices = [f"--input={microphone}", "--output=-"]
        command = [*prefix, QUAYVOX, "headset", credentials, *devices]
        event_path = self.directory / f"{user}.events"
        with (
            event_path.open("w") as events,
            event_path.with_suffix(".pcm").open("wb") as audio,
            run_process(*command, stdin=subprocess.PIPE, stdout=audio, stderr=events) as process,
        ):
            headset = Headset(process, event_path)
            wait_until(lambda: headset.find_events("ready"))
            yield headset


@contextmanager
def run_cluster(directory: Path, *options: str, binary: str = QUAYVOX) -> Iterator[Cluster]:
    # A previous run's file would end the wait below too early.
    (directory / "cluster.json").unlink(missing_ok=True)
    # The nodes inherit Python's ignored SIGXFSZ, so a file size limit makes their writes fail.
    command = [binary, "dev", f"--data-dir={directory}", *options]
    with run_process(*command, stdout=subprocess.DEVNULL, restore_signals=False):
        wait_until((directory / "cluster.json").exists)
        yield Cluster(directory)
