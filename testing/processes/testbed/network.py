"""Cuts with nftables, and delay through a TUN device."""

import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from dataclasses import dataclass
from ipaddress import ip_address, ip_network

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def run_shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


@dataclass
class Impairment:
    """Applies to packets from the network `source` to the network `destination`."""

    source: str
    destination: str
    delay_s: float = 0
    jitter_s: float = 0
    loss: float = 0

    def is_matching(self, address_bytes):
        source, destination = ip_address(address_bytes[:4]), ip_address(address_bytes[4:])
        return source in ip_network(self.source) and destination in ip_network(self.destination)


def forward_packets(tun, connection):
    """Returns each packet of `tun` after the impairments that `connection` has delivered."""
    impairments, matches, queue, packet_indexes = [], {}, [], itertools.count()
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        readable = select.select([tun, connection], [], [], timeout_s)[0]
        if connection in readable:
            impairments, matches = impairments + connection.recv(), {}
        if tun in readable:
            packet = os.read(tun, 65536)
            if (key := packet[12:20]) not in matches:
                matches[key] = [item for item in impairments if item.is_matching(key)]
            if not any(random.random() < item.loss for item in matches[key]):
                delays_s = (item.delay_s + random.random() * item.jitter_s for item in matches[key])
                heapq.heappush(
                    queue, (time.monotonic() + sum(delays_s), next(packet_indexes), packet)
                )
        while queue and queue[0][0] <= time.monotonic():
            os.write(tun, heapq.heappop(queue)[2])


class Network:
    def __init__(self):
        self.filters, self.routed_pairs, self.connection = {}, set(), None

    def set_filter(self, name, rules):
        """Replaces the nftables rules that are stored under `name`. An empty list removes them."""
        self.filters[name] = rules
        body = "\n".join(itertools.chain(*self.filters.values()))
        script = f"""table ip faults {{ chain input {{ type filter hook input priority 0; }}; }}
            flush chain ip faults input
            table ip faults {{ chain input {{\n{body}\n}}; }}\n"""
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def start_forwarder(self):
        tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"tun0", IFF_TUN_NO_PI))
        run_shell("""cd /proc/sys/net/ipv4/conf
            for name in all tun0; do
                echo 1 > $name/route_localnet; echo 1 > $name/accept_local; echo 0 > $name/rp_filter
            done
            ip link set tun0 txqueuelen 20000 up; ip route add default dev tun0 table 7
            ip rule add pref 100 lookup local; ip rule del pref 0""")
        self.connection, child_connection = multiprocessing.Pipe()
        multiprocessing.get_context("fork").Process(
            target=forward_packets, args=(tun, child_connection), daemon=True
        ).start()

    def add_impairments(self, impairments):
        """Impairments that match the same packet add up."""
        if not self.connection:
            self.start_forwarder()
        self.connection.send(impairments)
        pairs = {(item.source, item.destination) for item in impairments} - self.routed_pairs
        self.routed_pairs |= pairs
        commands = "".join(
            f"rule add pref 10 iif lo from {source} to {destination} lookup 7\n"
            for source, destination in pairs
        )
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
