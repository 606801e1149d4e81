"""A control node that moved while it was down, and starts with `--listen`, must serve its API
at the new address.

The move changes the IP address and the port. --control changes only the IP address."""

import signal
import socket
import subprocess
import time

import recording_cluster
from recording_cluster import CONTROLS, RELAYS, Cluster, get_address, run_scenario, wait_until

OLD_IP, NEW_IP = "192.0.2.12", "192.0.2.22"
recording_cluster.get_address = lambda name: OLD_IP if name == "control-2" else get_address(name)
start_cluster = Cluster.start_cluster


def start_with_old_address(cluster):
    subprocess.run(["ip", "address", "add", OLD_IP, "dev", "lo"], check=True)
    start_cluster(cluster)


def move_stopped_node(cluster, is_control):
    port = 7400 if is_control else 7500
    cluster.stop_node("control-2", signal.SIGTERM)
    subprocess.run(
        f"ip address del {OLD_IP}/32 dev lo && ip address add {NEW_IP} dev lo",
        shell=True,
        check=True,
    )
    cluster.wait_for_changes("Other")
    cluster.run_ctl("node", "update", "control-2", "--address", f"{NEW_IP}:{port}")
    cluster.processes["control-2"] = subprocess.Popen(
        [
            cluster.binary,
            "control",
            "--config",
            "port/control-2/node.toml",
            "--listen",
            f"{NEW_IP}:{port}",
        ],
        cwd=cluster.directory,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(8)
    assert wait_until(
        lambda: all(node["health"] == "healthy" for node in cluster.get_json("status")["nodes"])
    ), "a node is not healthy"
    subprocess.run(["ss", "-Hltn"])
    return (
        socket.socket().connect_ex((NEW_IP, port))
        and f"control-2 is healthy, but its API at {NEW_IP}:{port} refuses connections"
    )


Cluster.start_cluster = start_with_old_address
run_scenario(move_stopped_node, {"north": CONTROLS + RELAYS})
