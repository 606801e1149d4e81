"""A repeated `node update` with the same key must return the first result. --control starts
from an IP address, not a DNS name."""

from recording_cluster import CONTROLS, RELAYS, run_scenario


def repeat_update(cluster, is_control):
    cluster.run_ctl(
        "node",
        "update",
        "relay-2",
        "--address",
        "127.0.0.1:7600" if is_control else "localhost:7600",
    )
    exit_codes = [
        cluster.print_ctl(
            "node", "update", "relay-2", "--address", "127.0.2.2:7400", "--key", "move-1"
        ).returncode
        for _ in range(2)
    ]
    return exit_codes != [0, 0] and f"the same command and key exited with {exit_codes}"


run_scenario(repeat_update, {"north": CONTROLS + RELAYS})
