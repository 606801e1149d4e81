#!/usr/bin/env python3
"""Does each routine job of docs/operations.md on a local cluster that carries `peak`.

The exit status is 1 if the run is invalid, breaks a promise, or is less than 99.9% on time.
QUAYVOX names the binary.
"""

import argparse
import json
import os
import re
import select
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from local_cluster import QUAYVOX, REPOSITORY, Cluster, run_cluster, run_process, wait_until

MIN_ON_TIME_PERCENT = 99.9
# Separates the start of speech from the first job in the report's timeline.
LEAD_IN_S = 5
# The servers get a third of these, and the headsets the rest.
CPUS = sorted(os.sched_getaffinity(0))


def find_free_port() -> int | None:
    """Return a port that is free for both UDP and TCP, or None if this attempt found none."""
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket, suppress(OSError):
        udp_socket.bind(("127.0.0.1", 0))
        with socket.create_server(udp_socket.getsockname()):
            return int(udp_socket.getsockname()[1])
    return None


class Operator:
    """Starts and stops the nodes of `cluster`. `processes` ends those that it started."""

    def __init__(self, cluster: Cluster, processes: ExitStack) -> None:
        self.cluster = cluster
        self.processes = processes
        self.process_ids: dict[str, int] = {node["name"]: node["pid"] for node in cluster.nodes}
        self.commands = {node["name"]: node["command"] for node in cluster.nodes}

    def is_healthy(self) -> bool:
        nodes = self.cluster.run_ctl("status")["nodes"]
        return all(node["health"] == "healthy" for node in nodes)

    def start_node(self, name: str) -> None:
        log_path = self.cluster.directory / f"{name}.log"
        with log_path.open("w") as log:
            process = self.processes.enter_context(run_process(*self.commands[name], stderr=log))
        self.process_ids[name] = process.pid
        wait_until(lambda: " started" in log_path.read_text())
        wait_until(self.is_healthy)

    def stop_node(self, name: str, signal_number: int = signal.SIGTERM) -> None:
        with os.fdopen(os.pidfd_open(self.process_ids.pop(name))) as process:
            signal.pidfd_send_signal(process.fileno(), signal_number)
            wait_until(lambda: select.select([process], [], [], 0)[0])

    def enrol_node(self, role: str, verb: str, name: str, *options: str) -> None:
        """Run `ctl node VERB NAME OPTIONS` with a free address, then enrol and start the node."""
        port = wait_until(find_free_port)
        issued = self.cluster.run_ctl("node", verb, name, *options, f"--address=127.0.0.1:{port}")
        directory = self.cluster.directory / str(port)
        paths = [f"--directory={directory}", f"--runtime-dir={directory}-run"]
        self.cluster.capture_ctl_output("node", "enrol", issued["token"], *paths)
        self.commands[name] = [QUAYVOX, role, f"--config={directory}/node.toml"]
        self.start_node(name)
        self.cluster.capture_ctl_output("node", "refresh")

    def run_jobs(self) -> Iterator[str]:
        """Yield the name of each job once it is complete."""
        for role, new_name, old_name in [
            ("relay", "relay-0-2", "relay-0-0"),
            ("control", "control-5", self.cluster.run_ctl("status")["leader"]),
        ]:
            self.enrol_node(role, "add", new_name, f"--role={role}", "--site=site-0")
            yield f"added {new_name}"
            self.cluster.run_ctl("node", "drain", old_name, "--wait")
            self.cluster.run_ctl("node", "remove", old_name)
            self.stop_node(old_name)
            yield f"drained and removed {old_name}"
        leader = wait_until(lambda: self.cluster.run_ctl("status")["leader"])
        self.stop_node(leader, signal.SIGKILL)
        self.enrol_node("control", "replace", leader)
        yield f"killed and replaced the leader, {leader}"
        self.cluster.run_ctl("backup", f"--output={self.cluster.directory}/port.backup")
        yield "took a backup"
        for name in list(self.process_ids):
            self.stop_node(name)
            self.start_node(name)
            yield f"restarted {name}"


def run_load_test(cluster: Cluster, processes: ExitStack, arguments: argparse.Namespace) -> Any:
    """Do the jobs within the measured period of a load test, and return its report."""
    scenario = cluster.directory / "peak.toml"
    report = arguments.report or cluster.directory / "report.json"
    # A load test cannot impair the links between servers that it did not start.
    peak = (REPOSITORY / "scenarios/peak.toml").read_text()
    scenario.write_text(re.sub(r"\[network\.wan\][^[]*", "", peak))
    command = [QUAYVOX, "loadtest", str(scenario), f"--cluster={cluster.directory}/cluster.json"]
    command += [f"--report={report}", f"--seed={arguments.seed}"]
    command += [f"--set=duration_s={arguments.duration_s}"]
    headset_cpus = CPUS[len(CPUS) // 3 :]
    command += [f"--threads={len(headset_cpus)}"]
    command = ["taskset", "--cpu-list", ",".join(map(str, headset_cpus)), *command]
    load_test = processes.enter_context(run_process(*command, stderr=subprocess.PIPE))
    assert load_test.stderr
    for line in load_test.stderr:
        print(line, end="", file=sys.stderr)
        if line.startswith("Running"):
            break
    start_time = time.monotonic()
    time.sleep(LEAD_IN_S)
    for job in Operator(cluster, processes).run_jobs():
        print(f"{time.monotonic() - start_time:5.1f} s: {job}", flush=True)
    if time.monotonic() - start_time > arguments.duration_s:
        raise TimeoutError(f"the jobs outlasted --duration-s={arguments.duration_s}")
    print(load_test.communicate()[1], end="", file=sys.stderr)
    return json.loads(report.read_text())


def main() -> int:
    """Print the result, and return the exit status."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--report", type=Path, help="keep the load test's JSON report here")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, CPUS[: max(1, len(CPUS) // 3)])
    with ExitStack() as processes:
        directory = Path(processes.enter_context(tempfile.TemporaryDirectory()))
        cluster = processes.enter_context(run_cluster(directory, "--sites=4", "--control-nodes=5"))
        report = run_load_test(cluster, processes, arguments)
    is_met = report["on_time_percent"]["all"] >= MIN_ON_TIME_PERCENT
    print(f"{MIN_ON_TIME_PERCENT}% on time: {'met' if is_met else 'missed'}")
    return 0 if is_met and report["valid"] and not any(report["violations"].values()) else 1


if __name__ == "__main__":
    sys.exit(main())
