"""A relay behind NAT, with a DNS name and `listen = "0.0.0.0:PORT"`, must restart promptly
during a DNS outage.

With --nonlocal-bind, DNS works, and its host has net.ipv4.ip_nonlocal_bind=1 instead. --control
omits the trigger."""

import socket
import subprocess
import sys
import time

from testbed import run_scenario, run_shell, wait_until
from testbed.remote_host import BRIDGE_ADDRESS, RemoteHost, create_bridge

HOSTS_LINE = "192.0.2.111 north-1.port.example\n"


def run_restart(cluster, is_control):
    create_bridge()
    host = RemoteHost(cluster, 11)
    (cluster.directory / "hosts").write_text(HOSTS_LINE)
    (cluster.directory / "resolv.conf").write_text("nameserver 192.0.2.1\n")
    host.hosts_path.write_text(HOSTS_LINE)
    run_shell(f"mount --bind {cluster.directory}/hosts /etc/hosts")
    host.run_shell("mount --bind resolv.conf /etc/resolv.conf")
    run_shell(
        "nft 'add table ip nat; add chain ip nat output { type nat hook output priority -100; };"
        " add rule ip nat output ip daddr 192.0.2.111 dnat to 192.0.2.11'"
    )
    silent_name_server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    silent_name_server.bind(("192.0.2.1", 53))
    cluster.declare_nodes()
    for index, node in enumerate(cluster.nodes.values()):
        node.settings["address"] = f"{BRIDGE_ADDRESS}:{7400 + index}"
    relay = cluster.nodes["north-1"]
    relay.command_prefix = host.prefix
    relay.settings = {"address": "north-1.port.example:7403", "listen": "0.0.0.0:7403"}
    cluster.launch_nodes()
    cluster.wait_for_changes("Gang 1")

    def is_healthy():
        return any(
            node["name"] == "north-1" and node["health"] == "healthy"
            for node in cluster.get_json("status")["nodes"]
        )

    assert wait_until(is_healthy), "north-1 is not healthy before the restart"
    cluster.stop_node("north-1")
    assert wait_until(lambda: not is_healthy()), "north-1 is still listed as healthy"
    if not is_control and "--nonlocal-bind" in sys.argv:
        host.run_shell("sysctl -qw net.ipv4.ip_nonlocal_bind=1")
    elif not is_control:
        host.hosts_path.write_text("")
    start = time.monotonic()
    cluster.start_node("north-1")
    state = "healthy" if wait_until(is_healthy) else "still unreachable"
    address = subprocess.check_output([*host.prefix, "ss", "-Huan"], text=True).split()[3]
    summary = f"north-1 is {state} after {time.monotonic() - start:.1f} s, and bound to {address}"
    print(summary)
    return time.monotonic() - start > 8 and summary


run_scenario(run_restart)
