"""A crew member gets an emergency, and is then moved to another channel. The relays of the sender's
site restart one after the other. He still has the siren, so he must still hear the sender.

--control leaves the restarts out."""

import signal
import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(relay_counts={"north": 2, "south": 2})
    cluster.add_crew("Gang", "north", "Anna")
    cluster.add_crew("Yard", "south", "Ben")
    cluster.api.apply_change({"op": "join", "user": "Ben", "channel": "Gang"})
    [sender] = cluster.start_recorded_headsets("north", "Anna")
    [member] = cluster.start_recorded_headsets("south", "Ben")
    time.sleep(2)
    assert sender.run_command("emergency")["event"] == "done"
    member.require_event("talker_started", channel="emergency of Anna")
    cluster.api.apply_change({"op": "leave", "user": "Ben", "channel": "Gang"})
    for name in () if is_control else ("north-1", "north-2"):
        cluster.nodes[name].send_signal(signal.SIGTERM)
        cluster.nodes[name].process.wait(15)
        cluster.nodes[name].start_process()
        time.sleep(6)
    sender.require_event("cue", cue="microphone_closed")
    assert sender.run_command("answer-emergency")["event"] == "done"
    start = time.time()
    assert sender.run_command("press")["event"] == "done"
    sender.require_event("burst_started", start, channel="emergency of Anna")
    time.sleep(12)
    assert member.get_status()["emergencies"] == ["Anna"]
    if (audible_s := member.measure_audible_s(sender, start, time.time())) < 10:
        return f"Ben has the siren, but heard {audible_s} s of 12 s of emergency speech"


run_scenario(run_test)
