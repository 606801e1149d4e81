"""Real headsets on pipes. A tone's frequency encodes its talker and the time modulo 1.5 s."""

import cmath
import contextlib
import fcntl
import itertools
import json
import math
import operator
import os
import socket
import subprocess
import sys
import termios
import threading
import time
from array import array
from typing import IO, Literal

from .cluster import Cluster, wait_until
from .history import FAULTY_MEMBER, TALKERS, Event, History, Json, Tone, View

# A `lossy` device transfers a third of the samples. Only a microphone can be `silent`.
DeviceState = Literal["working", "stalled", "lossy", "silent"]

SAMPLE_RATE = 48_000
SYMBOL_COUNT = 6
SYMBOL_DURATION_S = 0.25
AMPLITUDE = 4000
FRAME_LENGTH = 960
WINDOW_LENGTH = 1920
# A symbol must fill this many consecutive windows, which excludes the codec's transients.
MIN_WINDOW_COUNT = 3
MIN_PAUSE_S = 0.2
# Each frequency is a multiple of this, so each frame starts at phase 0.
FREQUENCY_STEP = 100
# By symbol. After a larger step, a decoder that starts within a burst can ring at another symbol.
STEP_COUNTS = (0, 2, 4, 5, 3, 1)
FREQUENCIES = {
    talker: [(4 + index * SYMBOL_COUNT + count) * FREQUENCY_STEP for count in STEP_COUNTS]
    for index, talker in enumerate(TALKERS)
}
# Above twice the highest frequency, so decimation needs no filter.
DETECTOR_RATE = 8000
PERIOD_LENGTH = DETECTOR_RATE // FREQUENCY_STEP
DECIMATED_LENGTH = WINDOW_LENGTH * DETECTOR_RATE // SAMPLE_RATE
HANN_WINDOW = [
    math.sin(math.pi * index / DECIMATED_LENGTH) ** 2 * 4 / DECIMATED_LENGTH
    for index in range(DECIMATED_LENGTH)
]
PHASORS = {
    frequency: [
        cmath.rect(1, math.tau * frequency * index / DETECTOR_RATE)
        for index in range(PERIOD_LENGTH)
    ]
    for frequency in itertools.chain(*FREQUENCIES.values())
}


def build_frame(frequency: int) -> bytes:
    phases = (math.tau * frequency * index / SAMPLE_RATE for index in range(FRAME_LENGTH))
    return array("h", (round(AMPLITUDE * math.sin(phase)) for phase in phases)).tobytes()


def detect_symbols(block: bytes) -> dict[str, int]:
    """Return each talker's strongest symbol in the window `block`, or -1 if it has none."""
    samples = list(
        map(operator.mul, array("h", block)[:: SAMPLE_RATE // DETECTOR_RATE], HANN_WINDOW)
    )
    period = [sum(samples[index::PERIOD_LENGTH]) for index in range(PERIOD_LENGTH)]
    symbols = {}
    for talker, frequencies in FREQUENCIES.items():
        amplitudes = [
            abs(sum(map(operator.mul, period, PHASORS[frequency]))) for frequency in frequencies
        ]
        peak = max(amplitudes)
        symbols[talker] = amplitudes.index(peak) if peak > AMPLITUDE / 4 else -1
    return symbols


def estimate_write_time(pipe: IO[bytes]) -> float:
    """Return when the last byte read from `pipe` was written, given the backlog that follows it."""
    now = time.time()
    backlog_size = int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), sys.byteorder)
    return now - backlog_size / 2 / SAMPLE_RATE


def read_window(pipe: IO[bytes]) -> tuple[bytes, float] | None:
    """Return the next window and its end time. A window never spans a pause of the writer."""
    block, write_time = b"", 0.0
    while missing_size := 2 * WINDOW_LENGTH - len(block):
        if not (chunk := os.read(pipe.fileno(), missing_size)):
            return None
        previous_time, write_time = write_time, estimate_write_time(pipe)
        block = chunk if write_time - previous_time > MIN_PAUSE_S else block + chunk
    return block, write_time


class Headset:
    def __init__(self, cluster: Cluster, user: str, history: History) -> None:
        self.cluster, self.user, self.history = cluster, user, history
        self.device_state: DeviceState = "working"
        self.start_process()

    def start_process(self) -> None:
        cluster, user = self.cluster, self.user
        self.is_ready = threading.Event()
        self.socket_path = cluster.directory / f"{os.urandom(4).hex()}.socket"
        command = [cluster.binary, "headset", f"--credentials={cluster.directory / user}.json"]
        command += ["--no-cues", "--bind=127.0.0.1:0", f"--control-socket={self.socket_path}"]
        if user in TALKERS:
            command += ["--talk=open", "--input=-", "--output=none"]
        elif user == FAULTY_MEMBER:
            command += ["--talk=ptt", "--input=-", "--output=-"]
        else:
            command += ["--talk=off", "--input=none", "--output=-"]
        pipe = subprocess.PIPE
        stderr = subprocess.STDOUT if user in TALKERS else pipe
        self.history.events.append(Event(user, time.time(), {"event": "started"}))
        process = self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=stderr)
        cluster.cleanup.callback(process.kill)
        for target, stream in (
            (self.record_events, process.stderr or process.stdout),
            (self.write_tones, process.stdin)
            if user in TALKERS
            else (self.record_tones, process.stdout),
        ):
            threading.Thread(target=target, args=[stream], daemon=True).start()

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def wait_until_ready(self) -> None:
        wait_until(self.is_ready.is_set, f"the ready event of {self.user}")

    def send_command(self, command: str) -> Json:
        """Return the reply to `command`."""
        if command != "status":
            fields = {"event": "command", "command": command}
            self.history.events.append(Event(self.user, time.time(), fields))
        with socket.socket(socket.AF_UNIX) as connection, connection.makefile() as replies:
            connection.settimeout(10)
            connection.connect(str(self.socket_path))
            connection.sendall(f"{command}\n".encode())
            reply: Json = json.loads(replies.readline())
        self.history.events.append(Event(self.user, time.time(), reply))
        return reply

    def record_events(self, pipe: IO[bytes]) -> None:
        for line in pipe:
            fields: Json = json.loads(line) if line.startswith(b"{") else {"event": line.decode()}
            event = Event(self.user, fields.get("unix_ms", time.time() * 1000) / 1000, fields)
            self.history.events.append(event)
            if fields["event"] == "ready":
                self.is_ready.set()
            if fields["event"] == "view_applied":
                views = self.history.views.setdefault(self.user, [])
                views.append(View(event.time, fields["version"]))

    def write_tones(self, pipe: IO[bytes]) -> None:
        frames, due_time = list(map(build_frame, FREQUENCIES[self.user])), time.time()
        with contextlib.suppress(BrokenPipeError):
            for frame_index in itertools.count():
                state, symbol = (
                    self.device_state,
                    int(time.time() / SYMBOL_DURATION_S) % SYMBOL_COUNT,
                )
                if state == "working" or (state == "lossy" and frame_index % 3 == 0):
                    os.write(pipe.fileno(), frames[symbol])
                elif state == "silent":
                    os.write(pipe.fileno(), bytes(2 * FRAME_LENGTH))
                # Like a microphone, skip the samples of a stall instead of queueing them.
                due_time = max(due_time + FRAME_LENGTH / SAMPLE_RATE, time.time() - 0.04)
                time.sleep(max(0.0, due_time - time.time()))

    def record_tones(self, pipe: IO[bytes]) -> None:
        recent_symbols: dict[str, list[int]] = {talker: [] for talker in TALKERS}
        while result := read_window(pipe):
            block, write_time = result
            for talker, symbol in detect_symbols(block).items():
                symbols = recent_symbols[talker] = [*recent_symbols[talker], symbol][
                    -MIN_WINDOW_COUNT:
                ]
                if symbol >= 0 and symbols.count(symbol) == MIN_WINDOW_COUNT:
                    self.history.tones.append(Tone(self.user, talker, write_time, symbol))
            if self.device_state != "working":
                self.discard_output(pipe)
                recent_symbols = {talker: [] for talker in TALKERS}

    def discard_output(self, pipe: IO[bytes]) -> None:
        """Read as the faulty earpiece does, and then empty the kernel's buffer of `pipe`."""
        while self.device_state != "working":
            time.sleep(3 * FRAME_LENGTH / SAMPLE_RATE)
            if self.device_state == "lossy":
                os.read(pipe.fileno(), 2 * FRAME_LENGTH)
        os.read(pipe.fileno(), fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ))
