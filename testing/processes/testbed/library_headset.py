"""A headset that is a host program of the C library."""

import ctypes
import json
import os
import select
import socket
import sys
import time
from pathlib import Path

import numpy as np

from .audio import SAMPLE_RATE, TONE_AMPLITUDE
from .headset import Headset

BLOCK_LENGTH = 240


class LibraryHeadset(Headset):
    def __init__(self, cluster, name, *, input_latency_us):
        super().__init__(cluster, name, is_recorded=True)
        self.input_latency_us = input_latency_us

    def build_command(self):
        arguments = [f"{self.name}.json", self.address, self.frequency_hz, self.input_latency_us]
        prefix = ["env", f"PYTHONPATH={Path(__file__).parents[1]}"]
        return [*prefix, sys.executable, "-m", __name__, json.dumps(arguments)]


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


def run_library_host(credentials, address, frequency_hz, input_latency_us):
    """Hosts the C library: commands on standard input, audio on standard output, and events on
    standard error."""
    library, handle, size_t = (
        ctypes.CDLL(os.environ["QUAYVOX_LIBRARY"]),
        ctypes.c_void_p(),
        ctypes.c_size_t,
    )

    def get_now():
        return ctypes.c_uint64(int(time.monotonic() * 1e6))

    options = LibraryOptions(
        1,
        credentials.encode(),
        input_latency_us=input_latency_us,
    )
    assert library.quayvox_open_headset(ctypes.byref(options), get_now(), ctypes.byref(handle)) == 0
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.bind((address, 0))
    tone = (
        TONE_AMPLITUDE * np.sin(2 * np.pi * frequency_hz * np.arange(2 * SAMPLE_RATE) / SAMPLE_RATE)
    ).astype(np.float32)
    output, datagram, text, deadline_us = (
        np.zeros(BLOCK_LENGTH, np.float32),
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
            max(0, min(block_time, deadline_us.value / 1e6) - time.monotonic()),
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
                size_t(BLOCK_LENGTH),
            )
            library.quayvox_render_audio(
                handle, get_now(), ctypes.c_void_p(output.ctypes.data), size_t(BLOCK_LENGTH)
            )
            os.write(1, (output * 32767).astype(np.int16).tobytes())
            position += BLOCK_LENGTH
            block_time += BLOCK_LENGTH / SAMPLE_RATE
        while library.quayvox_poll_datagram(handle, get_now(), ctypes.byref(datagram)) == 1:
            udp.sendto(
                bytes(datagram.bytes)[: datagram.length],
                (socket.inet_ntoa(bytes(datagram.destination.ip)[:4]), datagram.destination.port),
            )
        while library.quayvox_poll_event(handle, ctypes.byref(text)) == 1:
            print(text.value.decode(), file=sys.stderr, flush=True)


if __name__ == "__main__":
    run_library_host(*json.loads(sys.argv[1]))
