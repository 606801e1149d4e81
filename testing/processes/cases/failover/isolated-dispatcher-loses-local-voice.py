"""Dispatcher Sam and Ben share an isolated relay, and Sam's headset also reaches the other site.
The control group, at that site, then makes a change. Sam is routed to hear Ben before and after it.

--case move (default): Ben is moved between two channels of Sam's.
--case restore: a backup of the same routes is restored. The relay then stalls, so that both
headsets fall back to the other site for a moment, and get its routes.
--control leaves the change out."""

import signal
import time

from testbed import get_case, run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(relay_counts={"north": 2, "south": 2})
    cluster.add_wan_delay(0.02)
    cluster.add_crew("Gang", "south", "Ben")
    cluster.api.apply_change(
        {"op": "add_channel", "name": "Yard"},
        {"op": "add_user", "name": "Sam", "site": "south", "dispatcher": True},
        *({"op": "join", "user": "Sam", "channel": name} for name in ("Gang", "Yard")),
    )
    talker, dispatcher = cluster.start_recorded_headsets("south", "Ben", "Sam")
    cluster.run_ctl("backup", "--output=port.backup")
    time.sleep(2)
    cluster.nodes["south-1"].kill_process()
    time.sleep(2)
    relay = cluster.nodes["south-2"]
    cluster.cut_network("uplink", [relay], [n for n in cluster.nodes.values() if n is not relay])
    time.sleep(4)
    if not is_control and get_case("move") == "restore":
        cluster.run_ctl("restore", "port.backup", "--confirm")
        relay.process.send_signal(signal.SIGSTOP)
        time.sleep(1)
        relay.process.send_signal(signal.SIGCONT)
    elif not is_control:
        cluster.api.apply_change({"op": "move", "user": "Ben", "from": "Gang", "to": "Yard"})
    time.sleep(8)
    start = time.time()
    assert talker.run_command("press")["event"] == "done"
    time.sleep(10)
    if (audible_s := dispatcher.measure_audible_s(talker, start, time.time())) < 8:
        cues = [
            sorted({event["cue"] for event in headset.find_events("cue", start)})
            for headset in (talker, dispatcher)
        ]
        return f"Sam heard {audible_s} s of 10 s; Ben's cues: {cues[0]}; Sam's: {cues[1]}"


run_scenario(run_test)
