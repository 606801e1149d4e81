"""A headset outage ends, and the headsets are switched off in order, while the site is cut from
the control nodes.
Afterwards the status must not report the outage. --control omits the cut."""

import signal
import time

from testbed import CONTROLS, RELAYS, run_scenario, wait_until


def run_case(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS})
    names = [f"User{index}" for index in range(4)]
    for name in names:
        cluster.add_member(name, "Spare")
    headsets = [cluster.start_headset(name, "off") for name in names]
    time.sleep(6)
    for headset in headsets:
        headset.process.send_signal(signal.SIGSTOP)
    assert wait_until(lambda: "headsets_unreachable" in cluster.get_problem_kinds())
    if not is_control:
        cluster.cut_network("partition", RELAYS, CONTROLS)
    time.sleep(45)
    for headset in headsets:
        headset.process.send_signal(signal.SIGCONT)
    time.sleep(12)
    for headset in headsets:
        headset.stop_process()
    time.sleep(3)
    if not is_control:
        cluster.heal_network("partition")
    time.sleep(15)
    cluster.try_ctl("status")
    return (
        "headsets_unreachable" in cluster.get_problem_kinds()
        and "the ended outage is still critical"
    )


run_scenario(run_case)
