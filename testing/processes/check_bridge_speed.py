#!/usr/bin/env python3
"""Usage: PYTHONPATH=tools check_bridge_speed.py [--case LOAD[,LOAD...]] [--keep]

Confines a bridge to one core, and loads it with 100 calls from SIPp that carry recorded speech.
For each load it prints the bridge's CPU time, and the delay that the bridge adds: that from
mouth to ear between a telephone and a headset, less that between two headsets. The telephone sends
packets of 20 ms, and plays each as it arrives. QUAYVOX names the program. The exit status is that
of run_case.py.
"""

import json
import os
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

import numpy as np
from speech_delay import MIN_SPEECH_RMS, measure_delays_ms, summarize_delays

from testbed import Cluster, Headset, get_case, require, run_scenario
from testbed.audio import SAMPLE_RATE
from testbed.opus_callers import start_opus_callers
from testbed.radio import MU_LAW_VALUES, SO_TIMESTAMPNS
from testbed.telephone import (
    BRIDGE_HOST,
    NARROWBAND_RATE,
    REFERENCE_SPEECH,
    add_line,
    encode_mu_law,
    list_calls,
    read_speech,
    resample,
    start_sipp,
    start_telephone_cluster,
    wait_for_lines,
)

CALL_COUNT, MAX_ADDED_DELAY_MS, MIN_HEARD_PERCENT = 100, 50, 95
DURATION_S, WARM_UP_S = 12, 3
# The channels that the calls are spread over, and the callers who talk without a pause.
LOADS = {
    "idle": (0, 0),
    "conferences": (20, 20),
    "dialogues": (50, 50),
    "wideband": (50, 50),
    "opus": (50, 50),
    "everyone": (50, 100),
}
# Nobody can follow a call in which both ends always talk, so that load has no target.
TARGET_LOADS = ["idle", "conferences", "dialogues", "wideband", "opus"]
# The speech and the silence of the load "wideband", from asterisk-core-sounds-en-g722.
PROMPT_DIRECTORY = Path("/usr/share/asterisk/sounds/en_US_f_Allison")
G722_FILES = ["demo-instruct.g722", "silence/10.g722"]
# The other callers send the noise of a quiet room, at -55 dBFS.
ROOM_NOISE = np.random.default_rng(1).normal(0, 58, len(REFERENCE_SPEECH))
# Every path gets the band that a telephone carries.
SPEECH = resample(REFERENCE_SPEECH, NARROWBAND_RATE, SAMPLE_RATE)
BLOCK_LENGTH = 240


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def place_blocks(blocks: list[tuple[float, np.ndarray]], start: float) -> np.ndarray:
    """Returns `DURATION_S` of audio from the Unix time `start`. The blocks of each second play back
    to back, as early as lets each play after its arrival."""
    audio = np.zeros((DURATION_S + 1) * SAMPLE_RATE)
    for second in range(DURATION_S):
        if group := [block for block in blocks if second <= block[0] - start < second + 1]:
            offsets = np.cumsum([0] + [len(samples) for _, samples in group[:-1]]) / SAMPLE_RATE
            origin = max([arrival - start for arrival, _ in group] - offsets)
            samples = np.concatenate([samples for _, samples in group])
            target = audio[round(origin * SAMPLE_RATE) :][: len(samples)]
            target[:] = samples[: len(target)]
    return audio


class TimedTelephone:
    """The RTP of a call that SIPp signals."""

    def __init__(self, cluster: Cluster, extension: str) -> None:
        self.socket, self.packets = socket.socket(type=socket.SOCK_DGRAM), list[tuple]()
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.bind(("127.3.2.1", 0))
        self.socket.settimeout(30)
        start_sipp(cluster, [extension], 3600, media_address=self.socket.getsockname())
        self.bridge_address = self.socket.recvfrom(2000)[1]
        assert self.bridge_address[0] == BRIDGE_HOST
        threading.Thread(target=self.read_packets, daemon=True).start()

    def read_packets(self) -> None:
        while True:
            data, ancillary, _, _ = self.socket.recvmsg(2000, 64)
            seconds, nanoseconds = struct.unpack("qq", ancillary[0][2])
            self.packets.append((seconds + nanoseconds / 1e9, data[12:]))

    def send_packet(self, index: int, payload: bytes) -> None:
        header = struct.pack("!BBHII", 0x80, 0, index & 0xFFFF, 160 * index, 1)
        self.socket.sendto(
            header + payload[160 * index % len(payload) :][:160], self.bridge_address
        )

    def get_audio(self, start: float) -> np.ndarray:
        packets = [packet for packet in self.packets if packet[0] >= start]
        samples = MU_LAW_VALUES[np.frombuffer(b"".join(data for _, data in packets), np.uint8)]
        blocks = resample(samples, NARROWBAND_RATE, SAMPLE_RATE).reshape(len(packets), -1)
        return place_blocks([(p[0], b) for p, b in zip(packets, blocks, strict=True)], start)


class TimedHeadset(Headset):
    """Its microphone is a live pipe, and its output is read without a pause."""

    def create_microphone(self) -> str:
        return "-"

    def record_audio(self, stream) -> None:
        def read_chunks() -> None:
            while data := stream.read(1 << 16):
                self.chunks.append((time.time(), data))

        threading.Thread(target=read_chunks, daemon=True).start()

    def get_audio(self, start: float) -> np.ndarray:
        return place_blocks([(t, np.frombuffer(d, "<i2") / 32768) for t, d in self.chunks], start)


class Probe:
    """A headset talks to a headset and a telephone. In another channel, a telephone does."""

    def __init__(self, cluster: Cluster) -> None:
        def start_headset(name: str, channel: str, talk_mode: str) -> TimedHeadset:
            options = {"headset_type": TimedHeadset, "talk_mode": talk_mode, "is_recorded": True}
            return cluster.create_personal_headset(name, [channel], **options).start_process()

        self.talker = start_headset("Anna", "Channel 800", "open")
        self.caller = TimedTelephone(cluster, "801")
        self.listeners = {
            "headset_to_headset": start_headset("Ben", "Channel 800", "off"),
            "headset_to_telephone": TimedTelephone(cluster, "800"),
            "telephone_to_headset": start_headset("Carl", "Channel 801", "off"),
            "telephone_to_telephone": TimedTelephone(cluster, "801"),
        }
        self.speech = SPEECH[: len(SPEECH) // 960 * 960]
        self.started_at, self.is_stopped = time.time(), False
        threading.Thread(target=self.send_speech, daemon=True).start()

    def send_speech(self) -> None:
        """Sends each block at the time of its last sample."""
        pcm, length = self.speech.astype("<i2"), len(self.speech) // 6
        speech, noise = (encode_mu_law(part[:length]) for part in (REFERENCE_SPEECH, ROOM_NOISE))
        for position in range(0, 3600 * SAMPLE_RATE, BLOCK_LENGTH):
            sleep_until(self.started_at + (position + BLOCK_LENGTH) / SAMPLE_RATE)
            if self.is_stopped:
                return
            self.talker.process.stdin.write(pcm[position % len(pcm) :][:BLOCK_LENGTH].tobytes())
            if (position + BLOCK_LENGTH) % 960 == 0:
                self.caller.send_packet(position // 960, speech)
                for name in ("headset_to_telephone", "telephone_to_telephone"):
                    self.listeners[name].send_packet(position // 960, noise)

    def measure_delays(self, start: float) -> dict[str, dict[str, float]]:
        offset = round((start - self.started_at) * SAMPLE_RATE)
        mouth = np.resize(np.roll(self.speech, -offset), DURATION_S * SAMPLE_RATE) / 32768
        return {
            name: measure_path(mouth, ear.get_audio(start)) for name, ear in self.listeners.items()
        }


def measure_path(mouth: np.ndarray, ear: np.ndarray) -> dict[str, float]:
    """Returns the delay, and the share of the speech's frames that arrive with half their level."""
    delay = summarize_delays(measure_delays_ms(mouth, ear))
    shift, count = round(min(delay["p50_ms"], 500) * SAMPLE_RATE / 1000), 50 * (DURATION_S - 1)
    spoken, heard = (
        part[: 960 * count].reshape(count, -1).std(axis=1) for part in (mouth, ear[shift:])
    )
    is_heard = (heard > spoken / 2)[spoken > MIN_SPEECH_RMS][5:]
    return {
        "p50_ms": delay["p50_ms"],
        "p95_ms": delay["p95_ms"],
        "heard_percent": round(100 * is_heard.mean(), 1),
    }


def read_cpu_s(process_id: int) -> float:
    ticks = Path(f"/proc/{process_id}/stat").read_text().split()[13:15]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def start_callers(
    cluster: Cluster, load: str, extensions: list[str], is_talking: bool
) -> subprocess.Popen:
    arguments = (cluster, extensions, DURATION_S + WARM_UP_S + 10, "-r", "20")
    if load == "opus":
        noise = resample(ROOM_NOISE, NARROWBAND_RATE, SAMPLE_RATE)
        samples = read_speech(SAMPLE_RATE) if is_talking else noise
        return start_opus_callers(*arguments, samples=samples)
    if load == "wideband":
        audio = (PROMPT_DIRECTORY / G722_FILES[not is_talking]).read_bytes()
        return start_sipp(*arguments, audio=audio, payload_type=9)
    audio = encode_mu_law(REFERENCE_SPEECH if is_talking else ROOM_NOISE)
    return start_sipp(*arguments, audio=audio)


def measure_load(cluster: Cluster, probe: Probe, name: str) -> list[str]:
    """Prints the figures of one load, and returns the targets that it misses."""
    (channel_count, talker_count), bridge = LOADS[name], cluster.nodes["bridge-1"]
    extensions = [
        f"7{index % channel_count:02}" for index in range(CALL_COUNT * bool(channel_count))
    ]
    groups = [(extensions[:talker_count], True), (extensions[talker_count:], False)]
    callers = [start_callers(cluster, name, *group) for group in groups if group[0]]
    require(lambda: len(list_calls(cluster)) == len(extensions) + 3, "all calls")
    time.sleep(WARM_UP_S)
    start, cpu_s = time.time(), read_cpu_s(bridge.process.pid)
    time.sleep(DURATION_S)
    core_share = (read_cpu_s(bridge.process.pid) - cpu_s) / (time.time() - start)
    misses = ["some of SIPp's calls failed" for caller in callers if caller.wait(60)]
    delays = probe.measure_delays(start)
    figures = {"load": name, "core_percent": round(100 * core_share, 1)}
    figures["calls_per_core"] = round((len(extensions) + 3) / core_share)
    for path, delay in delays.items():
        figures[path] = list(delay.values())
        added_ms = delay["p95_ms"] - delays["headset_to_headset"]["p50_ms"]
        if added_ms > MAX_ADDED_DELAY_MS * path.count("telephone") and "telephone" in path:
            misses.append(f"{path} adds {added_ms:.0f} ms")
        if delay["heard_percent"] < MIN_HEARD_PERCENT:
            misses.append(f"{path} carries {delay['heard_percent']}% of the speech")
    print(json.dumps(figures))
    require(lambda: len(list_calls(cluster)) == 3, "the end of the calls")
    return [f"{name}: {miss}" for miss in misses if name in TARGET_LOADS]


def run_benchmark(cluster: Cluster, _is_control: bool) -> str:
    cluster.print_step = lambda text: None
    *other_cores, bridge_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    extensions = {f"7{index:02}": 6 for index in range(50)} | {"800": 2, "801": 2}
    settings = 'peers = [{ address = "127.3.1.0/24" }]\nmax_calls = 200'
    channels = [f"Channel {extension}" for extension in extensions]
    prefix = ["taskset", "--cpu-list", str(bridge_core)]
    start_telephone_cluster(cluster, settings, channels, command_prefix=prefix)
    for extension, max_calls in extensions.items():
        add_line(
            cluster, extension, "--channel", f"Channel {extension}", "--max-calls", str(max_calls)
        )
    wait_for_lines(cluster)
    probe = Probe(cluster)
    print("Each path has its median and 95th percentile in ms, and the percentage that was heard.")
    loads = get_case(",".join(LOADS)).split(",")
    misses = [miss for name in loads for miss in measure_load(cluster, probe, name)]
    probe.is_stopped = True
    return "; ".join(misses)


run_scenario(run_benchmark)
