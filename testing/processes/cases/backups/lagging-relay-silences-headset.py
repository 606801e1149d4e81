"""A headset that has applied a restore must talk and hear behind relays that missed it.

--case roam: it goes to a cut-off site. --case primary: its primary relay is cut off from the
other nodes.
--recovery forces a recovery, which starts a lineage, instead of the restore.
--control makes an ordinary change of the same users instead.
"""

import shutil
import sys
import time

from testbed import CONTROLS, get_case, run_scenario


def send_burst(headset, duration_s):
    """Returns the start and end times of the burst."""
    start = time.time()
    headset.run_command("press")
    time.sleep(duration_s)
    headset.run_command("release")
    return start, time.time()


def force_recovery(cluster):
    for name in CONTROLS:
        cluster.stop_node(name)
        shutil.rmtree(cluster.directory / "run" / name)
    for name in CONTROLS:
        cluster.start_node(name)
    time.sleep(3)
    cluster.run_ctl("recover", "--confirm", "--timeout-ms", "30000")


def run_test(cluster, is_control):
    is_roaming = get_case("roam") == "roam"
    cluster.start_cluster(relay_counts={"north": 2, "south": 2})
    cluster.add_crew("Gang", "south", "Anna", "Ben")
    (anna,) = cluster.start_recorded_headsets("north" if is_roaming else "south", "Anna")
    (ben,) = cluster.start_recorded_headsets("south", "Ben")
    time.sleep(3)
    assert ben.measure_audible_s(anna, *send_burst(anna, 2)) > 1
    cluster.run_ctl("backup", "--output", "port.backup")
    cluster.api.apply_change({"op": "add_channel", "name": "Gate"})
    cluster.run_ctl("join", "Anna", "Gate", "--listen-only", "--wait")
    if is_roaming:
        cluster.cut_network(
            "line",
            [member for member in [*cluster.nodes.values(), ben] if member.site == "south"],
            [node for node in cluster.nodes.values() if node.site == "north"],
        )
    else:
        primary = cluster.nodes[anna.get_status()["primary"]]
        cluster.cut_network(
            "uplink", [primary], [node for node in cluster.nodes.values() if node is not primary]
        )
    time.sleep(3)
    start = time.time()
    if is_control:
        cluster.api.apply_change(
            *(
                {"op": kind, "user": name}
                for name in ["Anna", "Ben"][is_roaming:]
                for kind in ("mute", "unmute")
                if not is_roaming
            ),
            {"op": "add_channel", "name": "Yard"},
            {"op": "join", "user": "Anna", "channel": "Yard"},
        )
    elif "--recovery" in sys.argv:
        force_recovery(cluster)
    else:
        cluster.run_ctl("restore", "port.backup", "--confirm")
    anna.require_event("view_applied", start)
    time.sleep(1)
    if is_roaming:
        anna.write_command("quit"), anna.process.wait(), anna.kill_process()
        anna.site = "south"
        anna.start_process(waits_until_ready=False)
    time.sleep(8)
    start = time.time()
    heard_s = [
        listener.measure_audible_s(talker, *send_burst(talker, 4))
        for talker, listener in ((anna, ben), (ben, anna))
    ]
    for headset in (anna, ben):
        status = headset.get_status()
        print(
            headset.name,
            {key: status[key] for key in ("version", "primary", "is_link_up", "alarms")},
            "cues:",
            [event["cue"] for event in headset.find_events("cue", start)],
        )
    print("seconds heard of 4, by Ben and by Anna:", heard_s)
    return (
        min(heard_s) < 2 and "an unchanged route between two headsets of one site carries no speech"
    )


run_scenario(run_test)
