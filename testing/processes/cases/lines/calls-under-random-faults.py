"""Short calls arrive while the bridge, relays and control nodes crash or pause, and a dispatcher
mutes, drops and renames at random. Afterwards no slot keeps a caller's name or mute, and each takes
a call. `--case SEED` draws other faults."""

import json
import random
import signal
import time

from testbed import get_case, run_scenario, wait_until
from testbed.telephone import add_line, list_calls, start_sipp, start_telephone_cluster

SETTINGS = 'peers = [{ address = "127.3.1.0/24" }]\nrtp_timeout_s = 5'
SLOT_COUNT = 6
DURATION_S = 25


def act_as_dispatcher(cluster, rng):
    options = ["--timeout-ms", "700"]
    lines = json.loads(cluster.try_ctl("--json", "line", "list", *options).stdout or "[]")
    for line in lines:
        callers = [call["user"] for call in line["calls"]]
        commands = [["line", "update", line["name"], "--name", f"Line {rng.randrange(100)}"]]
        for caller in rng.sample(callers, min(len(callers), 1)):
            commands += [["mute", caller], ["line", "drop", caller]]
            commands.append(["move", caller, "--from", "Gate", "--to", "Yard"])
        cluster.try_ctl(*rng.choice(commands), *options)


def inject_faults(cluster, rng):
    """At most two nodes have a fault at a time."""
    faults, deadline = {}, time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        node = rng.choice(list(cluster.nodes.values()))
        if node.name in faults or len(faults) == 2:
            faults.pop(next(iter(faults)))()
        elif rng.random() < 0.5:
            cluster.print_step(f"pause {node.name}")
            node.send_signal(signal.SIGSTOP)
            faults[node.name] = lambda node=node: node.send_signal(signal.SIGCONT)
        else:
            cluster.print_step(f"kill {node.name}")
            node.kill_process()
            faults[node.name] = node.start_process
        for _ in range(rng.randrange(1, 4)):
            act_as_dispatcher(cluster, rng)
            time.sleep(rng.uniform(0, 0.6))
    for end_fault in faults.values():
        end_fault()


def run_test(cluster, _):
    bridge = start_telephone_cluster(cluster, SETTINGS, ["Gate", "Yard"], control_count=3)
    add_line(cluster, "700", "--channel", "Gate", "--max-calls", str(SLOT_COUNT))
    sipp = start_sipp(cluster, ["700"] * 1000, 1, "-r", "4")
    inject_faults(cluster, random.Random(int(get_case("1"))))
    sipp.kill()
    cluster.wait_for_changes("Spare")
    print(cluster.get_json("status")["version"], "versions")

    def describe_slots():
        users = cluster.get_json("user", "list")
        return [(": " in user["name"], user["muted"], user["channels"]) for user in users]

    if not wait_until(lambda: describe_slots() == [(False, False, ["Gate"])], 60, 0.5):
        return f"without a call, the listed slots are {cluster.get_json('user', 'list')}"
    assert cluster.wait_for_health(), "a node is not healthy"
    assert wait_until(lambda: not json.loads(bridge.get_monitoring("/status")[1])["call_count"])
    time.sleep(1)
    start_sipp(cluster, ["700"] * SLOT_COUNT, 60)
    expected = [(False, "Gate")] * SLOT_COUNT
    if not wait_until(lambda: [(c["muted"], c["target"]) for c in list_calls(cluster)] == expected):
        return f"{SLOT_COUNT} new calls give {list_calls(cluster)}"
    if describe_slots() != [(True, False, ["Gate"])] * SLOT_COUNT:
        return f"the new calls have the slots {describe_slots()}"
    if panics := [
        node.name for node in cluster.nodes.values() if "panic" in node.log_path.read_text()
    ]:
        return f"{panics} have panicked"


run_scenario(run_test)
