"""Above 32 headsets, a relay's pause of 0.3 s soon after the other's restart reports members as
lost. `--control` omits the restarts."""

import signal
import time
from pathlib import Path

from testbed import run_scenario
from testbed.large_channel import start_large_channel


def measure_cpu_waits(cluster):
    """Returns how long the most delayed thread of each process has waited for a CPU."""
    waits_s = {}
    for owner in [*cluster.relays, *cluster.headsets]:
        paths = Path(f"/proc/{owner.process.pid}/task").glob("*/schedstat")
        waits_s[owner.name] = max(int(path.read_text().split()[1]) for path in paths) / 1e9
    return waits_s


def print_evidence(cluster, names, paused_at):
    """A member that the host starves loses speech, and so has a correct alarm."""
    waits_s = measure_cpu_waits(cluster)
    for name in ["north-1", "north-2", *names]:
        print(f"{name} has waited {waits_s[name]:.2f} s for a CPU since its start")
    for headset in cluster.headsets:
        if headset.name in names:
            headset.print_events(paused_at)


def run_test(cluster, is_control):
    start_large_channel(cluster, ["Signaller"], 34)
    signaller = cluster.start_headset("Signaller", "ptt", is_recorded=True)
    for headset in cluster.headsets:
        headset.require_event("ready")
    time.sleep(10)
    signaller.write_command("press")
    for restarted, paused in [("north-1", "north-2"), ("north-2", "north-1")] * 2:
        if not is_control:
            cluster.stop_node(restarted, signal.SIGTERM)
            cluster.start_node(restarted)
        time.sleep(2.5)
        paused_at = time.time()
        cluster.nodes[paused].send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        cluster.nodes[paused].send_signal(signal.SIGCONT)
        pause_s = time.time() - paused_at
        time.sleep(8)
        if events := signaller.find_events("member_dropped", paused_at):
            print_evidence(cluster, ["Signaller", *(event["user"] for event in events)], paused_at)
            return f"the pause of {pause_s:.2f} s sounded {len(events)} alarms for running members"


run_scenario(run_test)
