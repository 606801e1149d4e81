"""One `quayvox headset` process."""

import json
import signal
import subprocess
import threading
import time
from itertools import pairwise

import numpy as np

from .audio import AUDIBLE_LEVEL, WINDOW_S, create_tone_fifo, measure_tone_levels
from .timing import wait_until

REPLY_KINDS = ("done", "error", "status")
TIMEOUT_S = 15
# An event's time is rounded down to this.
TIME_RESOLUTION_S = 0.001


class Headset:
    """It uses the credentials `name`.json. Unless `talk_mode` is "off", its microphone is a tone.

    `site` is passed as `--site`. `location` is the site whose network it is in, by default `site`.
    With `is_recorded`, its output is kept for the `measure_` methods, without cues.
    """

    def __init__(
        self,
        cluster,
        name,
        talk_mode="ptt",
        *,
        site=None,
        location=None,
        frequency_hz=None,
        is_recorded=False,
        options=(),
    ):
        self.cluster, self.name, self.talk_mode, self.site = cluster, name, talk_mode, site
        self.is_recorded, self.options = is_recorded, list(options)
        self.frequency_hz = frequency_hz or 430 + 190 * len(cluster.headsets)
        self.address = cluster.allocate_headset_address(location or site)
        self.state_path = cluster.directory / f"{name}.json.state"
        self.events, self.chunks, self.process = [], [], None
        cluster.headsets.append(self)

    def create_microphone(self):
        """Returns the value of `--input`, for one process."""
        path = self.cluster.directory / f"microphone-{len(self.cluster.processes)}.wav"
        return create_tone_fifo(path, self.frequency_hz)

    def build_command(self):
        command = [self.cluster.binary, "headset", "--json", "--credentials", f"{self.name}.json"]
        command += ["--bind", self.address, "--talk", self.talk_mode, *self.options]
        if self.site:
            command += ["--site", self.site]
        if self.talk_mode != "off" and "--input" not in self.options:
            command += ["--input", self.create_microphone()]
        if "--output" not in self.options:
            command += ["--output", "-" if self.is_recorded else "none"]
        return command + ["--no-cues", "--no-gain-control"] * self.is_recorded

    def start_process(self, waits_until_ready=True):
        start_index, pipe = len(self.events), subprocess.PIPE
        has_audio_pipe = self.is_recorded and "--output" not in self.options
        self.process = self.cluster.start_process(
            self.build_command(),
            bufsize=0,
            stdin=pipe,
            stdout=pipe,
            stderr=pipe if has_audio_pipe else subprocess.STDOUT,
        )
        event_stream = self.process.stderr or self.process.stdout
        threading.Thread(target=self.read_events, args=[event_stream], daemon=True).start()
        if has_audio_pipe:
            self.record_audio(self.process.stdout)
        if waits_until_ready:
            self.require_event("ready", start_index=start_index)
        return self

    def kill_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.wait(TIMEOUT_S)

    def stop_process(self):
        self.kill_process(signal.SIGTERM)

    def set_link(self, is_up):
        """Drops all datagrams from and to this headset unless `is_up`."""
        rules = [f"ip {side} {self.address} drop" for side in ("saddr", "daddr")]
        self.cluster.network.set_filter(self.address, [] if is_up else rules)
        self.cluster.print_step(f"{self.name}: link {'up' if is_up else 'down'}")

    def read_events(self, stream):
        for line in open(stream.fileno(), closefd=False, errors="replace"):
            try:
                event = json.loads(line)
            except ValueError:
                event = {"event": "text", "text": line.strip()}
            event["time"] = event.pop("unix_ms", time.time() * 1000) / 1000
            self.events.append(event)

    def find_events(self, kind, since=0.0, *, start_index=0, **fields):
        """Returns the events with `fields`, from the Unix time `since` and from `start_index`."""
        since -= TIME_RESOLUTION_S
        return [
            event
            for event in self.events[start_index:]
            if event["event"] == kind and event["time"] >= since and fields.items() <= event.items()
        ]

    def wait_for_event(self, kind, since=0.0, *, timeout_s=TIMEOUT_S, **filters):
        """Returns the result of `find_events` once it has an event, or None."""
        return wait_until(lambda: self.find_events(kind, since, **filters), timeout_s, 0.02)

    def require_event(self, kind, since=0.0, **filters):
        """Returns the first matching event. A timeout fails the set-up."""
        events = self.wait_for_event(kind, since, timeout_s=30, **filters)
        assert events, f"{self.name} has no {kind} {filters}; last events: {self.events[-10:]}"
        return events[0]

    def list_cues(self, since=0.0, *, start_index=0):
        return [event["cue"] for event in self.find_events("cue", since, start_index=start_index)]

    def print_events(self, since=0.0):
        for event in self.events:
            if event["time"] >= since and event["event"] not in REPLY_KINDS:
                print(f"  {self.name} {event['time'] - since:+8.3f} {json.dumps(event)[:200]}")

    def write_command(self, command):
        self.process.stdin.write(command.encode() + b"\n")

    def run_command(self, command):
        """Returns the `done`, `error` or `status` event that answers `command`."""

        def find_reply():
            events = self.events[start_index:]
            return next((event for event in events if event["event"] in kinds), None)

        start_index, kinds = len(self.events), ["status"] if command == "status" else REPLY_KINDS
        self.write_command(command)
        reply = wait_until(find_reply, TIMEOUT_S, 0.002)
        assert reply, f"{self.name} did not answer {command!r}"
        if command != "status":
            result = f"{reply['event']} {reply.get('message', '')}"
            self.cluster.print_step(f"{self.name}: {command} -> {result}")
        return reply

    def get_status(self):
        return self.run_command("status")

    def get_selected_channels(self):
        return [row["name"] for row in self.get_status()["channels"] if row["is_selected"]]

    def sign_in(self, badge):
        start_index = len(self.events)
        self.run_command(f"sign-in {badge}")
        is_accepted = self.wait_for_event("signed_in", start_index=start_index)
        assert is_accepted, f"{self.name} did not accept badge {badge}"

    def talk(self, duration_s):
        """Holds the talk button, and returns the Unix time of the press."""
        self.run_command("press")
        pressed_at = time.time()
        time.sleep(duration_s)
        self.run_command("release")
        return pressed_at

    def send_burst(self, duration_s=1.0):
        """Talks, and waits until the last frame has passed its deadline."""
        self.talk(duration_s)
        time.sleep(0.4)

    def record_audio(self, stream):
        """Appends the samples of `stream` to this headset's output."""

        def read_chunks():
            while data := stream.read(1 << 16):
                self.chunks.append((time.time(), data))
                time.sleep(0.01)

        threading.Thread(target=read_chunks, daemon=True).start()

    def measure_levels(self, talker, start, end):
        """Returns (times, levels) of the tone of `talker`; 1 is the sent level."""
        assert self.is_recorded, f"{self.name} needs is_recorded"
        chunks = [chunk for chunk in self.chunks if start <= chunk[0] <= end]
        return measure_tone_levels(chunks, talker.frequency_hz)

    def get_audible_times(self, talker, start, end):
        """Returns the times of the windows in which this headset played the tone of `talker`."""
        times, levels = self.measure_levels(talker, start, end)
        return times[levels > AUDIBLE_LEVEL].tolist()

    def measure_audible_s(self, talker, start, end):
        return round(WINDOW_S * len(self.get_audible_times(talker, start, end)), 2)

    def measure_gain_db(self, talker, duration_s=1.5):
        """Returns the median level of the tone of `talker` in the next `duration_s`."""
        start = time.time()
        time.sleep(duration_s)
        level = np.median(self.measure_levels(talker, start, time.time())[1])
        return round(20 * float(np.log10(level + 1e-5)), 1)

    def find_gaps(self, talker, start, end, min_duration_s=0.3):
        """Returns (offset from `start`, duration) of each interval without the tone of `talker`."""
        edges = [start, *self.get_audible_times(talker, start, end), end]
        return [
            (round(earlier - start, 2), round(later - earlier, 2))
            for earlier, later in pairwise(edges)
            if later - earlier > min_duration_s
        ]
