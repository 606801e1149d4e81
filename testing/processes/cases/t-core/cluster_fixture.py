"""Runs a cluster and real headsets as separate processes in a private network namespace.

Each node and headset has its own loopback address, so nftables can cut any pair. Each headset's
microphone is a chirp in its own band; its frequency encodes the capture time modulo PERIOD_S.
Requires root or user namespaces, nftables and NumPy.
"""

import array
import collections
import fcntl
import http.client
import json
import math
import os
import random
import select
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import termios
import threading
import time
import traceback
import uuid
from pathlib import Path

SAMPLE_RATE, BLOCK_LENGTH, PERIOD_S, SWEEP_HZ, AMPLITUDE, BAND_COUNT = (
    48000,
    480,
    0.9,
    340,
    3000,
    12,
)


def get_band_start_hz(band):
    return 420 + 500 * band


def wait_until(condition, timeout_s=30.0, interval_s=0.05):
    """Returns the first truthy result of `condition`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(interval_s)
    return None


def require(condition, description, timeout_s=30.0):
    result = wait_until(condition, timeout_s)
    assert result, f"timeout of {timeout_s} s while waiting for {description}"
    return result


def run_audio_pump(band, prefix):
    """Writes the chirp of `band` to stdout in real time, and records stdin with its read times."""
    samples = array.array("h")
    for index in range(round(PERIOD_S * SAMPLE_RATE)):
        seconds = index / SAMPLE_RATE
        gain = min(1, seconds / 0.004, (PERIOD_S - seconds) / 0.004)
        phase = math.tau * (
            get_band_start_hz(band) * seconds + SWEEP_HZ / PERIOD_S / 2 * seconds**2
        )
        samples.append(round(AMPLITUDE * gain * (math.sin(phase) + random.gauss(0, 0.05))))
    blocks = [
        samples[start : start + BLOCK_LENGTH].tobytes()
        for start in range(0, len(samples), BLOCK_LENGTH)
    ]
    block_s, block_index = BLOCK_LENGTH / SAMPLE_RATE, 0
    with open(prefix + ".pcm", "wb", 0) as pcm, open(prefix + ".times", "wb", 0) as times:
        while True:
            now = time.time()
            if now - (block_index + 1) * block_s > 0.05:
                block_index = int(now / block_s) - 1
            while (block_index + 1) * block_s <= now:
                # As a microphone does, drop samples when 60 ms are unread.
                if (
                    not os.path.exists(prefix + ".unplugged")
                    and struct.unpack("i", fcntl.ioctl(1, termios.FIONREAD, bytes(4)))[0]
                    < 12 * BLOCK_LENGTH
                ):
                    try:
                        os.write(1, blocks[block_index % len(blocks)])
                    except BrokenPipeError:
                        return
                block_index += 1
            time.sleep(max(0, (block_index + 1) * block_s - time.time()))
            if select.select([0], [], [], 0)[0]:
                if not (data := os.read(0, 1 << 20)):
                    return
                pcm.write(data)
                times.write(struct.pack("<dd", time.time(), len(data) / 2))


def run_delay_line(delay_s):
    """Returns each packet of the TUN device on stdin after `delay_s`."""
    queue = collections.deque()
    while True:
        if select.select([0], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
            queue.append((time.monotonic() + delay_s, os.read(0, 65536)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(0, queue.popleft()[1])


def demodulate_recording(prefix):
    """Returns (times, levels, ages_s) per 20 ms; a level of 1 is the microphone's amplitude."""
    import numpy as np

    reads = np.fromfile(prefix + ".times")
    reads = reads[: len(reads) // 2 * 2].reshape(-1, 2)
    samples = np.fromfile(prefix + ".pcm", np.int16)[: int(reads[:, 1].sum())]
    if len(samples) < 4800:
        return np.zeros(0), np.zeros((0, BAND_COUNT)), np.zeros((0, BAND_COUNT))
    windows = np.lib.stride_tricks.sliding_window_view(samples, 1920)[::960]
    centers, ends = np.arange(len(windows)) * 960 + 960, reads[:, 1].cumsum()
    indexes = np.minimum(np.searchsorted(ends, centers), len(ends) - 1)
    times = reads[indexes, 0] - (ends[indexes] - centers) / SAMPLE_RATE
    levels, ages = np.zeros((2, len(windows), BAND_COUNT), np.float32)
    taper = (np.hanning(1920) * 4 / 1920 / AMPLITUDE).astype(np.float32)
    for start in range(0, len(windows), 2000):
        part = slice(start, start + 2000)
        spectrum = abs(np.fft.rfft(windows[part] * taper, 3840)) + 1e-9
        rows = np.arange(len(spectrum))
        for band in range(BAND_COUNT):
            low = int((get_band_start_hz(band) - 25) / 12.5)
            peak = spectrum[:, low : low + int((SWEEP_HZ + 62) / 12.5)].argmax(axis=1) + low
            levels[part, band] = spectrum[rows, peak]
            offset_s = (peak * 12.5 - get_band_start_hz(band)) / SWEEP_HZ * PERIOD_S
            ages[part, band] = (times[part] - offset_s + 0.15) % PERIOD_S - 0.15
    return times, levels, ages


class Node:
    def __init__(self, cluster, name, role, site, address):
        self.cluster, self.name, self.role, self.site, self.address = (
            cluster,
            name,
            role,
            site,
            address,
        )
        self.directory = cluster.directory / "port" / name
        self.runtime_directory = cluster.directory / "run" / name
        self.process = None

    def start_process(self, disk="intact"):
        """`disk` is `intact`, `rebooted`, `empty`, or the tag of an earlier `save_disk`."""
        if disk != "intact":
            shutil.rmtree(self.runtime_directory, ignore_errors=True)
        if disk not in ("intact", "rebooted"):
            shutil.rmtree(self.directory / "data", ignore_errors=True)
            if disk != "empty":
                shutil.copytree(self.directory / f"saved-{disk}", self.directory / "data")
        with open(self.cluster.directory / f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen(
                [self.cluster.binary, self.role, "--config", self.directory / "node.toml"],
                stdout=log,
                stderr=log,
                restore_signals=False,
            )  # SIGXFSZ stays ignored, so a write past RLIMIT_FSIZE fails.

    def save_disk(self, tag):
        """Copies data_dir as a crash would leave it."""
        self.send_signal(signal.SIGSTOP)
        time.sleep(0.005)
        shutil.rmtree(self.directory / f"saved-{tag}", ignore_errors=True)
        shutil.copytree(self.directory / "data", self.directory / f"saved-{tag}")
        self.send_signal(signal.SIGCONT)

    def send_signal(self, number):
        self.process.send_signal(number)

    def kill_process(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def get_monitoring(self, path):
        connection = http.client.HTTPConnection(self.address, 9400, timeout=1)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        except OSError:
            return 0, ""
        finally:
            connection.close()


class Headset:
    def __init__(self, cluster, name, site, band, options=(), user=None):
        self.cluster, self.name, self.site, self.band, self.options = (
            cluster,
            name,
            site,
            band,
            list(options),
        )
        self.address = f"127.2.{cluster.sites.index(site) + 1}.{len(cluster.headsets) + 1}"
        self.credentials = cluster.directory / f"{name}.json"
        self.events, self.prefixes, self.process, self.lock = [], [], None, threading.Lock()
        cluster.headsets[name] = self
        require(
            lambda: (
                cluster.run_ctl(
                    "user", "credentials", user or name, f"--output={self.credentials}"
                ).returncode
                == 0
            ),
            f"the credentials of {name}",
        )

    def record_event(self, **fields):
        self.events.append({"time": time.time(), **fields})

    def start_process(self):
        prefix = str(self.cluster.directory / f"{self.name}.{len(self.prefixes)}")
        self.prefixes.append(prefix)
        self.socket_path = prefix + ".socket"
        self.record_event(event="process_started")
        command = [
            self.cluster.binary,
            "headset",
            "--credentials",
            self.credentials,
            "--input=-",
            "--output=-",
            "--no-cues",
            "--no-gain-control",
            f"--bind={self.address}",
            f"--site={self.site}",
            f"--control-socket={self.socket_path}",
            *self.options,
        ]
        pipe = subprocess.PIPE
        self.process = process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe)
        self.pump = subprocess.Popen(
            [sys.executable, "-S", __file__, str(self.band), prefix],
            stdin=process.stdout,
            stdout=process.stdin,
        )
        process.stdin.close(), process.stdout.close()
        self.reader = threading.Thread(target=self.read_events, args=[process], daemon=True)
        self.reader.start()
        return self

    def read_events(self, process):
        for line in process.stderr:
            try:
                event = json.loads(line)
                self.events.append({"time": event.pop("unix_ms") / 1000, **event})
            except (ValueError, KeyError):
                self.record_event(event="text", text=line.decode(errors="replace"))

    def kill_process(self):
        if self.process:
            (
                self.process.kill(),
                self.process.wait(),
                self.pump.kill(),
                self.pump.wait(),
                self.reader.join(),
            )
            self.record_event(event="process_killed")

    def send_command(self, command):
        with self.lock, socket.socket(socket.AF_UNIX) as connection:
            start = time.time()
            connection.settimeout(15)
            try:
                connection.connect(self.socket_path)
                connection.sendall(command.encode() + b"\n")
                reply = json.loads(connection.makefile().readline())
            except (OSError, ValueError):
                reply = {"event": "no_reply"}
            self.events.append(
                {
                    "time": start,
                    "end": time.time(),
                    "event": "command",
                    "command": command,
                    "reply": reply,
                }
            )
            return reply

    def unplug_microphone(self):
        """Stops the input pipe; the output pipe is still read."""
        Path(self.prefixes[-1] + ".unplugged").touch()

    def list_cues(self, since):
        return [event["cue"] for event in self.find_events("cue", since)]

    def talk_for(self, duration_s):
        """Holds the talk button for `duration_s`, and returns (start, end)."""
        start = time.time()
        self.send_command("press"), time.sleep(duration_s), self.send_command("release")
        return start, time.time()

    def get_status(self):
        return self.send_command("status")

    def find_events(self, kind, since=0, **fields):
        return [
            event
            for event in list(self.events)
            if event["event"] == kind and event["time"] >= since and fields.items() <= event.items()
        ]

    def require_event(self, kind, since=0, timeout_s=30, **fields):
        return require(
            lambda: self.find_events(kind, since, **fields),
            f"{kind} {fields} on {self.name}",
            timeout_s,
        )[0]

    def get_audible_times(self, talker, start, end):
        """Returns the times of the 20 ms blocks in which this headset played `talker`'s
        microphone."""
        result = []
        for prefix in self.prefixes:
            times, levels, _ = demodulate_recording(prefix)
            result += times[
                (levels[:, talker.band] > 0.12) & (times >= start) & (times <= end)
            ].tolist()
        return result

    def measure_audible_s(self, talker, start, end):
        return round(0.02 * len(self.get_audible_times(talker, start, end)), 2)

    def print_events(self, since=0):
        for event in sorted(self.events, key=lambda event: event["time"]):
            if event["time"] >= since and event.get("command") != "status":
                print(
                    f"  {self.name} {event['time'] - since:7.3f}",
                    {key: value for key, value in event.items() if key not in ("time", "end")},
                )


class Cluster:
    def __init__(self, directory=None):
        self.binary = os.path.abspath(os.environ["QUAYVOX"])
        self.directory = Path(directory or tempfile.mkdtemp(prefix="quayvox-history-"))
        self.delay_line = None
        self.nodes, self.headsets, self.filters, self.filter_lock = {}, {}, {}, threading.Lock()

    def start_cluster(self, control_sites=("north", "north", "north"), relay_counts=None):
        relay_counts = relay_counts or {"north": 2}
        self.sites = list(dict.fromkeys([*relay_counts, *control_sites]))
        entries = [
            (f"control-{index + 1}", "control", site) for index, site in enumerate(control_sites)
        ]
        entries += [
            (f"{site}-{index + 1}", "relay", site)
            for site, count in relay_counts.items()
            for index in range(count)
        ]
        text = f"sites = {json.dumps(self.sites)}\n"
        for index, (name, role, site) in enumerate(entries):
            node = self.nodes[name] = Node(
                self, name, role, site, f"127.1.{self.sites.index(site) + 1}.{index + 1}"
            )
            text += (
                f'[[nodes]]\nname = "{name}"\nrole = "{role}"\nsite = "{site}"\naddress ='
                f' "{node.address}:7400"\n'
            )
            text += (
                f'monitoring_listen = "{node.address}:9400"\nruntime_dir ='
                f' "{node.runtime_directory}"\n'
            )
            if role == "relay":
                text += f'workers = 1\nrevision_log = "{self.directory}/{name}.revisions"\n'
        (self.directory / "port.toml").write_text(text)
        subprocess.run(
            [self.binary, "init", "port.toml", "--output", "port"],
            cwd=self.directory,
            check=True,
            stdout=subprocess.DEVNULL,
        )
        description = json.loads((self.directory / "port/cluster.json").read_text())
        self.token, self.tls_context = (
            description["token"],
            ssl.create_default_context(cadata=description["ca_certificate"]),
        )
        self.api_addresses = {
            node["name"]: node.get("api_address") for node in description["nodes"]
        }
        self.controls = [node for node in self.nodes.values() if node.role == "control"]
        self.relays = [node for node in self.nodes.values() if node.role == "relay"]
        for node in self.nodes.values():
            node.start_process()
        self.wait_for_health()

    def add_wan_delay(self, delay_s):
        """Delays each packet between addresses of different sites by `delay_s`."""
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", b"wan", 0x1001))
        for name, value in (("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0)):
            [
                Path(f"/proc/sys/net/ipv4/conf/{interface}/{name}").write_text(str(value))
                for interface in ("all", "wan")
            ]
        commands = [
            "link set wan txqueuelen 10000 up",
            "route add default dev wan table 7",
            "rule add pref 100 lookup local",
            "rule del pref 0",
        ]
        networks = [(site, f"127.{kind}.{site}.0/24") for site in (1, 2, 3) for kind in (1, 2)]
        commands += [
            f"rule add pref 10 iif lo from {source} to {target} lookup 7"
            for first, source in networks
            for second, target in networks
            if first != second
        ]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        self.delay_line = subprocess.Popen(
            [sys.executable, "-S", __file__, str(delay_s)], stdin=device
        )

    def wait_for_health(self, timeout_s=40):
        require(
            lambda: all(node.get_monitoring("/readyz")[0] == 200 for node in self.nodes.values()),
            "/readyz of each node",
            timeout_s,
        )

    def send_request(self, node, path, body=None, timeout_s=3, token=None):
        """Returns (status, body). The status is 0 with no response, and -1 if nothing was sent."""
        connection = http.client.HTTPSConnection(
            self.api_addresses[node.name], context=self.tls_context, timeout=timeout_s
        )
        status = -1
        try:
            connection.connect()
            status = 0
            connection.request(
                "GET" if body is None else "POST",
                path,
                body if body is None else json.dumps(body),
                {"Authorization": f"Bearer {token or self.token}"},
            )
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "{}")
        except (OSError, http.client.HTTPException, ValueError):
            return status, {}
        finally:
            connection.close()

    def call_api(self, path, body=None, timeout_s=30, nodes=None, is_rejection_allowed=False):
        """Repeats a request on random control nodes until one answers 200."""
        deadline = time.monotonic() + timeout_s
        while True:
            status, reply = self.send_request(random.choice(nodes or self.controls), path, body)
            if status == 200 or is_rejection_allowed and 400 <= status < 500:
                return reply
            assert not 400 <= status < 500 and time.monotonic() < deadline, (
                f"{path} answered {status} {reply}"
            )
            time.sleep(0.1)

    def apply_change(self, *operations, nodes=None, **fields):
        return self.call_api(
            "/v1/changes",
            {"key": uuid.uuid4().hex, "operations": operations, "confirmed": True, **fields},
            nodes=nodes,
        )["version"]

    def get_audit_records(self, nodes=None):
        records = []
        while True:
            page = self.call_api(
                f"/v1/changes?limit=10000&after={records[-1]['version'] if records else 0}",
                nodes=nodes,
            )
            records += page["records"]
            if not page["has_more"]:
                return records

    def run_ctl(self, *arguments):
        return subprocess.run(
            [self.binary, "ctl", "--cluster", "port/cluster.json", *arguments],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=90,
        )

    def set_filter(self, name, rules):
        """Replaces the nftables rules that are stored under `name`; an empty list removes them."""
        with self.filter_lock:
            self.filters[name] = rules
            body = "\n".join(rule for rules in self.filters.values() for rule in rules)
            script = (
                "table ip faults\ndelete table ip faults\ntable ip faults { chain input { type"
                f" filter hook input priority 0;\n{body}\n}}\n}}\n"
            )
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def cut_network(self, name, group, others=None, is_one_way=False):
        """Drops UDP between `group` and `others` (default: every other node and headset)."""
        others = others or [
            member
            for member in [*self.nodes.values(), *self.headsets.values()]
            if member not in group
        ]
        first, second = (
            "{" + ",".join(member.address for member in members) + "}"
            for members in (group, others)
        )
        pairs = [(first, second)] + ([] if is_one_way else [(second, first)])
        self.set_filter(
            name,
            [
                f"meta l4proto udp ip saddr {source} ip daddr {target} drop"
                for source, target in pairs
            ],
        )

    def heal_network(self, name):
        self.set_filter(name, [])

    def stop_cluster(self):
        for member in [*self.headsets.values(), *self.nodes.values()]:
            member.kill_process()
        if self.delay_line:
            self.delay_line.kill()


def enter_namespace():
    if "QUAYVOX_IN_NAMESPACE" not in os.environ:
        os.execvpe(
            "unshare",
            ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, *sys.argv],
            {**os.environ, "QUAYVOX_IN_NAMESPACE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_scenario(scenario):
    """Exits with 1 if `scenario(cluster, is_control)` returns a failure, 0 if not, and 2 if it
    raises."""
    cluster = None
    try:
        enter_namespace()
        cluster = Cluster()
        failure = scenario(cluster, "--control" in sys.argv)
        exit_code, message = (1, f"BUG: {failure}") if failure else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        exit_code, message = 2, f"SET-UP FAILED: {error}"
    finally:
        if cluster:
            cluster.stop_cluster()
            if "--keep" in sys.argv:
                print("kept", cluster.directory)
            else:
                shutil.rmtree(cluster.directory, ignore_errors=True)
    print(message)
    sys.exit(exit_code)


if __name__ == "__main__":
    (
        run_audio_pump(int(sys.argv[1]), sys.argv[2])
        if len(sys.argv) > 2
        else run_delay_line(float(sys.argv[1]))
    )
