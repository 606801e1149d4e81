"""Network and disk faults. Packets are filtered only in this process's own network namespace."""

import ctypes
import itertools
import os
import resource
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
TABLE_NUMBERS = itertools.count()

namespace_error = "enter_network_namespace was not called"


def enter_network_namespace():
    """Must run before any thread or child process starts."""
    global namespace_error
    user_id, group_id = os.geteuid(), os.getegid()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET | (CLONE_NEWUSER if user_id else 0)):
        namespace_error = os.strerror(ctypes.get_errno())
        return
    if user_id:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")
    os.environ["PATH"] += ":/usr/sbin"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    namespace_error = ""


def format_ports(nodes):
    return "{" + ",".join(node["address"].rsplit(":", 1)[1] for node in nodes) + "}"


@contextmanager
def filter_packets(rules, declarations=""):
    if namespace_error:
        pytest.skip(f"cannot create a network namespace: {namespace_error}")
    chain = "; ".join(["type filter hook input priority 0", *rules])
    table = f"table inet faults_{next(TABLE_NUMBERS)}"
    subprocess.run(["nft", f"{table} {{ {declarations} chain input {{ {chain}; }}; }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete {table}"], check=True)


def block_udp(nodes, peers, invert_peers=False):
    """Drops datagrams between `nodes` and `peers`, or with `invert_peers` everyone but `peers`."""
    sides = [format_ports(nodes), ("!= " if invert_peers else "") + format_ports(peers)]
    return filter_packets(
        f"udp sport {source} udp dport {target} drop" for source, target in [sides, sides[::-1]]
    )


def block_tcp(nodes):
    return filter_packets([f"tcp dport {format_ports(nodes)} drop"])


def block_web_transport(relays):
    """Drops the datagrams of each port that uses a gateway's connection id, in a short or a long
    header. Those of native headsets pass, as do a gateway's own to its relay."""
    rules = [
        f"udp dport {format_ports(relays)} @th,{bit_offset},32 0x{b'qvwt'.hex()} "
        "add @browsers { udp sport } drop"
        for bit_offset in [72, 112]
    ]
    rules.append(f"udp sport {format_ports(relays)} udp dport @browsers drop")
    return filter_packets(rules, "set browsers { type inet_service; flags dynamic; };")


@contextmanager
def fail_disk_writes(node):
    """The node must ignore SIGXFSZ."""
    limits = resource.prlimit(node["pid"], resource.RLIMIT_FSIZE)
    resource.prlimit(node["pid"], resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.prlimit(node["pid"], resource.RLIMIT_FSIZE, limits)
