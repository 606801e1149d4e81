"""Callers in Opus. SIPp streams only codecs of a fixed size, so another process sends their RTP."""

import contextlib
import ctypes
import multiprocessing
import socket
import struct
import subprocess
import time
from typing import Any

import numpy as np

from .audio import SAMPLE_RATE
from .telephone import OPUS_PAYLOAD_TYPE, start_sipp

FRAME_LENGTH, PHASE_COUNT = 960, 10
# From opus_defines.h.
OPUS_APPLICATION_VOIP, OPUS_SET_BITRATE_REQUEST = 2048, 4002


def encode_opus(samples: np.ndarray) -> list[bytes]:
    """Returns packets of 20 ms at 24 kbit/s. `samples` are at 48 kHz, in the range of 16 bits."""
    library, output = ctypes.CDLL("libopus.so.0"), ctypes.create_string_buffer(1275)
    encoder = ctypes.create_string_buffer(library.opus_encoder_get_size(1))
    assert library.opus_encoder_init(encoder, SAMPLE_RATE, 1, OPUS_APPLICATION_VOIP) == 0
    assert library.opus_encoder_ctl(encoder, OPUS_SET_BITRATE_REQUEST, 24_000) == 0
    frames = samples[: len(samples) // FRAME_LENGTH * FRAME_LENGTH].reshape(-1, FRAME_LENGTH)
    lengths = (
        library.opus_encode(encoder, frame.tobytes(), FRAME_LENGTH, output, len(output))
        for frame in frames.astype("<i2")
    )
    return [output.raw[:length] for length in lengths]


def send_streams(
    rtp_socket: socket.socket, payloads: list[bytes], call_count: int, duration_s: int
) -> None:
    """Repeats `payloads` to each address from which `rtp_socket` receives."""
    addresses, start = dict[tuple[str, int], None](), time.monotonic()
    for tick in range(duration_s * 50 * PHASE_COUNT):
        time.sleep(max(0, start + tick / 50 / PHASE_COUNT - time.monotonic()))
        with contextlib.suppress(BlockingIOError):
            while len(addresses) < call_count:
                addresses[rtp_socket.recvfrom(1, socket.MSG_DONTWAIT)[1]] = None
        index, phase = divmod(tick, PHASE_COUNT)
        header = struct.pack("!BBHII", 0x80, OPUS_PAYLOAD_TYPE, index, FRAME_LENGTH * index, 1)
        for address in list(addresses)[phase::PHASE_COUNT]:
            rtp_socket.sendto(header + payloads[index % len(payloads)], address)


def start_opus_callers(
    cluster: Any, extensions: list[str], duration_s: int, *options: str, samples: np.ndarray
) -> subprocess.Popen:
    """Like `start_sipp`. Each caller repeats `samples`."""
    with socket.socket(type=socket.SOCK_DGRAM) as rtp_socket:
        rtp_socket.bind(("127.3.2.1", 0))
        arguments = (rtp_socket, encode_opus(samples), len(extensions), duration_s + 3)
        context = multiprocessing.get_context("fork")
        context.Process(target=send_streams, args=arguments, daemon=True).start()
        media = {"payload_type": OPUS_PAYLOAD_TYPE, "media_address": rtp_socket.getsockname()}
        return start_sipp(cluster, extensions, duration_s, *options, **media)
