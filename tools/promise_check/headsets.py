"""Real headsets on pipes. A tone's frequency encodes its talker and the time modulo 1.5 s."""

import contextlib
import fcntl
import json
import os
import subprocess
import sys
import termios
import threading
import time
from typing import IO

import numpy as np

from .cluster import Cluster, wait_until
from .history import FAULTY_MEMBER, TALKERS, Event, History, Json, Tone, View

SAMPLE_RATE = 48_000
SYMBOL_COUNT = 6
SYMBOL_DURATION_S = 0.25
AMPLITUDE = 4000
FRAME_LENGTH = 960
WINDOW_LENGTH = 1920
# A symbol must fill this many consecutive windows, which excludes the codec's transients.
MIN_WINDOW_COUNT = 3
MIN_PAUSE_S = 0.2
FREQUENCIES = 400 + 100 * np.arange(len(TALKERS) * SYMBOL_COUNT).reshape(-1, SYMBOL_COUNT)


def write_tones(talker: str, pipe: IO[bytes], is_plugged_in: threading.Event) -> None:
    frequencies, phase, due_time = FREQUENCIES[TALKERS.index(talker)], 0.0, time.time()
    with contextlib.suppress(BrokenPipeError):
        while is_plugged_in.wait():
            frequency = frequencies[int(time.time() / SYMBOL_DURATION_S) % SYMBOL_COUNT]
            phases = phase + 2 * np.pi * frequency / SAMPLE_RATE * np.arange(1, FRAME_LENGTH + 1)
            phase = phases[-1] % (2 * np.pi)
            pipe.write((AMPLITUDE * np.sin(phases)).astype("<i2").tobytes())
            pipe.flush()
            # Like a microphone, skip the samples of a stall instead of queueing them.
            due_time = max(due_time + FRAME_LENGTH / SAMPLE_RATE, time.time() - 0.04)
            time.sleep(max(0.0, due_time - time.time()))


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


def record_tones(listener: str, pipe: IO[bytes], history: History) -> None:
    window = np.hanning(WINDOW_LENGTH) * 4 / WINDOW_LENGTH
    bin_indexes = FREQUENCIES * WINDOW_LENGTH // SAMPLE_RATE
    recent_symbols: dict[str, list[int]] = {talker: [] for talker in TALKERS}
    while result := read_window(pipe):
        block, write_time = result
        spectrum = np.abs(np.fft.rfft(np.frombuffer(block, "<i2") * window))
        for talker, amplitudes in zip(TALKERS, spectrum[bin_indexes], strict=True):
            symbol = int(amplitudes.argmax()) if amplitudes.max() > AMPLITUDE / 4 else -1
            symbols = recent_symbols[talker] = [*recent_symbols[talker], symbol][-MIN_WINDOW_COUNT:]
            if symbol >= 0 and symbols.count(symbol) == MIN_WINDOW_COUNT:
                history.tones.append(Tone(listener, talker, write_time, symbol))


class Headset:
    def __init__(self, cluster: Cluster, user: str, history: History) -> None:
        self.user, self.history = user, history
        self.is_ready, self.is_plugged_in = threading.Event(), threading.Event()
        self.is_plugged_in.set()
        command = [cluster.binary, "headset", f"--credentials={cluster.directory / user}.json"]
        command += ["--no-cues", "--bind=127.0.0.1:0"]
        if user in TALKERS:
            command += ["--talk=open", "--input=-", "--output=none"]
        elif user == FAULTY_MEMBER:
            command += ["--talk=ptt", "--input=-", "--output=-"]
        else:
            command += ["--talk=off", "--input=none", "--output=-"]
        pipe = subprocess.PIPE
        stderr = subprocess.STDOUT if user in TALKERS else pipe
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=stderr)
        cluster.cleanup.callback(self.process.kill)
        for target in (self.record_events, self.transfer_audio):
            threading.Thread(target=target, daemon=True).start()

    def wait_until_ready(self) -> None:
        wait_until(self.is_ready.is_set, f"the ready event of {self.user}")

    def send_command(self, command: str) -> None:
        assert self.process.stdin
        os.write(self.process.stdin.fileno(), f"{command}\n".encode())

    def record_events(self) -> None:
        for line in self.process.stderr or self.process.stdout or []:
            fields: Json = json.loads(line) if line.startswith(b"{") else {"event": line.decode()}
            event = Event(self.user, fields.get("unix_ms", time.time() * 1000) / 1000, fields)
            self.history.events.append(event)
            if fields["event"] == "ready":
                self.is_ready.set()
            if fields["event"] == "view_applied":
                self.history.views.append(View(self.user, event.time, fields["version"]))

    def transfer_audio(self) -> None:
        assert self.process.stdin and self.process.stdout
        if self.user in TALKERS:
            write_tones(self.user, self.process.stdin, self.is_plugged_in)
        else:
            record_tones(self.user, self.process.stdout, self.history)
