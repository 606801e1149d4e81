"""A repeated `node update` with the same key must return the first result. --control starts
from an IP address, not a DNS name."""

from testbed import CONTROLS, RELAYS, run_scenario


def repeat_update(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS})
    cluster.run_ctl(
        "node",
        "update",
        "relay-2",
        "--address",
        "127.0.0.1:7600" if is_control else "localhost:7600",
    )
    exit_codes = [
        cluster.try_ctl(
            "node",
            "update",
            "relay-2",
            "--address",
            cluster.nodes["relay-2"].endpoint,
            "--key",
            "move-1",
        ).returncode
        for _ in range(2)
    ]
    return exit_codes != [0, 0] and f"the same command and key exited with {exit_codes}"


run_scenario(repeat_update)
