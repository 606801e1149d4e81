"""Dispatcher Sam is behind an isolated relay, and her headset reaches the other site.
No speech passes between her and Anna. Anna's acknowledged alarms must stay silent, and each of her
presses must warn.

--case ordinary: the channel is not safety-critical.
--control makes Sam an ordinary user."""

import time

from testbed import get_case, run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(relay_counts={"north": 2, "south": 2})
    cluster.add_wan_delay(0.02)
    cluster.api.apply_change(
        {"op": "add_channel", "name": "Lift", "safety_critical": get_case("lift") == "lift"},
        {"op": "add_user", "name": "Anna", "site": "north"},
        {"op": "add_user", "name": "Sam", "site": "south", "dispatcher": not is_control},
        *({"op": "join", "user": name, "channel": "Lift"} for name in ("Anna", "Sam")),
    )
    [talker] = cluster.start_recorded_headsets("north", "Anna")
    [dispatcher] = cluster.start_recorded_headsets("south", "Sam")
    time.sleep(3)
    cluster.nodes["south-1"].kill_process()
    time.sleep(2)
    relay = cluster.nodes["south-2"]
    cluster.cut_network("uplink", [relay], [n for n in cluster.nodes.values() if n is not relay])
    talker.require_event("cue", cue="members_unreachable")
    time.sleep(8)
    for headset in (talker, dispatcher):
        assert headset.run_command("acknowledge")["event"] == "done"
    time.sleep(0.5)
    start, unwarned_count, cleared_count = time.time(), 0, 0
    for _ in range(25):
        pressed_at = time.time()
        talker.run_command("press")
        time.sleep(0.4)
        cleared_count += "members_unreachable" not in talker.get_status()["alarms"]
        talker.run_command("release")
        time.sleep(0.4)
        unwarned_count += not talker.find_events("cue", pressed_at, cue="no_listeners")
    alarm_counts = [
        sum(
            len(headset.find_events("cue", start, cue=cue))
            for cue in ("members_unreachable", "member_dropped")
        )
        for headset in (talker, dispatcher)
    ]
    audible_s = dispatcher.measure_audible_s(talker, start, time.time())
    summary = (
        f"Sam heard {audible_s} s; {unwarned_count} of 25 bursts had no no_listeners cue; "
        f"the partition alarm was clear in {cleared_count}; "
        f"alarm cues after the acknowledgement (Anna, Sam): {alarm_counts}"
    )
    if unwarned_count or any(alarm_counts):
        return summary
    print(summary)


run_scenario(run_test)
