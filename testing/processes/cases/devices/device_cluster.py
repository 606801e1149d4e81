"""Runs control nodes, relays and headsets as separate processes in a private network namespace.

Each process has its own address, 10.0.SITE.HOST. UDP between them crosses a TUN device, where a
forwarding process applies delay, loss and cuts. Each talker sends a tone of its own frequency.
Needs NumPy, and PulseAudio for `SoundServer`.
"""

import ctypes
import fcntl
import heapq
import json
import multiprocessing
import os
import random
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import wave
from pathlib import Path

import numpy as np

SAMPLE_RATE = 48_000
TONE_AMPLITUDE = 0.08
WINDOW_SAMPLE_COUNT = 960


def wait_until(condition, timeout_s=30.0):
    """Returns the first truthy result of `condition`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(0.02)
    return None


def run_shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def forward_packets(tun, connection, wan_delay_s):
    """Applies rules of the form (sources, destinations, {loss, delay_s, jitter_s, duplication})."""
    rules, effects, queue, packet_index = [], {}, [], 0
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        readable = select.select([tun, connection], [], [], timeout_s)[0]
        if connection in readable:
            rules, effects = connection.recv(), {}
            connection.send(None)
        while tun in readable:
            try:
                packet = os.read(tun, 65536)
            except BlockingIOError:
                break
            key = packet[12:20]
            if key not in effects:
                source, destination = socket.inet_ntoa(key[:4]), socket.inet_ntoa(key[4:])
                effect = {"loss": 0, "delay_s": 0, "jitter_s": 0, "duplication": 0}
                for sources, destinations, change in rules:
                    if source in sources and destination in destinations:
                        effect.update(
                            {name: max(effect[name], value) for name, value in change.items()}
                        )
                effect["delay_s"] += wan_delay_s * (key[2] != key[6])
                effects[key] = tuple(effect.values())
            loss, delay_s, jitter_s, duplication = effects[key]
            if loss and random.random() < loss:
                continue
            for _ in range(2 if duplication and random.random() < duplication else 1):
                if delay_s or jitter_s:
                    packet_index += 1
                    heapq.heappush(
                        queue,
                        (
                            time.monotonic() + delay_s + random.random() * jitter_s,
                            packet_index,
                            packet,
                        ),
                    )
                else:
                    os.write(tun, packet)
        while queue and queue[0][0] <= time.monotonic():
            os.write(tun, heapq.heappop(queue)[2])


class Network:
    def __init__(self, wan_delay_s):
        tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"tun0", 0x1001))
        run_shell(
            """ip link set lo up; ip address add 10.0.0.1/16 dev lo;
                ip link set tun0 up txqueuelen 20000
            for name in all tun0; do
                echo 0 > /proc/sys/net/ipv4/conf/$name/rp_filter;
                echo 1 > /proc/sys/net/ipv4/conf/$name/accept_local
            done
            ip route add default dev tun0 table 100
            ip rule add pref 10 iif lo ipproto udp to 10.0.0.0/16 lookup 100
            ip rule add pref 20 lookup local; ip rule del pref 0"""
        )
        self.connection, child_connection = multiprocessing.Pipe()
        self.process = multiprocessing.get_context("fork").Process(
            target=forward_packets, args=(tun, child_connection, wan_delay_s), daemon=True
        )
        self.process.start()
        self.rules = []

    def set_rules(self, rules):
        self.rules = rules
        self.connection.send(rules)
        self.connection.recv()


class Headset:
    def __init__(self, cluster, name, user, address, frequency_hz, options):
        self.cluster, self.name, self.user, self.address = cluster, name, user, address
        self.frequency_hz, self.options = frequency_hz, options
        self.events, self.chunks, self.process, self.has_cues = [], [], None, False
        self.library_settings = (
            None  # If set, the headset is `run_library_host` with these arguments.
        )

    def start_process(self, binary=None):
        command = [
            binary or self.cluster.binary,
            "headset",
            "--credentials",
            f"{self.name}.json",
            "--bind",
            self.address,
            "--no-gain-control",
            "--json",
            *self.options,
        ]
        is_piped = "--output" not in self.options
        command += ["--output", "-"] * is_piped + ["--no-cues"] * (not self.has_cues)
        if self.frequency_hz:
            command += ["--input", self.cluster.write_tone(self.frequency_hz)]
        elif "--input" not in self.options:
            command += ["--talk", "off"]
        if self.library_settings is not None:
            settings = {
                "credentials": f"{self.name}.json",
                "address": self.address,
                "frequency_hz": self.frequency_hz,
                **self.library_settings,
            }
            command = [sys.executable, os.path.abspath(__file__), json.dumps(settings)]
        self.process = subprocess.Popen(
            command,
            cwd=self.cluster.directory,
            bufsize=0,
            env=self.cluster.environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE if is_piped else subprocess.STDOUT,
        )
        self.cluster.processes[self.name] = self.process
        threading.Thread(
            target=self.read_events, args=(self.process.stderr or self.process.stdout,), daemon=True
        ).start()
        if is_piped:
            threading.Thread(target=self.read_audio, args=(self.process,), daemon=True).start()

    def read_events(self, stream):
        for line in open(stream.fileno(), closefd=False):
            event = (
                json.loads(line)
                if line.startswith("{")
                else {"event": "text", "text": line.strip()}
            )
            event["time"] = event.pop("unix_ms", time.time() * 1000) / 1000
            self.events.append(event)

    def read_audio(self, process):
        while data := process.stdout.read(1 << 16):
            self.chunks.append((time.time(), data))
            time.sleep(0.01)

    def send_command(self, command):
        self.process.stdin.write(command.encode() + b"\n")

    def find_events(self, kind, since=0.0, **fields):
        return [
            event
            for event in self.events
            if event["event"] == kind
            and event["time"] >= since
            and all(event.get(name) == value for name, value in fields.items())
        ]

    def get_status(self):
        start = time.time() - 0.002
        self.send_command("status")
        return (wait_until(lambda: self.find_events("status", start), 3) or [None])[-1]

    def run_command(self, command):
        """Returns the `done` or `error` event."""
        index = len(self.events)
        self.send_command(command)
        return wait_until(
            lambda: next(
                (event for event in self.events[index:] if event["event"] in ("done", "error")),
                None,
            ),
            5,
        )

    def sign_in(self, badge):
        start = time.time() - 0.002
        self.send_command(f"sign-in {badge}")
        assert wait_until(lambda: self.find_events("signed_in", start), 10), (
            f"{self.name} did not accept badge {badge}"
        )

    def list_cues(self, since=0.0):
        return [
            (event["cue"], round(event["time"] - since, 2))
            for event in self.find_events("cue", since)
        ]

    def measure_gain_db(self, talker, duration_s=1.5):
        """Returns the median level of the tone of `talker` in the next `duration_s`, relative
        to the sent level."""
        start = time.time()
        time.sleep(duration_s)
        return round(
            20
            * float(np.log10(np.median(self.measure_levels(talker, start, time.time())[1]) + 1e-5)),
            1,
        )

    def print_events(self, since=0.0):
        for event in self.events:
            if event["time"] >= since and event["event"] not in ("done", "status"):
                fields = {
                    name: value for name, value in event.items() if name not in ("time", "event")
                }
                print(
                    f"  {self.name} {event['time'] - since:+8.3f} {event['event']}"
                    f" {json.dumps(fields)[:170]}"
                )

    def measure_levels(self, talker, start, end):
        """Returns (times, levels) of the tone of `talker` in 20 ms windows; 1 is the sent level."""
        chunks = [chunk for chunk in self.chunks if start <= chunk[0] <= end]
        data = b"".join(data for _, data in chunks)
        count = len(data) // 2 // WINDOW_SAMPLE_COUNT
        if not count:
            return np.zeros(0), np.zeros(0)
        windows = (
            np.frombuffer(data, np.int16, count * WINDOW_SAMPLE_COUNT)
            .reshape(count, -1)
            .astype(np.float32)
        )
        taper = np.hanning(WINDOW_SAMPLE_COUNT)
        carrier = taper * np.exp(
            -2j * np.pi * talker.frequency_hz * np.arange(WINDOW_SAMPLE_COUNT) / SAMPLE_RATE
        )
        levels = np.hypot(
            windows @ carrier.real.astype(np.float32), windows @ carrier.imag.astype(np.float32)
        )
        ends = np.cumsum([len(data) // 2 for _, data in chunks])
        times = np.interp(
            (np.arange(count) + 1) * WINDOW_SAMPLE_COUNT, ends, [chunk[0] for chunk in chunks]
        )
        return times, levels * 2 / taper.sum() / 32767 / TONE_AMPLITUDE

    def measure_audible_share(self, talker, start, end, threshold=0.12):
        levels = self.measure_levels(talker, start, end)[1]
        return float((levels > threshold).mean()) if len(levels) else 0.0

    def find_gaps(self, talker, start, end, min_duration_s=0.3, threshold=0.12):
        """Returns (offset from `start`, duration) of each interval without the tone of `talker`."""
        times, levels = self.measure_levels(talker, start, end)
        edges = np.concatenate([[start], times[levels > threshold], [end]])
        return [
            (
                round(float(edges[index] - start), 2),
                round(float(edges[index + 1] - edges[index]), 2),
            )
            for index in np.flatnonzero(np.diff(edges) > min_duration_s)
        ]


class Cluster:
    def __init__(self):
        self.binary = os.path.abspath(os.environ["QUAYVOX"])
        self.directory = Path(tempfile.mkdtemp(prefix="quayvox-devices-"))
        self.processes, self.addresses, self.headsets, self.sites = {}, {}, {}, {}
        self.tone_duration_s = 100
        self.environment = {
            **os.environ,
            "HOME": str(self.directory),
            "XDG_RUNTIME_DIR": str(self.directory),
            "PULSE_SERVER": f"unix:{self.directory}/sound-socket",
            "DBUS_SESSION_BUS_ADDRESS": "disabled:",
        }

    def start_cluster(self, relay_counts, control_sites=None, wan_delay_s=0.015, worker_count=1):
        """`relay_counts` maps each site to its number of relays, which are named SITE-1 and up."""
        self.network = Network(wan_delay_s)
        self.site_names = list(relay_counts)
        control_sites = control_sites or [self.site_names[0]] * 3
        nodes = [
            (f"control-{index + 1}", "control", site) for index, site in enumerate(control_sites)
        ]
        nodes += [
            (f"{site}-{index + 1}", "relay", site)
            for site, count in relay_counts.items()
            for index in range(count)
        ]
        self.control_names = [name for name, role, _ in nodes if role == "control"]
        self.relay_names = [name for name, role, _ in nodes if role == "relay"]
        lines = [f"sites = {json.dumps(self.site_names)}", "nodes = ["]
        for name, role, site in nodes:
            address = self.allocate_address(name, site)
            workers = f", workers = {worker_count}" if role == "relay" else ""
            lines.append(
                f'{{ name = "{name}", role = "{role}", site = "{site}", address = "{address}:7400",'
                f' monitoring_listen = "{address}:9400", runtime_dir ='
                f' "{self.directory}/run/{name}"{workers} }},'
            )
        (self.directory / "port.toml").write_text("\n".join(lines + ["]"]))
        subprocess.run(
            [self.binary, "init", "port.toml", "--output", "port"],
            cwd=self.directory,
            check=True,
            stdout=subprocess.DEVNULL,
        )
        for name in self.relay_names:
            path = self.directory / "port" / name / "node.toml"
            text = path.read_text()
            path.write_text(
                text.replace("[relay]", "[relay]\npin_threads = false")
                if "[relay]" in text
                else text + "\n[relay]\npin_threads = false\n"
            )
        for name, _, _ in nodes:
            self.start_node(name)
        assert wait_until(
            lambda: (
                self.run_ctl(
                    "channel", "add", "Unused", "--key", "first-change", check=False
                ).returncode
                == 0
            )
        ), "the cluster accepts no change"

    def allocate_address(self, name, site):
        self.addresses[name] = f"10.0.{self.site_names.index(site) + 1}.{len(self.addresses) + 1}"
        self.sites[name] = site
        return self.addresses[name]

    def start_node(self, name):
        role = "control" if name.startswith("control") else "relay"
        self.processes[name] = subprocess.Popen(
            [self.binary, role, "--config", f"port/{name}/node.toml"],
            cwd=self.directory,
            stdout=open(self.directory / f"{name}.log", "a"),
            stderr=subprocess.STDOUT,
        )

    def stop_process(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def clear_runtime_directory(self, name):
        """Has the effect of a reboot on a stopped node."""
        shutil.rmtree(self.directory / "run" / name, ignore_errors=True)

    def run_ctl(self, *arguments, check=True, standard_input=""):
        result = subprocess.run(
            [self.binary, "ctl", "--cluster", "port/cluster.json", *arguments],
            cwd=self.directory,
            input=standard_input,
            capture_output=True,
            text=True,
            timeout=90,
        )
        assert not check or result.returncode == 0, (
            f"ctl {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}"
        )
        return result

    def apply_operations(self, operations, *options, check=True):
        (self.directory / "operations.json").write_text(json.dumps({"operations": operations}))
        return self.run_ctl("apply", "operations.json", "--confirm", *options, check=check)

    def create_routes(self, users, channels):
        """`users` maps a name to its site; `channels` maps a name to (members, `add_channel`
        fields)."""
        operations = [
            {"op": "add_user", "name": name, "site": site} for name, site in users.items()
        ]
        for name, (members, fields) in channels.items():
            operations.append({"op": "add_channel", "name": name, **fields})
            operations += [
                {
                    "op": "join",
                    "user": user.rstrip("?"),
                    "channel": name,
                    "listen_only": user.endswith("?"),
                }
                for user in members
            ]
        self.apply_operations(operations)

    def write_tone(self, frequency_hz):
        path = self.directory / f"tone-{frequency_hz}.wav"
        if not path.exists():
            phases = 2 * np.pi * frequency_hz * np.arange(SAMPLE_RATE) / SAMPLE_RATE
            second = (
                32767 * TONE_AMPLITUDE * (np.sin(phases) + np.random.normal(0, 0.05, SAMPLE_RATE))
            ).astype(np.int16)
            with wave.open(str(path), "wb") as file:
                file.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
                file.writeframes(second.tobytes() * self.tone_duration_s)
        return str(path)

    def add_headset(
        self, user, site, talk_mode=None, name=None, options=(), is_started=True, is_pooled=False
    ):
        """The headset is located at `site`. With `talk_mode` None it only listens."""
        name = name or user
        if is_pooled:
            self.run_ctl("device", "add", user, "--site", site)
        self.run_ctl(
            "device" if is_pooled else "user", "credentials", user, "--output", f"{name}.json"
        )
        talker_count = sum(1 for headset in self.headsets.values() if headset.frequency_hz)
        frequency_hz = 430 + 190 * talker_count if talk_mode else None
        options = [*options, "--talk", talk_mode] if talk_mode else list(options)
        headset = self.headsets[name] = Headset(
            self, name, user, self.allocate_address(name, site), frequency_hz, options
        )
        if is_started:
            headset.start_process()
        return headset

    def wait_for_headsets(self):
        for headset in self.headsets.values():
            assert not headset.process or wait_until(
                lambda headset=headset: headset.find_events("ready")
            ), f"{headset.name} is not ready: {headset.events}"

    def list_hosts(self, site):
        return [name for name in self.addresses if self.sites[name] == site]

    def add_rule(self, sources, destinations, is_symmetric=True, **effect):
        """With no `effect`, drops each packet."""
        ends = [{self.addresses[name] for name in names} for names in (sources, destinations)]
        effect = effect or {"loss": 1}
        self.network.set_rules(
            self.network.rules + [(*ends, effect)] + [(*ends[::-1], effect)] * is_symmetric
        )

    def clear_rules(self):
        self.network.set_rules([])


class SoundServer:
    """A private PulseAudio server whose devices are null sinks and their remapped monitors."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.start_process()

    def start_process(self):
        self.start_program(
            "pulseaudio",
            [
                "pulseaudio",
                "-n",
                "--exit-idle-time=-1",
                "--use-pid-file=no",
                "--realtime=no",
                "--high-priority=no",
                (
                    "--load=module-native-protocol-unix auth-anonymous=1"
                    f" socket={self.cluster.directory}/sound-socket"
                ),
            ],
        )
        assert wait_until(lambda: self.run_pactl("info", check=False)), "PulseAudio does not listen"

    def start_program(self, name, command, stdout=subprocess.DEVNULL):
        self.cluster.processes[name] = subprocess.Popen(
            command,
            env=self.cluster.environment,
            bufsize=0,
            stdout=stdout,
            stderr=subprocess.DEVNULL,
        )
        return self.cluster.processes[name]

    def run_pactl(self, arguments, check=True):
        return subprocess.run(
            ["pactl", *arguments.split()],
            env=self.cluster.environment,
            capture_output=True,
            text=True,
            check=check,
        ).stdout.strip()

    def add_sink(self, name):
        """Returns the index of the module."""
        return self.run_pactl(
            f"load-module module-null-sink sink_name={name} rate=48000 channels=1 norewinds=1"
        )

    def add_microphone(self, name, frequency_hz):
        """Adds a source that carries a tone, and returns the index of the module."""
        if f"{name}-air" not in self.run_pactl("list short sinks"):
            self.add_sink(f"{name}-air")
            self.start_program(
                f"{name}-tone",
                [
                    "paplay",
                    f"--device={name}-air",
                    "--latency-msec=100",
                    self.cluster.write_tone(frequency_hz),
                ],
            )
        return self.run_pactl(
            f"load-module module-remap-source source_name={name} master={name}-air.monitor"
        )

    def record_sink(self, name, headset):
        """Appends what the sink plays to the audio of `headset`."""
        command = [
            "parec",
            f"--device={name}.monitor",
            "--rate=48000",
            "--channels=1",
            "--format=s16le",
            "--latency-msec=20",
        ]
        if f"parec-{name}" in self.cluster.processes:
            self.cluster.stop_process(f"parec-{name}")
        process = self.start_program(f"parec-{name}", command, subprocess.PIPE)
        threading.Thread(target=headset.read_audio, args=(process,), daemon=True).start()


class InputDevice:
    """A FIFO that carries the kernel's `input_event` records, as in the product's own tests."""

    def __init__(self, cluster, name):
        self.path = cluster.directory / name
        os.mkfifo(self.path)
        self.connect_device()

    def connect_device(self):
        self.descriptor = os.open(self.path, os.O_RDWR)

    def disconnect_device(self):
        os.close(self.descriptor)

    def send_key(self, code, is_down):
        os.write(self.descriptor, struct.pack("qqHHi", 0, 0, 1, code, is_down))

    def type_digits(self, digits):
        for code in [2 + (int(digit) - 1) % 10 for digit in digits] + [28]:
            self.send_key(code, True)
            self.send_key(code, False)


class LibraryOptions(ctypes.Structure):
    _fields_ = [
        ("abi_version", ctypes.c_uint32),
        *(
            (name, ctypes.c_char_p)
            for name in ("credentials_path", "state_path", "site", "channel")
        ),
        ("input_latency_us", ctypes.c_uint32),
        ("output_latency_us", ctypes.c_uint32),
        ("is_listen_only", ctypes.c_bool),
        ("has_second_link", ctypes.c_bool),
    ]


class LibraryAddress(ctypes.Structure):
    _fields_ = [("ip", ctypes.c_uint8 * 16), ("port", ctypes.c_uint16), ("is_ipv6", ctypes.c_bool)]


class LibraryDatagram(ctypes.Structure):
    _fields_ = [
        ("destination", LibraryAddress),
        ("uses_link", ctypes.c_bool * 2),
        ("length", ctypes.c_size_t),
        ("bytes", ctypes.c_uint8 * 1200),
    ]


def run_library_host(
    credentials,
    address,
    frequency_hz,
    input_latency_us=0,
    output_latency_us=0,
    block_length=240,
    clock_ppm=0,
    audio_ppm=0,
):
    """Hosts the C library: commands on standard input, audio on standard output, and events on
    standard error."""
    library, handle, size_t = (
        ctypes.CDLL(os.environ["QUAYVOX_LIBRARY"]),
        ctypes.c_void_p(),
        ctypes.c_size_t,
    )

    def get_now():
        return ctypes.c_uint64(int(time.monotonic() * (1e6 + clock_ppm)))

    options = LibraryOptions(
        1,
        credentials.encode(),
        input_latency_us=input_latency_us,
        output_latency_us=output_latency_us,
    )
    assert library.quayvox_open_headset(ctypes.byref(options), get_now(), ctypes.byref(handle)) == 0
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.bind((address, 0))
    tone = (
        TONE_AMPLITUDE
        * np.sin(2 * np.pi * (frequency_hz or 430) * np.arange(2 * SAMPLE_RATE) / SAMPLE_RATE)
    ).astype(np.float32)
    output, datagram, text, deadline_us = (
        np.zeros(block_length, np.float32),
        LibraryDatagram(),
        ctypes.c_char_p(),
        ctypes.c_uint64(),
    )
    position, block_time = 0, time.monotonic()
    while True:
        library.quayvox_get_deadline(handle, ctypes.byref(deadline_us))
        readable = select.select(
            [udp, 0],
            [],
            [],
            max(0, min(block_time, deadline_us.value / (1e6 + clock_ppm)) - time.monotonic()),
        )[0]
        if udp in readable:
            payload, (host, port) = udp.recvfrom(2048)
            source = LibraryAddress((ctypes.c_uint8 * 16)(*socket.inet_aton(host)), port)
            library.quayvox_handle_datagram(
                handle, get_now(), ctypes.byref(source), payload, size_t(len(payload))
            )
        for command in os.read(0, 4096).splitlines() if 0 in readable else []:
            result = library.quayvox_execute_command(handle, get_now(), command)
            print(
                json.dumps({"event": "error" if result < 0 else "done"}),
                file=sys.stderr,
                flush=True,
            )
        if time.monotonic() >= block_time:
            library.quayvox_capture_audio(
                handle,
                get_now(),
                ctypes.c_void_p(tone[position % SAMPLE_RATE :].ctypes.data),
                size_t(block_length),
            )
            library.quayvox_render_audio(
                handle, get_now(), ctypes.c_void_p(output.ctypes.data), size_t(block_length)
            )
            os.write(1, (output * 32767).astype(np.int16).tobytes())
            position += block_length
            block_time += block_length / SAMPLE_RATE / (1 + audio_ppm / 1e6)
        while library.quayvox_poll_datagram(handle, get_now(), ctypes.byref(datagram)) == 1:
            udp.sendto(
                bytes(datagram.bytes)[: datagram.length],
                (socket.inet_ntoa(bytes(datagram.destination.ip)[:4]), datagram.destination.port),
            )
        while library.quayvox_poll_event(handle, ctypes.byref(text)) == 1:
            print(text.value.decode(), file=sys.stderr, flush=True)


def run_scenario(scenario):
    """Exits with 1 if `scenario(cluster, is_control)` returns a failure, 0 if not, and 2 if it
    raises."""
    if "QUAYVOX_IN_NAMESPACE" not in os.environ:
        environment = {
            **os.environ,
            "QUAYVOX_IN_NAMESPACE": "1",
            "OPENBLAS_NUM_THREADS": "1",
            "PYTHONDONTWRITEBYTECODE": "1",
        }
        os.execvpe(
            "unshare",
            ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, "-u", *sys.argv],
            environment,
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = None
    try:
        cluster = Cluster()
        failure = scenario(cluster, "--control" in sys.argv)
        exit_code, message = (1, f"BUG: {failure}") if failure else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        exit_code, message = 2, f"SET-UP FAILED: {error}"
    finally:
        if cluster:
            for name in list(cluster.processes):
                cluster.stop_process(name)
            shutil.rmtree(cluster.directory, ignore_errors=True)
    print(message)
    sys.exit(exit_code)


if __name__ == "__main__":
    run_library_host(**json.loads(sys.argv[1]))
