"""The processes and disks of one `quayvox dev` cluster, and access to its API."""

import contextlib
import json
import os
import random
import select
import shutil
import signal
import ssl
import subprocess
import time
from collections.abc import Callable
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

from .history import Json

PASSWORD = "the password of each account"
PAGE_SIZE = 4096


def wait_until(condition: Callable[[], bool], description: str, timeout_s: float = 30) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(0.05)


class Node:
    """A node's process, addressed by a pidfd so that a reused pid is never signalled."""

    def __init__(self, entry: Json) -> None:
        self.entry = entry
        self.name: str = entry["name"]
        self.data_directory = Path(entry["data_dir"])
        self.stale_directory = self.data_directory.with_name("stale-data")
        self.pidfd = os.pidfd_open(entry["pid"])
        # `None` while the process is a child of `dev`, which logs its exit status.
        self.process: subprocess.Popen[bytes] | None = None

    def has_exited(self) -> bool:
        return bool(select.select([self.pidfd], [], [], 0)[0])

    def send_signal(self, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, number)

    def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        wait_until(self.has_exited, f"the exit of {self.name}")

    def save_disk(self) -> None:
        shutil.copytree(self.data_directory, self.stale_directory, dirs_exist_ok=True)

    def corrupt_disk(self, rng: random.Random, page_share: float) -> None:
        """Kill the node, and flip a bit near the start of `page_share` of its database's pages."""
        self.kill_process()
        path = self.data_directory / "state.redb"
        content = bytearray(path.read_bytes())
        for offset in range(PAGE_SIZE, len(content), PAGE_SIZE):
            if rng.random() < page_share:
                content[offset + rng.randrange(32)] ^= 1 << rng.randrange(8)
        path.write_bytes(content)

    def restore_disk(self, backup_path: Path) -> None:
        self.kill_process()
        command = [*self.entry["command"], f"--restore-disk={backup_path}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=60)

    def restart_process(self, disk_state: str) -> None:
        """Start the node. A `disk_state` of `rebooted`, `stale` or `empty` alters its disk."""
        if disk_state == "rebooted":
            shutil.rmtree(self.entry["runtime_dir"], ignore_errors=True)
        if disk_state in ("stale", "empty"):
            shutil.rmtree(self.data_directory, ignore_errors=True)
        if disk_state == "stale":
            shutil.copytree(self.stale_directory, self.data_directory)
        with self.data_directory.with_name("node.log").open("ab") as log:
            # Python ignores SIGXFSZ. A node that inherits this gets an error past RLIMIT_FSIZE.
            self.process = subprocess.Popen(
                self.entry["command"], stdout=log, stderr=log, restore_signals=False
            )
        os.close(self.pidfd)
        self.pidfd = os.pidfd_open(self.process.pid)


class Cluster:
    def __init__(self, binary: Path, directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.binary, self.directory, self.cleanup = str(binary), directory, cleanup
        self.file, self.backup_path = directory / "cluster.json", directory.with_name("backup")
        command = [self.binary, "dev", f"--data-dir={directory}", "--sites=2", "--control-nodes=5"]
        with directory.with_name("dev.log").open("wb") as log:
            process = cleanup.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        cleanup.callback(process.terminate)
        wait_until(self.file.exists, str(self.file), 60)
        description = json.loads(self.file.read_text())
        self.token: str = description["token"]
        self.tls_context = ssl.create_default_context(cadata=description["ca_certificate"])
        self.nodes = [Node(entry) for entry in description["nodes"]]
        self.controls = [node for node in self.nodes if node.entry["role"] == "control"]
        self.relays = [node for node in self.nodes if node.entry["role"] == "relay"]
        for node in self.nodes:
            cleanup.callback(node.kill_process)

    def run_ctl(self, *arguments: str) -> tuple[int, Json]:
        command = [self.binary, "ctl", "--cluster", str(self.file), "--json", *arguments]
        result = subprocess.run(command, input=PASSWORD, capture_output=True, text=True, timeout=60)
        body = json.loads(result.stdout) if result.stdout else {"message": result.stderr}
        return result.returncode, {"items": body} if isinstance(body, list) else body

    def retry_ctl(self, *arguments: str) -> Json:
        """Repeat a command with one key until it succeeds."""
        key = os.urandom(8).hex()
        for _ in range(15):
            status, body = self.run_ctl(*arguments, "--key", key)
            if status == 0:
                return body
        raise TimeoutError(f"ctl {arguments} still exits with status {status}: {body}")

    def create_connection(self, node: Node) -> HTTPSConnection:
        return HTTPSConnection(node.entry["api_address"], context=self.tls_context, timeout=2)

    def send_request(
        self,
        connection: HTTPSConnection,
        path: str,
        body: Json | None = None,
        token: str | None = None,
    ) -> tuple[int, Json]:
        """Return the HTTP status and the body. The status is 0 if there is no response."""
        headers = {"Authorization": f"Bearer {token or self.token}"}
        method, content = ("POST", json.dumps(body)) if body is not None else ("GET", None)
        try:
            connection.request(method, path, content, headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, HTTPException):
            return 0, {}
        finally:
            connection.close()

    def wait_for_recovery(self) -> None:
        """Wait until each node is healthy and has applied the version that is current now."""
        version = self.retry_ctl("audit", "--limit=1")["records"][0]["version"]

        def has_recovered() -> bool:
            return all(
                node["health"] == "healthy" and (node["applied_version"] or 0) >= version
                for node in self.retry_ctl("status")["nodes"]
            )

        wait_until(has_recovered, f"each node to be healthy at version {version}")
