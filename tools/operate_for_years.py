#!/usr/bin/env python3
"""Takes a cluster through three years of clock time, while headsets talk behind a firewall.

Every node, address and key is replaced. The exit status is 1 if speech pauses for over a second,
an acknowledged change is lost, or a headset is stranded. QUAYVOX names the binary.
"""

import itertools
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import wave
from array import array
from pathlib import Path
from typing import Any

from local_cluster import QUAYVOX, wait_until

MAX_SILENCE_S = 1.0
SAMPLE_RATE = 48_000
BLOCK_SAMPLE_COUNT = 480
MIN_SPEECH_AMPLITUDE = 500
TONE_DURATION_S = 900
# Just over half of a certificate's lifetime.
STEP_DAYS = 185
# Nodes close their connections within 30 s of the end of a rotation.
RECONNECTION_PERIOD_S = 35
PORTS = {"control": 7400, "relay": 7401}
CONTROL_NODES = ["control-0", "control-1", "control-2"]
RELAYS = ["north-1", "north-2", "south-1", "south-2"]
# The table in docs/install.md. The nodes share the loopback interface.
FIREWALL = """table inet filter { chain input {
    type filter hook input priority 0; policy drop;
    ct state established accept
    udp dport 7401 accept
    iif lo meta l4proto { tcp, udp } th dport 7400 accept
}; }"""
# The PID namespace ends every process with this one.
UNSHARE = "unshare --map-root-user --net --mount-proc --pid --kill-child"


class Port:
    """The network, the clock and the processes of one cluster."""

    def __init__(self, directory: Path) -> None:
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses: dict[str, str] = {}
        self.node_directories = {name: Path("port", name) for name in CONTROL_NODES + RELAYS}
        self.host_numbers = itertools.count(1)
        self.acknowledged_users: list[str] = []
        self.day = 0
        self.step = "start"
        Path("clock").write_text("+0d")
        self.environment = os.environ | {
            "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_TIMESTAMP_FILE": str(directory / "clock"),
        }
        subprocess.run(["nft", "-f", "-"], input=FIREWALL, text=True, check=True)
        Path("hosts").touch()
        for command in [
            "mount --bind hosts /etc/hosts",
            "mount -t tmpfs tmpfs /run",
            "mount -t tmpfs tmpfs /dev/shm",
            "ip link set lo up",
            "ip netns add wifi",
            "ip link add name wired type veth peer name radio netns wifi",
            "ip address add 10.1.0.1/24 dev wired",
            "ip link set wired up",
            "ip -n wifi address add 10.1.0.2/24 dev radio",
            "ip -n wifi link set radio up",
            "ip -n wifi route add 10.0.0.0/24 via 10.1.0.1",
        ]:
            subprocess.run(command.split(), check=True)

    def start_step(self, step: str) -> None:
        self.step = f"day {self.day}: {step}"
        print(self.step, flush=True)

    def allocate_address(self, name: str) -> str:
        """Points the DNS name of node `name` at a new address, and returns `NAME:PORT`."""
        self.addresses[name] = address = f"10.0.0.{next(self.host_numbers)}"
        subprocess.run(["ip", "address", "add", f"{address}/32", "dev", "lo"], check=True)
        lines = (f"{address} {name}.port.test\n" for name, address in self.addresses.items())
        Path("hosts").write_text("".join(lines))
        return f"{name}.port.test:{PORTS[get_role(name)]}"

    def try_ctl(self, line: str) -> subprocess.CompletedProcess[str]:
        command = [QUAYVOX, "ctl", "--json", *line.split()]
        options = {"QUAYVOX_CLUSTER": "port/cluster.json", "QUAYVOX_TIMEOUT_MS": "30000"}
        environment = self.environment | options
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)

    def run_ctl(self, line: str) -> Any:
        result = self.try_ctl(line)
        require_condition(result.returncode == 0, f"`ctl {line}` failed: {result.stderr}")
        return json.loads(result.stdout)

    def add_user(self) -> None:
        name = f"user-{len(self.acknowledged_users)}"
        self.run_ctl(f"user add {name} --wait")
        self.acknowledged_users.append(name)

    def start_process(self, name: str, command: list[str]) -> None:
        with Path(f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                command,
                env=self.environment,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
            )

    def stop_process(self, name: str, signal_number: int = signal.SIGTERM) -> None:
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def start_node(self, name: str) -> None:
        config = self.node_directories[name] / "node.toml"
        self.start_process(name, [QUAYVOX, get_role(name), f"--config={config}"])

    def enrol_node(self, name: str, line: str) -> None:
        """Runs `ctl node LINE`, and starts the node that it adds at a new address."""
        token = self.run_ctl(f"node {line} --address {self.allocate_address(name)}")["token"]
        self.node_directories[name] = path = Path(self.addresses[name])
        self.run_ctl(f"node enrol {token} --directory {path} --runtime-dir /run/{path}")
        self.start_node(name)
        self.run_ctl("node refresh")
        self.wait_until_healthy()
        self.add_user()

    def start_headset(self, user: str, options: str) -> None:
        arguments = f"headset --credentials {user}.json --no-cues --no-gain-control {options}"
        self.start_process(user, ["nsenter", "--net=/run/netns/wifi", QUAYVOX, *arguments.split()])

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            status = json.loads(self.try_ctl("status").stdout or "{}")
            healths = {node["health"] for node in status.get("nodes", [])}
            return healths == {"healthy"} and bool(status["has_majority"])

        wait_until(is_healthy)

    def advance_clock(self) -> None:
        """Moves every clock on by `STEP_DAYS`, and waits until each running device has renewed."""

        def read_expiries() -> set[tuple[str, str]]:
            devices = self.run_ctl("ca certificates")
            expiries = {(device["name"], device["expires_at"]) for device in devices}
            return {(name, expiry) for name, expiry in expiries if name in self.processes}

        wait_until(lambda: all(expiry for _, expiry in read_expiries()))
        previous = read_expiries()
        self.day += STEP_DAYS
        self.start_step("renew each certificate")
        Path("clock.new").write_text(f"+{self.day}d")
        Path("clock.new").rename("clock")
        wait_until(lambda: not read_expiries() & previous)


class Listener:
    """A headset whose output is searched for pauses, from its first speech on."""

    def __init__(self, port: Port, user: str, options: str = "--talk off") -> None:
        port.start_headset(user, f"--output - {options}")
        self.port = port
        self.speech_time: float | None = None
        self.longest_silence = (0.0, "")
        threading.Thread(target=self.read_audio, args=[port.processes[user]], daemon=True).start()

    def read_audio(self, process: subprocess.Popen[bytes]) -> None:
        while process.stdout and (block := process.stdout.read(2 * BLOCK_SAMPLE_COUNT)):
            if max(array("h", block)) > MIN_SPEECH_AMPLITUDE:
                self.longest_silence = self.get_longest_silence()
                self.speech_time = time.monotonic()

    def get_longest_silence(self) -> tuple[float, str]:
        """Returns its length in seconds, and the step in which it ended."""
        now = time.monotonic()
        return max(self.longest_silence, (now - (self.speech_time or now), self.port.step))

    def wait_for_speech(self) -> None:
        wait_until(lambda: self.speech_time)


def get_role(name: str) -> str:
    return "control" if name.startswith("control") else "relay"


def require_condition(condition: bool, message: str) -> None:
    if not condition:
        raise AssertionError(message)


def create_cluster(port: Port) -> None:
    description = 'sites = ["north", "south"]\n'
    for name in CONTROL_NODES + RELAYS:
        site = "south" if name.startswith("south") else "north"
        description += f'[[nodes]]\nname = "{name}"\nrole = "{get_role(name)}"\nsite = "{site}"\n'
        description += f'address = "{port.allocate_address(name)}"\n'
    Path("port.toml").write_text(description)
    subprocess.check_output([QUAYVOX, "init", "port.toml", "--output", "port"])
    for name in CONTROL_NODES + RELAYS:
        port.start_node(name)
    port.wait_until_healthy()
    port.run_ctl("channel add crew")
    for user, site in [("anna", "north"), ("bo", "south"), ("spare", "north")]:
        port.run_ctl(f"user add {user} --site {site}")
        port.run_ctl(f"join {user} crew")
        port.run_ctl(f"user credentials {user} --output {user}.json")
        port.acknowledged_users.append(user)
    phases = (2 * math.pi * 400 * index / SAMPLE_RATE for index in range(SAMPLE_RATE))
    second = array("h", (round(8000 * math.sin(phase)) for phase in phases))
    with wave.open("tone.wav", "wb") as file:
        file.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        file.writeframes(second.tobytes() * TONE_DURATION_S)


def replace_nodes(port: Port, names: list[str]) -> None:
    for name in names:
        port.start_step(f"replace {name}")
        port.run_ctl(f"node drain {name} --wait")
        port.stop_process(name)
        port.enrol_node(name, f"replace {name}")


def move_nodes(port: Port) -> None:
    """Moves a control node and a relay with `ctl`, and then another two by DNS alone."""
    moves = {"control-0": True, "north-1": True, "control-1": False, "north-2": False}
    for name, uses_ctl in moves.items():
        port.start_step(f"change the address of {name}")
        port.stop_process(name)
        old_address = f"{port.addresses[name]}/32"
        subprocess.run(["ip", "address", "delete", old_address, "dev", "lo"], check=True)
        address = port.allocate_address(name)
        if uses_ctl:
            port.run_ctl(f"node update {name} --address {address}")
            port.run_ctl("node refresh")
        port.start_node(name)
        port.wait_until_healthy()
    port.start_step("drain north-1, which leaves the relay that only DNS locates")
    port.run_ctl("node drain north-1 --wait")
    wait_until(lambda: count_listeners(port, "north-2") > 0)
    port.start_step("restart north-1 during a DNS outage")
    port.run_ctl("node undrain north-1")
    Path("hosts").write_text("")
    port.stop_process("north-1")
    port.start_node("north-1")
    port.wait_until_healthy()


def count_listeners(port: Port, name: str) -> int:
    node = next(node for node in port.run_ctl("status")["nodes"] if node["name"] == name)
    return int(node["load"]["listener_count"]) if node["load"] else 0


def replace_site(port: Port) -> None:
    port.start_step("add the site east, and retire south")
    port.run_ctl("site add east")
    for name in ["east-1", "east-2"]:
        port.enrol_node(name, f"add {name} --role relay --site east")
    port.run_ctl("user update bo --site east")
    for name in ["south-1", "south-2"]:
        port.run_ctl(f"node drain {name} --wait")
        port.run_ctl(f"node remove {name}")
        port.stop_process(name)
    port.run_ctl("site remove south")


def rotate_authority(port: Port) -> None:
    port.start_step("rotate the CA")
    previous = port.run_ctl("ca status")["authority"]
    current = port.run_ctl("ca rotate")["authority"]
    issuers = {device["issuer"] for device in port.run_ctl("ca certificates")}
    require_condition(issuers == {current} != {previous}, f"the issuers are {issuers}")
    time.sleep(RECONNECTION_PERIOD_S)
    port.wait_until_healthy()


def rebuild_group(port: Port) -> None:
    port.start_step("rebuild the control group from one survivor")
    port.add_user()
    lost = CONTROL_NODES[:2]
    file = json.loads(Path("port/cluster.json").read_text())
    file["nodes"] = [node for node in file["nodes"] if node["name"] in lost]
    Path("lost.json").write_text(json.dumps(file))
    for name in lost:
        port.stop_process(name, signal.SIGKILL)
    wait_until(lambda: '"has_majority":false' in port.try_ctl("status").stdout)
    port.run_ctl("recover --confirm")
    for name in ["control-3", "control-4"]:
        port.enrol_node(name, f"add {name} --role control --site east")
    port.start_step("start the two lost voters")
    for name in lost:
        port.start_node(name)
    result = port.try_ctl("--cluster lost.json user add unexpected")
    require_condition("rebuilt without" in result.stderr, f"the lost voters answered {result}")
    port.add_user()
    for name in lost:
        port.stop_process(name)


def run_years(port: Port) -> None:
    create_cluster(port)
    talkers = {
        user: Listener(port, user, "--input tone.wav --talk open") for user in ["anna", "bo"]
    }
    for listener in [*talkers.values(), Listener(port, "spare")]:
        listener.wait_for_speech()
    port.advance_clock()
    port.stop_process("spare")
    replace_nodes(port, RELAYS + CONTROL_NODES)
    port.advance_clock()
    port.start_step("start the headset that was off")
    spare = Listener(port, "spare")
    spare.wait_for_speech()
    for run_job in [move_nodes, replace_site, rotate_authority, rebuild_group]:
        run_job(port)
        port.advance_clock()

    users = sorted(user["name"] for user in port.run_ctl("user list"))
    require_condition(users == sorted(port.acknowledged_users), f"the users are {users}")
    listeners = talkers | {"spare": spare}
    silences = {user: listener.get_longest_silence() for user, listener in listeners.items()}
    for user, (silence_s, step) in silences.items():
        print(f"longest silence of {user}: {silence_s * 1000:.0f} ms, at {step}")
    port.start_step("restart a headset")
    port.stop_process("spare")
    Listener(port, "spare").wait_for_speech()
    require_condition(max(silences.values())[0] <= MAX_SILENCE_S, "speech paused for over 1 s")


def main() -> None:
    if sys.argv[1:] != ["--in-namespaces"] or os.getpid() != 1:
        environment = os.environ | {"QUAYVOX": str(Path(QUAYVOX).resolve())}
        command = [*UNSHARE.split(), sys.executable, __file__, "--in-namespaces"]
        os.execvpe(command[0], command, environment)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        os.chdir(directory)
        port = Port(Path(directory))
        try:
            run_years(port)
        except (AssertionError, TimeoutError):
            for path in sorted(Path().glob("*.log")):
                print(f"{path}:", *path.read_text().splitlines()[-12:], sep="\n  ")
            print(port.try_ctl("status").stdout)
            raise
        finally:
            for name in list(port.processes):
                port.stop_process(name, signal.SIGKILL)


if __name__ == "__main__":
    main()
