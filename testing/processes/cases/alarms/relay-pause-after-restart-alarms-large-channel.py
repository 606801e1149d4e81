"""Above 32 headsets, a relay's pause of 0.3 s soon after the other's restart reports members as
lost. `--control` omits the restarts."""

import signal
import time

from testbed import run_scenario
from testbed.large_channel import start_large_channel


def run_test(cluster, is_control):
    start_large_channel(cluster, ["Signaller"], 34)
    signaller = cluster.start_headset("Signaller", "ptt", is_recorded=True)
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
        time.sleep(8)
        if events := signaller.find_events("member_dropped", paused_at):
            return f"the pause sounded {len(events)} alarms for running members"


run_scenario(run_test)
