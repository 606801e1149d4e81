"""A radio-over-IP box that exchanges G.711 RTP with bridges."""

from __future__ import annotations

import itertools
import json
import random
import socket
import struct
import threading
import time
from dataclasses import dataclass
from typing import Any

import numpy as np
import numpy.typing as npt

from .audio import AUDIBLE_LEVEL, TONE_AMPLITUDE, WINDOW_S
from .timing import require

SAMPLE_RATE, PACKET_SAMPLE_COUNT = 8000, 160
# Linux's value, which the socket module lacks.
SO_TIMESTAMPNS = 35
CODES = ~np.arange(256) & 0xFF
MAGNITUDES = ((((CODES & 15) << 3) + 132) << ((CODES >> 4) & 7)) - 132
MU_LAW_VALUES = np.where(CODES & 128, -MAGNITUDES, MAGNITUDES) / 32768


@dataclass
class Packet:
    # The kernel's Unix time of arrival.
    time: float
    ssrc: int
    samples: npt.NDArray[np.float64]

    def has_tone(self, frequency_hz: float) -> bool:
        taper = np.hanning(len(self.samples))
        carrier = np.exp(2j * np.pi * frequency_hz * np.arange(len(taper)) / SAMPLE_RATE)
        amplitude = 2 * abs((taper * carrier) @ self.samples) / taper.sum()
        return bool(amplitude > AUDIBLE_LEVEL * TONE_AMPLITUDE)


class Radio:
    """While `is_receiving`, it sends its tone to the bridges. It keeps the packets that they send.

    With `group`, both directions use that multicast group. `index` selects the ports and the tone.
    """

    def __init__(self, index: int = 0, group: str | None = None) -> None:
        port = 5004 + 4 * index
        self.frequency_hz, self.is_receiving = 2000 + 400 * index, False
        self.ssrc, self.sent_times = random.getrandbits(32), list[float]()
        self.address = (group or "127.3.0.1", port)
        self.bridge_address = (group, port) if group else ("127.3.0.2", port + 2)
        self.packets: list[Packet] = []
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.bind(self.address)
        if group:
            loopback = socket.inet_aton("127.0.0.1")
            membership = socket.inet_aton(group) + loopback
            self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
            self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, loopback)
        for target in (self.read_packets, self.send_packets):
            threading.Thread(target=target, daemon=True).start()

    def add_line(self, cluster: Any, name: str, channel: str, *options: str) -> None:
        listen, send = (f"{host}:{port}" for host, port in (self.bridge_address, self.address))
        addresses = ["--rtp-listen", listen, "--rtp-send", send]
        cluster.run_ctl("line", "add", name, "--channel", channel, *addresses, *options)

    def read_packets(self) -> None:
        while True:
            data, ancillary, _, _ = self.socket.recvmsg(2000, 64)
            seconds, nanoseconds = struct.unpack("qq", ancillary[0][2])
            if (ssrc := int.from_bytes(data[8:12])) != self.ssrc:
                samples = MU_LAW_VALUES[np.frombuffer(data[12:], np.uint8)]
                self.packets.append(Packet(seconds + nanoseconds / 1e9, ssrc, samples))

    def send_packets(self) -> None:
        phases = 2 * np.pi * self.frequency_hz * np.arange(PACKET_SAMPLE_COUNT) / SAMPLE_RATE
        errors = abs(MU_LAW_VALUES[:, None] - TONE_AMPLITUDE * np.sin(phases))
        payload, start = errors.argmin(axis=0).astype(np.uint8).tobytes(), time.monotonic()
        for index in itertools.count():
            time.sleep(max(0, start + index * WINDOW_S - time.monotonic()))
            if self.is_receiving:
                sequence, timestamp = len(self.sent_times) & 0xFFFF, index * PACKET_SAMPLE_COUNT
                header = struct.pack("!BBHII", 0x80, 0, sequence, timestamp, self.ssrc)
                self.socket.sendto(header + payload, self.bridge_address)
                self.sent_times.append(time.time())

    def list_packets(self, since: float, talker: Any = None) -> list[Packet]:
        """With `talker`, returns only the packets that have its tone."""
        packets = [packet for packet in self.packets if packet.time >= since]
        return [packet for packet in packets if not talker or packet.has_tone(talker.frequency_hz)]


def get_line(cluster: Any, name: str, **options: Any) -> dict[str, Any]:
    """Returns the line's entry in `ctl line list`, or an empty one if no control node answers."""
    lines = json.loads(cluster.try_ctl("--json", "line", "list", **options).stdout or "[]")
    return next((line for line in lines if line["name"] == name), {})


def wait_for_bridge(cluster: Any, name: str) -> str:
    """Returns the name of the bridge that runs the radio line, once that has no problem."""

    def find_bridge() -> str | None:
        line = get_line(cluster, name)
        return None if line.get("problem") else line.get("active_bridge")

    return str(require(find_bridge, f"a bridge for {name}"))
