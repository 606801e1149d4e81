"""`ctl restore` of a 7 MB backup over a slow link must finish within a --timeout-ms of several
times its transfer time.

RATE_KBIT and QUEUE_BYTES describe the link. --control uses a link of 20 Mbit/s.
--one-node lists only one control node in cluster.json, which leaves no second node to try."""

import json
import os
import re
import subprocess
import sys
import time

from testbed import run_scenario, run_shell
from testbed.remote_host import BRIDGE_ADDRESS, RemoteHost, create_bridge

RATE_KBIT = int(os.environ.get("RATE_KBIT", 2000))
QUEUE_BYTES = int(os.environ.get("QUEUE_BYTES", 1_500_000))


def run_restore(cluster, is_control):
    def apply_operations(operations):
        (cluster.directory / "operations.json").write_text(json.dumps({"operations": operations}))
        cluster.run_ctl("apply", "operations.json", "--timeout-ms", "60000")

    create_bridge()
    cluster.declare_nodes()
    for index, node in enumerate(cluster.nodes.values()):
        node.settings["address"] = f"{BRIDGE_ADDRESS}:{7400 + index}"
    cluster.launch_nodes()
    cluster.wait_for_changes("Gang 1")
    names = [f"Lasher {os.urandom(12).hex()}" for _ in range(9000)]
    apply_operations(
        [{"op": "add_user", "name": name, "site": "north"} for name in names]
        + [{"op": "add_channel", "name": f"Crew {index}"} for index in range(600)]
    )
    for shift in range(8):
        apply_operations(
            [
                {"op": "join", "user": name, "channel": f"Crew {(index + shift) % 600}"}
                for index, name in enumerate(names)
            ]
        )
    size = cluster.get_json("backup", "--output", "port.backup")["size"]
    if "--one-node" in sys.argv:
        path = cluster.directory / "port/cluster.json"
        contents = json.loads(path.read_text())
        path.write_text(json.dumps({**contents, "nodes": contents["nodes"][:1]}))
    office, discipline = (
        RemoteHost(cluster, 50),
        f"root tbf rate {20000 if is_control else RATE_KBIT}kbit burst 4000 limit {QUEUE_BYTES}",
    )
    run_shell(f"tc qdisc add dev {office.bridge_port} {discipline}")
    office.run_shell(f"tc qdisc add dev eth0 {discipline}")
    transfer_s, start = size * 8 / 1000 / RATE_KBIT, time.monotonic()
    result = cluster.try_ctl(
        "restore",
        "port.backup",
        "--confirm",
        "--timeout-ms",
        str(int(transfer_s * 6000)),
        prefix=office.prefix,
        timeout_s=transfer_s * 7,
    )
    sent_size = int(
        re.search(
            r"Sent (\d+)",
            subprocess.check_output(
                [*office.prefix, "tc", "-s", "qdisc", "show", "dev", "eth0"], text=True
            ),
        )[1]
    )
    summary = (
        f"exit {result.returncode} after {time.monotonic() - start:.0f} s; sent"
        f" {sent_size / 1e6:.1f} MB for a file of {size / 1e6:.1f} MB, which takes"
        f" {transfer_s:.0f} s"
    )
    print(summary)
    return result.returncode != 0 and summary


run_scenario(run_restore)
