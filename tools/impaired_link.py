"""Puts programs behind the reference Wi-Fi link. It needs root, and a private network namespace."""

import ctypes
import fcntl
import heapq
import json
import math
import multiprocessing
import os
import random
import select
import socket
import struct
import subprocess
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from local_cluster import REPOSITORY

LINK = tomllib.loads((REPOSITORY / "scenarios/peak.toml").read_text())["network"]["wifi"]
NORMAL_P99 = 2.326
CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
IP_PROTOCOL_OFFSET = 9


def run_ip_commands(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def unshare_network() -> None:
    """Moves the calling thread into a new network namespace."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot create a network namespace; run as root")
    run_ip_commands("link set lo up")


def open_tun_device(name: str, address: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    for setting in ["route_localnet", "forwarding"]:
        Path(f"/proc/sys/net/ipv4/conf/{name}/{setting}").write_text("1")
    run_ip_commands(f"address add {address}/24 dev {name}", f"link set {name} up")
    return descriptor


def generate_losses(rng: random.Random, outage_ms: float) -> Iterator[bool]:
    """Yields whether a packet is lost now, in outages of a mean `outage_ms` unless that is 0."""
    loss_share = LINK["loss_percent"] / 100
    is_down, state_end_s = True, time.monotonic()
    while True:
        while outage_ms and state_end_s <= time.monotonic():
            is_down = not is_down
            mean_ms = outage_ms if is_down else outage_ms * (1 - loss_share) / loss_share
            state_end_s += rng.expovariate(1000 / mean_ms)
        yield is_down if outage_ms else rng.random() < loss_share


def draw_delays_s(rng: random.Random, losses: Iterator[bool]) -> Iterator[float]:
    """Yields the delay of each delivered copy of one packet."""
    if next(losses):
        return
    sigma = math.log(LINK["delay_p99_ms"] / LINK["delay_median_ms"]) / NORMAL_P99
    for _ in range(1 + (rng.uniform(0, 100) < LINK["duplicate_percent"])):
        is_late = rng.uniform(0, 100) < LINK["late_percent"]
        delay_ms = LINK["delay_median_ms"] * rng.lognormvariate(0, sigma)
        yield (delay_ms + is_late * rng.uniform(*LINK["late_extra_ms"])) / 1000


def forward_packets(devices: list[int], seed: int, outage_ms: float, blocks_udp: bool) -> None:
    """Impairs only UDP, so that the console loads quickly; with `blocks_udp`, all that passes."""
    rng = random.Random(seed)
    losses = {device: generate_losses(random.Random(rng.random()), outage_ms) for device in devices}
    queue: list[tuple[float, int, bytes]] = []
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        for source in select.select(devices, [], [], timeout_s)[0]:
            packet, destination = os.read(source, 2048), sum(devices) - source
            is_udp = packet[IP_PROTOCOL_OFFSET] == socket.IPPROTO_UDP
            if is_udp and blocks_udp:
                continue
            for delay_s in draw_delays_s(rng, losses[source]) if is_udp or blocks_udp else [0.0]:
                heapq.heappush(queue, (time.monotonic() + delay_s, destination, packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*heapq.heappop(queue)[1:])


@contextmanager
def run_impaired_link(
    index: int, outage_ms: float = 0, seed: int = 0, blocks_udp: bool = False
) -> Iterator[list[str]]:
    """Yields a command prefix. Behind it, 127.0.0.1 is the caller's, at the far end of the link."""

    def create_client_namespace() -> tuple[int, int]:
        unshare_network()
        device = open_tun_device("wifi", f"10.0.{index}.2")
        run_ip_commands("address flush dev lo", f"route add default via 10.0.{index}.1")
        return device, os.open("/proc/thread-self/ns/net", os.O_RDONLY)

    with ThreadPoolExecutor(1) as executor:
        client_device, namespace = executor.submit(create_client_namespace).result()
    devices = [client_device, open_tun_device(f"wifi{index}", f"10.0.{index}.1")]
    forwarder = multiprocessing.get_context("fork").Process(
        target=forward_packets, args=(devices, 256 * seed + index, outage_ms, blocks_udp)
    )
    forwarder.start()
    try:
        yield ["nsenter", f"--net=/proc/{os.getpid()}/fd/{namespace}"]
    finally:
        forwarder.terminate()
        forwarder.join()
        for descriptor in [*devices, namespace]:
            os.close(descriptor)


def count_sent_bytes(index: int) -> int:
    """Returns the size of all IP packets that have entered link `index` towards its client."""
    output = subprocess.check_output(["ip", "-json", "-stats", "link", "show", f"wifi{index}"])
    return int(json.loads(output)[0]["stats64"]["tx"]["bytes"])
