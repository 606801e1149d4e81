"""A failover to a restarted relay loses under 1 s of speech while another site is down.

--control leaves the other site up. --case N sets the relays' worker count (default 4).
"""

import signal
import time
from itertools import pairwise

from testbed import get_case, require, run_scenario


def run_test(cluster, is_control):
    cluster.start_cluster(("north",) * 3, {"north": 2, "south": 2})
    first, second, *south = cluster.relays
    names = ["Carl", "Dora", "Emil", "Finn"]
    cluster.add_crew("Gang", "north", "Anna", *names)
    cluster.api.apply_change(
        {"op": "add_user", "name": "Ben", "site": "south"},
        {"op": "join", "user": "Ben", "channel": "Gang"},
    )
    # A relay assigns a session to a worker by the user's smallest channel.
    for name in names:
        cluster.api.apply_change(
            {"op": "add_channel", "name": f"Crew {name}"},
            {"op": "join", "user": name, "channel": f"Crew {name}"},
        )
    listeners = cluster.start_recorded_headsets("north", *names, talk_mode="ptt")
    [talker] = cluster.start_recorded_headsets("north", "Anna", talk_mode="open")
    if not is_control:
        [relay.kill_process() for relay in south]
    first.send_signal(signal.SIGTERM)
    first.process.wait()
    path = first.directory / "node.toml"
    path.write_text(path.read_text().replace("workers = 1", f"workers = {get_case('4')}"))
    time.sleep(8)
    start = time.time()
    first.start_process()
    require(lambda: first.get_monitoring("/readyz")[0] == 200, "/readyz of north-1")
    second.kill_process()
    time.sleep(6)
    gaps = {}
    for listener in listeners:
        times = [start, *listener.get_audible_times(talker, start, start + 5), start + 5]
        gaps[listener.name] = round(max(b - a for a, b in pairwise(times)), 2)
    cues = [event["cue"] for event in talker.find_events("cue", start)]
    summary = f"longest gaps in s: {gaps}; the talker's cues: {cues}"
    print(summary)
    return summary if max(gaps.values()) > 1 else None


run_scenario(run_test)
