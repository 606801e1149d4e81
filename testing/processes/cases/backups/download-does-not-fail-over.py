"""A read must move to another control node if its node stops during the response.

--control stops no node."""

import json
import os
import re
import signal
import subprocess
import threading
import time

from testbed import CONTROLS, run_scenario


def run_download(cluster, is_control):
    cluster.start_cluster(channels=["Gang 1"])
    operations = [{"op": "add_user", "name": os.urandom(12).hex()} for _ in range(9000)]
    cluster.run_ctl("apply", "-", standard_input=json.dumps({"operations": operations}))
    assert cluster.wait_for_health()
    time.sleep(2)
    for command in [
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root tbf rate 20mbit burst 16k latency 20ms",
    ]:
        subprocess.run(command.split(), check=True)
    stopped_names = []

    def stop_serving_node():
        while not stopped_names:
            sockets = subprocess.run(["ss", "-HOtin"], capture_output=True, text=True).stdout
            for line in sockets.splitlines():
                match = re.search(r"bytes_acked:(\d+)", line)
                for name in CONTROLS:
                    if (
                        match
                        and int(match[1]) > 50_000
                        and line.split()[3] == cluster.nodes[name].endpoint
                    ):
                        ip = cluster.nodes[name].address
                        cluster.network.set_filter("api", [f"ip saddr {ip} tcp sport 7400 drop"])
                        cluster.nodes[name].process.send_signal(signal.SIGSTOP)
                        stopped_names.append(name)
                        return

    if not is_control:
        threading.Thread(target=stop_serving_node, daemon=True).start()
    started_at = time.monotonic()
    result = cluster.try_ctl("backup", "--output", "port.backup", "--timeout-ms", "30000")
    duration_s = time.monotonic() - started_at
    print(f"stopped: {stopped_names}; duration_s: {duration_s:.1f}")
    assert is_control or stopped_names, "the download ended before a node was stopped"
    return (
        result.returncode
        and f"exit {result.returncode} after {duration_s:.1f} s, with a healthy majority"
    )


run_scenario(run_download)
