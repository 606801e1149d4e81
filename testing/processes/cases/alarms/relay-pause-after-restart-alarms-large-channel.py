"""Above 32 headsets, some members have no standby after a relay's restart. A pause of 0.3 s at
their only relay must not report them as lost, and a lasting one must.

`--control` leaves them a standby."""

import signal
import time

from testbed import run_scenario, wait_until
from testbed.large_channel import start_large_channel
from testbed.starvation import StarvationMeter

# A relay keeps a paused peer's members for 0.7 s.
MAX_PAUSE_S = 0.5
# A quarter of one round.
MAX_CPU_WAIT_S = 1.0


def run_test(cluster, is_control):
    start_large_channel(cluster, ["Signaller"], 34)
    members = list(cluster.headsets)[:8]
    signaller = cluster.start_headset("Signaller", "ptt", is_recorded=True)
    for headset in cluster.headsets:
        headset.require_event("ready")
    paused = cluster.nodes["north-1"]
    if not is_control:
        cluster.cut_network("standby", members, [r for r in cluster.relays if r is not paused])
    cluster.stop_node("north-2", signal.SIGTERM)
    cluster.start_node("north-2")
    time.sleep(5)
    signaller.write_command("press")
    for _ in range(4):
        meter = StarvationMeter([*cluster.relays, *cluster.headsets])
        time.sleep(2)
        paused_at = time.time()
        paused.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        paused.send_signal(signal.SIGCONT)
        pause_s = time.time() - paused_at
        time.sleep(2)
        wait_s = meter.measure_longest_wait_s()
        events = signaller.find_events("member_dropped", paused_at)
        print(f"pause of {pause_s:.2f} s, CPU wait of {wait_s:.2f} s: {len(events)} alarms")
        if events and pause_s < MAX_PAUSE_S and wait_s < MAX_CPU_WAIT_S:
            return f"the pause of {pause_s:.2f} s sounded {len(events)} alarms for running members"
    if is_control:
        return None

    def is_warned():
        return set(signaller.get_status()["lost_members"]) >= {member.name for member in members}

    paused.send_signal(signal.SIGSTOP)
    return None if wait_until(is_warned) else "a lasting pause of their only relay sounds no alarm"


run_scenario(run_test)
