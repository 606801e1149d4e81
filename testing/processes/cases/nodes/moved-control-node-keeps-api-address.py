"""A control node that moved while it was down, and starts with `--listen`, must serve its API
at the new address.

The move changes the IP address and the port. --control changes only the IP address."""

import signal
import socket
import subprocess
import time

from testbed import run_scenario, wait_until

OLD_IP, NEW_IP = "192.0.2.12", "192.0.2.22"


def move_stopped_node(cluster, is_control):
    cluster.declare_nodes()
    node = cluster.nodes["control-2"]
    node.replace_address(OLD_IP)
    cluster.launch_nodes()
    cluster.wait_for_changes("Spare")
    port = 7400 if is_control else 7500
    cluster.stop_node("control-2", signal.SIGTERM)
    node.replace_address(NEW_IP)
    cluster.wait_for_changes("Other")
    cluster.run_ctl("node", "update", "control-2", "--address", f"{NEW_IP}:{port}")
    cluster.start_node("control-2", "--listen", f"{NEW_IP}:{port}")
    time.sleep(8)
    assert wait_until(
        lambda: all(node["health"] == "healthy" for node in cluster.get_json("status")["nodes"])
    ), "a node is not healthy"
    subprocess.run(["ss", "-Hltn"])
    return (
        socket.socket().connect_ex((NEW_IP, port))
        and f"control-2 is healthy, but its API at {NEW_IP}:{port} refuses connections"
    )


run_scenario(move_stopped_node)
