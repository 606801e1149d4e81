#!/usr/bin/env python3
"""Times the control group at one size: 5 control nodes and 4 sites of 2 relays, on loopback.

Prints each figure as it is measured, and then all of them as one line of JSON.
"""

import argparse
import http.client
import itertools
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
import urllib.request
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from local_cluster import QUAYVOX, Cluster, run_cluster, run_process, wait_until

SITE_COUNT = 4
MAX_USER_COUNT = 200_000
CREDENTIALS_PER_REQUEST = 5000
RATE_PROCESS_COUNT = 6
RATE_THREAD_COUNT = 16
RATE_DURATION_S = 3
# Of each 256 users, this many make the measured changes, and the others fill the large channel.
RATE_CLIENT_COUNT = RATE_PROCESS_COUNT * RATE_THREAD_COUNT
# Mutes continue this long after a large change, through the compactions that it causes.
SETTLING_TIME_S = 2.0
STEPS = ["roster", "rate", "restart", "restore", "limit"]


def format_user_name(index: int) -> str:
    return f"Worker {index * 7919 % 1_000_003:07d} Hansen"


def encode_change(operations: list[dict[str, Any]]) -> bytes:
    return json.dumps({"key": str(uuid.uuid4()), "operations": operations}).encode()


class Client:
    """One connection to one control node."""

    def __init__(self, cluster: Cluster, node_index: int) -> None:
        address = cluster.control_nodes[node_index % len(cluster.control_nodes)]["api_address"]
        self.connection = http.client.HTTPSConnection(address, context=cluster.tls_context)
        self.headers = {"Authorization": f"Bearer {cluster.token}"}

    def send_request(self, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        self.connection.request("GET" if body is None else "POST", path, body, self.headers)
        response = self.connection.getresponse()
        return response.status, response.read()

    def apply_operation(self, **operation: str) -> tuple[int, bytes]:
        return self.send_request("/v1/changes", encode_change([operation]))

    def measure_effect_time(self, **operation: str) -> float:
        """Returns the seconds from request to effect; infinity if the change fails."""
        started_at = time.monotonic()
        status, body = self.apply_operation(**operation)
        if status == 200:
            path = f"/v1/changes/{json.loads(body)['version']}/effect?wait_ms=20000"
            status, body = self.send_request(path)
        if status == 200 and json.loads(body)["in_effect"]:
            return time.monotonic() - started_at
        print(operation, status, body[:300])
        return float("inf")


def count_changes(directory: Path, channel: str, user_count: int, first_client: int) -> list[int]:
    """Joins and leaves `channel` from several threads. Returns the status of each change."""
    cluster = Cluster(directory)

    def run_client(client_index: int) -> list[int]:
        client, statuses = Client(cluster, client_index), []
        deadline = time.monotonic() + RATE_DURATION_S
        for index in itertools.cycle(range(client_index, user_count, 256)):
            for kind in ("join", "leave"):
                user = format_user_name(index)
                statuses.append(client.apply_operation(op=kind, user=user, channel=channel)[0])
            if time.monotonic() > deadline:
                break
        return statuses

    with ThreadPoolExecutor(RATE_THREAD_COUNT) as pool:
        clients = range(first_client, first_client + RATE_THREAD_COUNT)
        return list(itertools.chain.from_iterable(pool.map(run_client, clients)))


class Benchmark:
    def __init__(self, cluster: Cluster, user_count: int, processes: ExitStack) -> None:
        self.cluster = cluster
        self.user_count = user_count
        self.channel_count = min(user_count // 10, 19_000)
        self.processes = processes
        self.nodes = {node["name"]: node for node in cluster.nodes}
        self.figures: dict[str, float] = {}

    def record_figure(self, name: str, value: float) -> None:
        self.figures[name] = round(value, 2)
        print(name, self.figures[name], flush=True)

    def build_roster(self, shift: int) -> bytes:
        rows = (
            f"{format_user_name(index)};site-{index % SITE_COUNT};"
            f"Crew {(index + shift) % self.channel_count}\n"
            for index in range(self.user_count)
        )
        return ("Name;Site;Channel\n" + "".join(rows)).encode()

    def measure_request(
        self, name: str, path: str, body: bytes | None, muted_users: list[str], status: int = 200
    ) -> bytes:
        """Times one request, and the slowest of the mutes that another client makes meanwhile."""

        def send_request() -> tuple[int, bytes, float]:
            started_at = time.monotonic()
            response = Client(self.cluster, 0).send_request(path, body)
            duration_s = time.monotonic() - started_at
            time.sleep(SETTLING_TIME_S)
            return *response, duration_s

        client, slowest_s = Client(self.cluster, 1), 0.0
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(send_request)
            for user in itertools.takewhile(
                lambda _: not future.done(), itertools.cycle(muted_users)
            ):
                for kind in ("mute", "unmute"):
                    slowest_s = max(slowest_s, client.measure_effect_time(op=kind, user=user))
        actual_status, response, duration_s = future.result()
        self.record_figure(f"{name}_s", duration_s)
        if muted_users:
            self.record_figure(f"{name}_mute_ms", slowest_s * 1e3)
        if actual_status != status:
            print(response[:300])
            self.record_figure(f"{name}_status", actual_status)
        return response

    def load_users(self) -> None:
        channels = (
            {"op": "add_channel", "name": f"Crew {index}", "site": f"site-{index % SITE_COUNT}"}
            for index in range(self.channel_count)
        )
        operations = [
            {"op": "add_user", "name": "probe"},
            *({"op": "add_channel", "name": name} for name in ("small", "large")),
            *channels,
        ]
        wait_until(lambda: Client(self.cluster, 0).send_request("/readyz")[0] == 200)
        self.cluster.call_api("/v1/changes", encode_change(operations))
        path = "/v1/rosters/apply?create_users=true"
        self.measure_request("import", path, self.build_roster(0), ["probe"])

    def enrol_headsets(self) -> None:
        users = [format_user_name(index) for index in range(self.user_count)]
        for start in range(0, self.user_count, CREDENTIALS_PER_REQUEST):
            body = {"key": str(start), "users": users[start : start + CREDENTIALS_PER_REQUEST]}
            self.cluster.fetch_bytes("/v1/credentials", body)

    def measure_rosters(self) -> None:
        """Each roster moves every user, including those who are muted meanwhile."""
        users = [format_user_name(index) for index in range(0, self.user_count, 97)]
        for number in (1, 2):
            roster = self.build_roster(number * SITE_COUNT)
            self.measure_request(f"roster_{number}", "/v1/rosters/apply", roster, users)

    def measure_rates(self) -> None:
        joins = [
            {"op": "join", "user": format_user_name(index), "channel": "large", "listen_only": True}
            for index in range(self.user_count)
            if index % 256 >= RATE_CLIENT_COUNT
        ]
        self.measure_request("joins", "/v1/changes", encode_change(joins), ["probe"])
        for channel in ("small", "large"):
            arguments = [
                (self.cluster.directory, channel, self.user_count, first_client)
                for first_client in range(0, RATE_CLIENT_COUNT, RATE_THREAD_COUNT)
            ]
            with multiprocessing.get_context("fork").Pool(RATE_PROCESS_COUNT) as pool:
                started_at = time.monotonic()
                statuses = list(itertools.chain(*pool.starmap(count_changes, arguments)))
                duration_s = time.monotonic() - started_at
            self.record_figure(f"{channel}_channel_per_s", statuses.count(200) / duration_s)
            if failure_count := len(statuses) - statuses.count(200):
                self.record_figure(f"{channel}_channel_failures", failure_count)

    def record_peak_memory(self, label: str, role: str) -> None:
        statuses = (
            Path(f"/proc/{node['pid']}/status").read_text()
            for node in self.cluster.nodes
            if node["role"] == role
        )
        sizes_kb = (int(status.split("VmHWM:")[1].split()[0]) for status in statuses)
        self.record_figure(f"{label}_peak_mb", max(sizes_kb) // 1024)

    def restart_node(self, name: str, is_empty: bool, is_ready: Callable[[], bool]) -> None:
        def poll_readiness() -> bool:
            with suppress(OSError, http.client.HTTPException):
                return is_ready()
            return False

        node = self.nodes[name]
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.3)
        for key in ("data_dir", "runtime_dir") if is_empty else ():
            shutil.rmtree(node[key])
        started_at = time.monotonic()
        process = run_process(*node["command"], stderr=subprocess.DEVNULL)
        node["pid"] = self.processes.enter_context(process).pid
        wait_until(poll_readiness)
        label = f"{node['role']}_{'empty_' if is_empty else ''}restart"
        self.record_figure(f"{label}_s", time.monotonic() - started_at)

    def measure_restarts(self) -> None:
        version = self.cluster.call_api("/v1/status")["version"]
        config = tomllib.loads((self.cluster.directory / "nodes/relay-3-1/node.toml").read_text())

        def is_control_ready() -> bool:
            return Client(self.cluster, 4).send_request("/readyz")[0] == 200

        def is_relay_current() -> bool:
            with urllib.request.urlopen(f"http://{config['monitoring_listen']}/status") as response:
                status = json.load(response)
            return bool(status["is_current"] and status["revision"]["version"] >= version)

        for is_empty in (False, True):
            self.restart_node("control-4", is_empty, is_control_ready)
            self.restart_node("relay-3-1", is_empty, is_relay_current)

    def measure_restore(self) -> None:
        """The restore moves every user, brings back one in ten, and reverts edits of channels."""
        backup = self.measure_request("backup", "/v1/backup", None, ["probe"])
        self.cluster.call_api("/v1/rosters/apply", self.build_roster(3 * SITE_COUNT))
        removed_users = (format_user_name(index) for index in range(0, self.user_count, 10))
        operations: list[dict[str, Any]] = [
            *({"op": "remove_user", "user": user} for user in removed_users),
            {"op": "remove_channel", "channel": "Crew 0"},
            {"op": "update_channel", "channel": "Crew 1", "name": "Crew 0"},
            {"op": "add_patch", "channels": ["Crew 2", "Crew 3"]},
            {"op": "add_channel", "name": "Later"},
        ]
        self.cluster.call_api("/v1/changes", encode_change(operations))
        time.sleep(SETTLING_TIME_S)
        self.measure_request("restore", "/v1/restore?confirmed=true&key=restore", backup, ["probe"])

    def measure_refusal(self) -> None:
        """Adds one user more than the limit allows."""
        count = MAX_USER_COUNT - self.user_count
        users = [{"op": "add_user", "name": f"Excess {index}"} for index in range(count)]
        body = encode_change(users)
        print(self.measure_request("refusal", "/v1/changes", body, ["probe"], 400).decode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--users", type=int, default=90_000, help="one more is added")
    parser.add_argument("--headsets", action="store_true", help="enrol one for each user")
    parser.add_argument("--binary", default=QUAYVOX)
    parser.add_argument("--steps", nargs="*", choices=STEPS, default=STEPS)
    arguments = parser.parse_args()
    options = ["--sites", str(SITE_COUNT), "--control-nodes", "5"]
    with (
        tempfile.TemporaryDirectory(prefix="control-benchmark-") as directory,
        run_cluster(Path(directory), *options, binary=arguments.binary) as cluster,
        ExitStack() as processes,
    ):
        benchmark = Benchmark(cluster, arguments.users, processes)
        benchmark.load_users()
        if arguments.headsets:
            benchmark.enrol_headsets()
        if "roster" in arguments.steps:
            benchmark.measure_rosters()
        if "rate" in arguments.steps:
            benchmark.measure_rates()
        for role in ("control", "relay"):
            benchmark.record_peak_memory(role, role)
        if "restart" in arguments.steps:
            benchmark.measure_restarts()
        if "restore" in arguments.steps:
            benchmark.measure_restore()
        if "limit" in arguments.steps:
            benchmark.measure_refusal()
    print(json.dumps(benchmark.figures))


if __name__ == "__main__":
    main()
