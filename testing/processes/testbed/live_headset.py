"""A headset whose microphone is a pipe that is written in real time."""

import contextlib
import itertools
import json
import os
import socket
import threading
import time

from .audio import SAMPLE_RATE, generate_tone
from .headset import REPLY_KINDS, Headset

BLOCK_SAMPLE_COUNT = 480


class LiveHeadset(Headset):
    """A change of `frequency_hz` or `is_stalled` applies at once. Standard input carries the
    samples, so commands use the control socket."""

    is_stalled = False

    def create_microphone(self):
        return "-"

    def build_command(self):
        self.socket_path = str(self.cluster.directory / f"{self.name}.sock")
        return [*super().build_command(), "--control-socket", self.socket_path]

    def start_process(self, waits_until_ready=True):
        start_index = len(self.events)
        super().start_process(waits_until_ready=False)
        threading.Thread(target=self.write_tone, args=[self.process], daemon=True).start()
        if waits_until_ready:
            self.require_event("ready", start_index=start_index)
        return self

    def write_tone(self, process):
        started_at = time.monotonic()
        os.set_blocking(process.stdin.fileno(), False)
        with contextlib.suppress(BrokenPipeError):
            for index in itertools.count(0, BLOCK_SAMPLE_COUNT):
                time.sleep(max(0, started_at + index / SAMPLE_RATE - time.monotonic()))
                if not self.is_stalled:
                    # A full pipe drops the block, as a microphone does.
                    process.stdin.write(generate_tone(self.frequency_hz, BLOCK_SAMPLE_COUNT, index))

    def run_command(self, command):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(self.socket_path)
            connection.sendall(command.encode() + b"\n")
            events = map(json.loads, connection.makefile())
            return next(event for event in events if event.get("event") in REPLY_KINDS)
