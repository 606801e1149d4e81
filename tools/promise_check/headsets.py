"""Real headsets on pipes. A tone's frequency encodes its talker and the time modulo 1.5 s."""

import contextlib
import json
import subprocess
import threading
import time
from typing import IO

import numpy as np

from .cluster import Cluster, wait_until
from .history import TALKERS, History, Tone, View

SAMPLE_RATE = 48_000
SYMBOL_COUNT = 6
SYMBOL_DURATION_S = 0.25
AMPLITUDE = 4000
FRAME_LENGTH = 960
WINDOW_LENGTH = 1920
# A symbol must fill this many consecutive windows, which excludes the codec's transients.
MIN_WINDOW_COUNT = 3
FREQUENCIES = 400 + 100 * np.arange(len(TALKERS) * SYMBOL_COUNT).reshape(-1, SYMBOL_COUNT)


def write_tones(talker: str, pipe: IO[bytes]) -> None:
    frequencies, phase, due_time = FREQUENCIES[TALKERS.index(talker)], 0.0, time.time()
    with contextlib.suppress(BrokenPipeError):
        while True:
            frequency = frequencies[int(due_time / SYMBOL_DURATION_S) % SYMBOL_COUNT]
            phases = phase + 2 * np.pi * frequency / SAMPLE_RATE * np.arange(1, FRAME_LENGTH + 1)
            phase = phases[-1] % (2 * np.pi)
            pipe.write((AMPLITUDE * np.sin(phases)).astype("<i2").tobytes())
            pipe.flush()
            # Like a microphone, skip the samples of a stall instead of queueing them.
            due_time = max(due_time + FRAME_LENGTH / SAMPLE_RATE, time.time() - 0.04)
            time.sleep(max(0.0, due_time - time.time()))


def record_tones(listener: str, pipe: IO[bytes], history: History) -> None:
    window = np.hanning(WINDOW_LENGTH) * 4 / WINDOW_LENGTH
    bin_indexes = FREQUENCIES * WINDOW_LENGTH // SAMPLE_RATE
    recent_symbols: dict[str, list[int]] = {talker: [] for talker in TALKERS}
    while len(block := pipe.read(2 * WINDOW_LENGTH)) == 2 * WINDOW_LENGTH:
        now = time.time()
        spectrum = np.abs(np.fft.rfft(np.frombuffer(block, "<i2") * window))
        for talker, amplitudes in zip(TALKERS, spectrum[bin_indexes], strict=True):
            symbol = int(amplitudes.argmax()) if amplitudes.max() > AMPLITUDE / 4 else -1
            symbols = recent_symbols[talker] = [*recent_symbols[talker], symbol][-MIN_WINDOW_COUNT:]
            if symbol >= 0 and symbols.count(symbol) == MIN_WINDOW_COUNT:
                history.tones.append(Tone(listener, talker, now, symbol))


def start_headset(
    cluster: Cluster, user: str, history: History, cleanup: contextlib.ExitStack
) -> subprocess.Popen[bytes]:
    is_talker, is_ready = user in TALKERS, threading.Event()
    command = [cluster.binary, "headset", f"--credentials={cluster.directory / user}.json"]
    command += ["--no-cues", "--bind=127.0.0.1:0"]
    if is_talker:
        command += ["--talk=open", "--input=-", "--output=none"]
    else:
        command += ["--talk=off", "--input=none", "--output=-"]
    pipe = subprocess.PIPE
    stderr = subprocess.STDOUT if is_talker else pipe
    process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=stderr)
    cleanup.callback(process.kill)

    def record_events() -> None:
        with (cluster.directory / f"{user}.log").open("wb", buffering=0) as log:
            for line in process.stderr or process.stdout or []:
                log.write(line)
                event = json.loads(line) if line.startswith(b"{") else {}
                if event.get("event") == "ready":
                    is_ready.set()
                if event.get("event") == "view_applied":
                    history.views.append(View(user, event["unix_ms"] / 1000, event["version"]))

    def transfer_audio() -> None:
        assert process.stdin and process.stdout
        if is_talker:
            write_tones(user, process.stdin)
        else:
            record_tones(user, process.stdout, history)

    for target in (record_events, transfer_audio):
        threading.Thread(target=target, daemon=True).start()
    wait_until(is_ready.is_set, f"the ready event of {user}")
    return process
