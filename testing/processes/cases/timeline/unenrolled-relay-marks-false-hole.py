"""A new site has a relay that was added, and has not enrolled. It cannot have carried speech, so
a complete recording of north must have no hole, and the timeline must show Bo's outage.

--control adds no relay."""

import time

from testbed import ONE_SITE, find_tone_intervals, run_scenario, select_events


def add_relay(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    cluster.add_member("Bo", "Crane 4")
    cluster.run_ctl("site", "add", "east")
    if not is_control:
        options = ["--role", "relay", "--site", "east", "--address", "127.0.2.9:7400"]
        cluster.run_ctl("node", "add", "relay-9", *options)
    anna, bo = cluster.start_headset("Anna", frequency_hz=700), cluster.start_headset("Bo", "off")
    time.sleep(3)
    started_at = time.time()
    bo.process.kill()
    time.sleep(6)
    interval = ("Crane 4", started_at, anna.talk(2) + 3)
    time.sleep(6)
    assert find_tone_intervals(cluster.export_recording(*interval)[1], 700)
    timeline = cluster.print_timeline(*interval)
    holes = [hole["text"] for hole in select_events(timeline, "hole")]
    outage_count = len(select_events(timeline, "link_down"))
    return (holes or not outage_count) and f"holes: {holes}; {outage_count} of 1 outages is listed"


run_scenario(add_relay)
