"""Two bridges get a call for a line's last slot at once. One caller is connected, and the other
gets the busy tone before the timeout of a call that cannot connect."""

import signal
import time

from testbed import require, run_scenario
from testbed.telephone import (
    Softphone,
    add_line,
    list_calls,
    start_telephone_cluster,
    wait_for_lines,
)

CONNECT_TIMEOUT_S = 5


def run_test(cluster, _):
    settings = 'peers = [{ address = "127.3.1.0/24" }]'
    start_telephone_cluster(cluster, settings, ["Gate"], bridge_count=2)
    add_line(cluster, "700", "--channel", "Gate", "--max-calls", "1")
    wait_for_lines(cluster)
    phones = [Softphone(cluster, name) for name in ("Jan", "Bo")]
    processes = [cluster.nodes[name].process for name in ("bridge-1", "bridge-2")]
    for index, (phone, process) in enumerate(zip(phones, processes, strict=True)):
        process.send_signal(signal.SIGSTOP)
        phone.send_command("dial", f"sip:700@127.3.0.{2 + index}")
    time.sleep(0.2)
    for process in processes:
        process.send_signal(signal.SIGCONT)
    start = time.time()

    def list_refused():
        return [p.name for p in phones if any(e.get("type") == "CALL_CLOSED" for e in p.events)]

    [refused] = require(list_refused, "a refusal")
    if (duration_s := time.time() - start) > CONNECT_TIMEOUT_S - 0.2:
        return f"the refusal takes {duration_s:.1f} s"
    [call] = require(lambda: list_calls(cluster), "the other call")
    return f"the refused caller has the slot: {call}" if call["name"] == refused else None


run_scenario(run_test)
