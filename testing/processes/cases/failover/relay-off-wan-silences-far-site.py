"""With one line cut and one relay off the WAN, speech stops although the other relay has a
one-hop detour.

--control keeps the line. Each of the site's two relays is taken off the WAN in turn.
"""

import itertools
import time

from testbed import run_scenario


def run_test(cluster, is_control):
    cluster.add_wan_delay(0.012)
    cluster.start_cluster(("east",) * 3, {"north": 2, "south": 2, "east": 2})
    cluster.add_crew("Gang", "north", "Anna")
    cluster.api.apply_change(
        {"op": "add_user", "name": "Ben", "site": "south"},
        {"op": "join", "user": "Ben", "channel": "Gang"},
    )
    headsets = [
        cluster.start_recorded_headsets(site, name, talk_mode="open")[0]
        for site, name in (("north", "Anna"), ("south", "Ben"))
    ]
    north, south = (
        [relay for relay in cluster.relays if relay.site == site] for site in ("north", "south")
    )
    time.sleep(2)
    if not is_control:
        cluster.cut_network("line", north, south)
    failures = []
    for relay in north:
        time.sleep(6)
        cluster.cut_network(
            "wan", [relay], [node for node in cluster.nodes.values() if node.site != "north"]
        )
        start = time.time() + 3
        time.sleep(13.3)
        for talker, listener in itertools.permutations(headsets):
            audible_s = listener.measure_audible_s(talker, start, start + 10)
            cues = {event["cue"] for event in talker.find_events("cue", start - 3)}
            line = (
                f"{relay.name} off the WAN: {listener.name} played {audible_s} s of 10 from"
                f" {talker.name} on {talker.get_status()['primary']}, talker's cues {cues}"
            )
            print(line)
            failures += [line] * (audible_s < 5)
        cluster.heal_network("wan")
    return failures


run_scenario(run_test)
