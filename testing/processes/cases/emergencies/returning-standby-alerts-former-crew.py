"""One of two relays is paused for 4 s, while Anna moves from Gang 1 to Gang 2 and then raises an
emergency. Ben, of Gang 1, must get neither the siren nor her speech when the relay resumes.

--case cut: its network is cut for 11 s instead. --case restart: it restarts (passes).
--control moves Anna before the fault."""

import signal
import time

from testbed import get_case, run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster()
    cluster.add_crew("Gang 1", "north", "Anna", "Ben")
    cluster.add_crew("Gang 2", "north", "Carl")
    sender, outsider, member = cluster.start_recorded_headsets("north", "Anna", "Ben", "Carl")
    move = {"op": "move", "user": "Anna", "from": "Gang 1", "to": "Gang 2"}
    if is_control:
        cluster.api.apply_change(move)
    time.sleep(2)
    relay, case = cluster.nodes["north-2"], get_case("pause")
    if case == "pause":
        relay.send_signal(signal.SIGSTOP)
    elif case == "cut":
        cluster.cut_network("relay", [relay])
    else:
        relay.send_signal(signal.SIGTERM)
        relay.process.wait(15)
    if not is_control:
        cluster.api.apply_change(move)
    time.sleep(1 if case == "pause" else 8)
    start = time.time()
    assert sender.run_command("emergency")["event"] == "done"
    member.require_event("emergency", user="Anna")
    time.sleep(3)
    assert not outsider.find_events("emergency"), "Ben had the alert before the relay returned"
    if case == "restart":
        relay.start_process()
    cluster.heal_network("relay")
    relay.send_signal(signal.SIGCONT)
    time.sleep(12)
    audible_s = outsider.measure_audible_s(sender, start, time.time())
    if outsider.find_events("emergency") or audible_s > 0.2:
        return f"Ben, of another crew, has Anna's siren, and heard {audible_s} s of her microphone"


run_scenario(run_test)
