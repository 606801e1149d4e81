"""Runs a cluster of separate processes in a private network namespace. Each node has its own IP
address on `lo`."""

import json
import math
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import wave
from pathlib import Path


def wait_until(condition, timeout_s=30.0):
    """Returns the first truthy result of `condition`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(0.1)
    return None


def get_binary(variable="QUAYVOX"):
    return os.path.abspath(os.environ[variable])


def add_address(ip):
    subprocess.run(["ip", "address", "replace", f"{ip}/32", "dev", "lo"], check=True)


def remove_address(ip):
    subprocess.run(["ip", "address", "del", f"{ip}/32", "dev", "lo"], check=True)


class Headset:
    """With `is_talker`, it sends a tone while its talk button is pressed."""

    def __init__(self, cluster, credentials, is_talker=False, binary=None, arguments=()):
        self.events, self.name = [], f"headset-{credentials}"
        mode = (
            ["--input", cluster.create_tone(), "--no-gain-control"]
            if is_talker
            else ["--talk", "off"]
        )
        self.process = subprocess.Popen(
            [
                binary or cluster.binary,
                "headset",
                "--credentials",
                credentials,
                *mode,
                "--output",
                "none",
                "--json",
                *arguments,
            ],
            cwd=cluster.directory,
            env=cluster.environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        cluster.processes[self.name] = self.process
        threading.Thread(target=self.read_events, daemon=True).start()

    def read_events(self):
        for line in self.process.stdout:
            self.events.append(line.strip())

    def send_command(self, command):
        self.process.stdin.write(command + "\n")
        self.process.stdin.flush()

    def find_events(self, text, start_index=0):
        return [event for event in self.events[start_index:] if text in event]

    def is_heard_by(self, listener, timeout_s=2.0):
        event_index = len(listener.events)
        self.send_command("press")
        is_heard = wait_until(
            lambda: listener.find_events("talker_started", event_index), timeout_s
        )
        self.send_command("release")
        time.sleep(0.7)
        return bool(is_heard)


class Cluster:
    instances = []

    def __init__(self, binary=None, subnet="192.0.2"):
        self.binary, self.subnet = binary or get_binary(), subnet
        self.directory = Path(tempfile.mkdtemp(prefix="quayvox-operator-"))
        self.processes, self.roles, self.addresses, self.environment = {}, {}, {}, dict(os.environ)
        Cluster.instances.append(self)

    def allocate_address(self, name):
        self.address_count = getattr(self, "address_count", 10) + 1
        add_address(f"{self.subnet}.{self.address_count}")
        self.addresses[name] = f"{self.subnet}.{self.address_count}:7400"
        return self.addresses[name]

    def start_cluster(
        self, control_count=3, sites=("north",), relay_count=2, host_names=None, stopped_names=()
    ):
        nodes = [
            (f"control-{index + 1}", "control", sites[index % len(sites)])
            for index in range(control_count)
        ]
        nodes += [
            (f"{site}-{index + 1}", "relay", site) for site in sites for index in range(relay_count)
        ]
        lines = [f"sites = {json.dumps(list(sites))}", "nodes = ["]
        for name, role, site in nodes:
            self.roles[name], address = role, self.allocate_address(name)
            address = host_names(name, address) if host_names else address
            lines.append(
                f'{{ name = "{name}", role = "{role}", site = "{site}", address = "{address}",'
                f' runtime_dir = "{self.directory}/run/{name}" }},'
            )
        (self.directory / "port.toml").write_text("\n".join(lines + ["]"]))
        subprocess.run(
            [self.binary, "init", "port.toml", "--output", "port"],
            cwd=self.directory,
            env=self.environment,
            check=True,
            stdout=subprocess.DEVNULL,
        )
        for name in self.roles:
            if name not in stopped_names:
                self.start_node(name)
        assert self.wait_for_changes("Gang 1"), "the cluster accepts no change"
        return self

    def get_names(self, role):
        return [name for name in self.roles if self.roles[name] == role]

    def wait_for_changes(self, channel, timeout_s=30):
        """Returns whether the cluster accepts the creation of `channel` within `timeout_s`."""
        key = "add-" + channel.replace(" ", "-")
        return wait_until(
            lambda: (
                self.try_ctl("channel", "add", channel, "--key", key, is_quiet=True).returncode == 0
            ),
            timeout_s,
        )

    def start_node(self, name, *arguments, binary=None):
        self.processes[name] = subprocess.Popen(
            [
                binary or self.binary,
                self.roles[name],
                "--config",
                f"port/{name}/node.toml",
                *arguments,
            ],
            cwd=self.directory,
            env=self.environment,
            stdout=open(self.directory / f"{name}.log", "a"),
            stderr=subprocess.STDOUT,
        )

    def stop_node(self, name, signal_number=signal.SIGKILL):
        if process := self.processes.pop(name, None):
            process.send_signal(signal_number)
            process.wait()

    def erase_disk(self, name):
        shutil.rmtree(self.directory / "port" / name / "data", ignore_errors=True)
        self.erase_runtime_record(name)

    def erase_runtime_record(self, name):
        """Has the effect of a reboot on the stopped node `name`."""
        shutil.rmtree(self.directory / "run" / name, ignore_errors=True)

    def enrol_node(self, name, role, *arguments):
        """Runs `ctl node ARGUMENTS`, which prints a token, stops any process `name`, and enrols
        `name` with the token."""
        token = self.get_json("node", *arguments)["token"]
        self.stop_node(name)
        shutil.rmtree(self.directory / "port" / name, ignore_errors=True)
        self.erase_runtime_record(name)
        self.roles[name] = role
        self.run_ctl(
            "node",
            "enrol",
            token,
            "--directory",
            f"port/{name}",
            "--runtime-dir",
            f"{self.directory}/run/{name}",
            is_quiet=True,
        )

    def add_node(self, name, role, site="north", address=None):
        self.enrol_node(
            name,
            role,
            "add",
            name,
            "--role",
            role,
            "--site",
            site,
            "--address",
            address or self.allocate_address(name),
        )
        self.start_node(name)

    def restore_disk(self, name, backup, *arguments):
        result = subprocess.run(
            [
                self.binary,
                "control",
                "--config",
                f"port/{name}/node.toml",
                "--restore-disk",
                backup,
                *arguments,
            ],
            cwd=self.directory,
            env=self.environment,
            timeout=30,
            capture_output=True,
            text=True,
        )
        print(
            f"{name} --restore-disk {backup}",
            *arguments,
            "->",
            result.returncode,
            (result.stdout + result.stderr).strip(),
            flush=True,
        )
        return result.returncode == 0

    def rebuild_control_nodes(self, backup):
        """Follows "Every control disk is lost" of docs/operations.md."""
        for name in self.get_names("control"):
            self.stop_node(name)
        for name in self.get_names("control"):
            self.erase_disk(name)
            assert self.restore_disk(name, backup)
        for name in self.get_names("control"):
            self.start_node(name)

    def try_ctl(self, *arguments, standard_input="", is_quiet=False, node=None, binary=None):
        """With `node`, it uses a copy of the cluster file that lists only that node."""
        path = "port/cluster.json"
        if node:
            cluster_file, path = (
                json.loads((self.directory / path).read_text()),
                f"only-{node}.json",
            )
            cluster_file["nodes"] = [
                listed for listed in cluster_file["nodes"] if listed["name"] == node
            ]
            (self.directory / path).write_text(json.dumps(cluster_file))
        result = subprocess.run(
            [binary or self.binary, "ctl", "--cluster", path, *arguments],
            cwd=self.directory,
            env=self.environment,
            input=standard_input,
            capture_output=True,
            text=True,
            timeout=400,
        )
        if not is_quiet:
            shown = [
                argument if len(argument) < 40 else argument[:12] + "..." for argument in arguments
            ]
            print(
                time.strftime("%M:%S"),
                f"ctl{'@' + node if node else ''}",
                *shown,
                "->",
                result.returncode,
                (result.stdout + result.stderr).strip()[:1800],
                flush=True,
            )
        return result

    def run_ctl(self, *arguments, **options):
        result = self.try_ctl(*arguments, **options)
        assert result.returncode == 0, (
            f"ctl {arguments} exited with {result.returncode}: {result.stderr}"
        )
        return result.stdout

    def get_json(self, *arguments, **options):
        return json.loads(self.run_ctl("--json", *arguments, is_quiet=True, **options))

    def get_health(self, **options):
        result = self.try_ctl("--json", "status", is_quiet=True, **options)
        return (
            {node["name"]: node["health"] for node in json.loads(result.stdout)["nodes"]}
            if result.stdout
            else {}
        )

    def wait_for_health(self, timeout_s=30, **options):
        return wait_until(
            lambda: set(self.get_health(**options).values()) == {"healthy"}, timeout_s
        )

    def get_leader(self):
        return next(
            (node["name"] for node in self.get_json("status")["nodes"] if node.get("leader")), None
        )

    def add_member(self, name, channel="Gang 1", site="north"):
        """Returns the path of the new user's credentials."""
        for arguments in [
            ("user", "add", name, "--site", site),
            ("join", name, channel),
            ("user", "credentials", name, "--output", f"{name}.json"),
        ]:
            self.run_ctl(*arguments, is_quiet=True)
        return f"{name}.json"

    def create_tone(self):
        path = self.directory / "tone.wav"
        if not path.exists():
            second = b"".join(
                struct.pack("<h", int(8000 * math.sin(2 * math.pi * 440 * index / 16000)))
                for index in range(16000)
            )
            with wave.open(str(path), "wb") as output:
                output.setparams((1, 2, 16000, 0, "NONE", ""))
                output.writeframes(second * 400)
        return str(path)

    def print_log(self, name, line_count=8):
        lines = (self.directory / f"{name}.log").read_text().splitlines()[-line_count:]
        print(f"--- {name}", *[line[:260] for line in lines], sep="\n", flush=True)


def run_scenario(scenario):
    """Exits with 1 if `scenario(is_control)` returns a failure, 0 if not, and 2 if it raises."""
    if "QUAYVOX_IN_NAMESPACE" not in os.environ:
        os.execvpe(
            "unshare",
            ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, "-B", *sys.argv],
            {**os.environ, "QUAYVOX_IN_NAMESPACE": "1"},
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        failure = scenario("--control" in sys.argv)
        exit_code, message = (1, f"BUG: {failure}") if failure else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        exit_code, message = 2, f"SET-UP FAILED: {error}"
    finally:
        for cluster in Cluster.instances:
            for name in list(cluster.processes):
                cluster.stop_node(name)
            if "--logs" in sys.argv:
                for path in sorted(cluster.directory.glob("*.log")):
                    cluster.print_log(path.stem, 14)
            shutil.rmtree(cluster.directory, ignore_errors=True)
    print(message)
    sys.exit(exit_code)
