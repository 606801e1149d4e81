#!/usr/bin/env python3
"""Does each routine job of docs/operations.md on a local cluster that carries `peak`.

The exit status is 1 if the run is invalid, breaks a promise, or is less than 99.9% on time.
QUAYVOX names the binary. With --upgrade-from, the only job is the upgrade from an older binary;
with --rotate-ca, it is a rotation of the CA.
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
# After a rotation, each node closes its older connections over this period.
RECONNECTION_PERIOD_S = 30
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
        self.spawn_node(name)
        wait_until(self.is_healthy)

    def spawn_node(self, name: str) -> None:
        log_path = self.cluster.directory / f"{name}.log"
        with log_path.open("w") as log:
            process = self.processes.enter_context(run_process(*self.commands[name], stderr=log))
        self.process_ids[name] = process.pid
        wait_until(lambda: " started" in log_path.read_text())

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

    def upgrade_nodes(self) -> Iterator[str]:
        """Upgrade the control nodes together, then each relay. A change follows each step."""
        controls = [node["name"] for node in self.cluster.control_nodes]
        relays = [[name] for name in reversed(self.commands) if name not in controls]
        for index, names in enumerate([controls, *relays]):
            for name in names:
                self.stop_node(name)
                self.commands[name][0] = QUAYVOX
            for name in names:
                self.spawn_node(name)
            wait_until(self.is_healthy)
            start_time = time.monotonic()
            self.cluster.run_ctl("user", "add", f"upgrade-{index}")
            self.wait_for_relays(self.cluster.run_ctl("mute", f"upgrade-{index}")["version"])
            delay_s = time.monotonic() - start_time
            yield f"upgraded {', '.join(names)}; all relays reported a change in {delay_s:.2f} s"

    def wait_for_relays(self, version: int) -> None:
        def get_oldest_version() -> int:
            nodes = self.cluster.run_ctl("status")["nodes"]
            return int(min(node["applied_version"] or 0 for node in nodes))

        wait_until(lambda: get_oldest_version() >= version)

    def rotate_authority(self) -> Iterator[str]:
        """Rotate the CA. `ctl` fails unless every headset has a certificate of the new one."""
        self.cluster.run_ctl("ca", "rotate")
        yield "rotated the CA"
        time.sleep(RECONNECTION_PERIOD_S)
        wait_until(self.is_healthy)
        self.wait_for_relays(self.cluster.run_ctl("user", "add", "after-rotation")["version"])
        yield "replaced every connection"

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
    peak = arguments.scenario.read_text()
    scenario.write_text(re.sub(r"\[network\.wan\][^[]*", "", peak))
    command = [QUAYVOX, "loadtest", str(scenario), f"--cluster={cluster.directory}/cluster.json"]
    command += [f"--report={report}", f"--seed={arguments.seed}"]
    command += [f"--set=duration_s={arguments.duration_s}"]
    command += ["--renew-credentials"] if arguments.rotate_ca else []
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
    operator = Operator(cluster, processes)
    jobs = operator.upgrade_nodes() if arguments.upgrade_from else operator.run_jobs()
    for job in operator.rotate_authority() if arguments.rotate_ca else jobs:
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
    parser.add_argument("--scenario", type=Path, default=REPOSITORY / "scenarios/peak.toml")
    job = parser.add_mutually_exclusive_group()
    job.add_argument("--upgrade-from", metavar="BINARY", help="start the cluster with this one")
    job.add_argument("--rotate-ca", action="store_true", help="needs about --duration-s=180")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, CPUS[: max(1, len(CPUS) // 3)])
    with ExitStack() as processes:
        directory = Path(processes.enter_context(tempfile.TemporaryDirectory()))
        options = ["--sites=4", "--control-nodes=5"]
        # The third relay of a site takes its routes from two others, which are upgraded later.
        options += ["--relays-per-site=3"] if arguments.upgrade_from else []
        binary = arguments.upgrade_from or QUAYVOX
        cluster = processes.enter_context(run_cluster(directory, *options, binary=binary))
        report = run_load_test(cluster, processes, arguments)
    is_met = report["on_time_percent"]["all"] >= MIN_ON_TIME_PERCENT
    print(f"{MIN_ON_TIME_PERCENT}% on time: {'met' if is_met else 'missed'}")
    return 0 if is_met and report["valid"] and not any(report["violations"].values()) else 1


if __name__ == "__main__":
    sys.exit(main())
