"""A new site's relay is added, north is recorded whole, and then the relay enrols and starts. The
timeline of the earlier interval must still have no hole, and must still show Bo's outage.

--control omits the enrolment."""

import time

from testbed import ONE_SITE, format_time, run_scenario, select_events


def enrol_relay(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    cluster.add_member("Bo", "Crane 4")
    cluster.run_ctl("site", "add", "east")
    address = cluster.declare_node("relay-9", "east").endpoint
    options = ["--role", "relay", "--site", "east", "--address", address]
    token = cluster.get_json("node", "add", "relay-9", *options)["token"]
    anna, bo = cluster.start_headset("Anna", frequency_hz=700), cluster.start_headset("Bo", "off")
    time.sleep(3)
    started_at = time.time()
    bo.process.kill()
    time.sleep(6)
    pressed_at = anna.talk(2)
    interval = ("Crane 4", started_at, pressed_at + 3)
    time.sleep(6)
    assert select_events(cluster.print_timeline(*interval), "link_down")
    cluster.try_ctl("explain", "Anna", "Bo", "--at", format_time(pressed_at + 1))
    if not is_control:
        options = ["--directory", "port/relay-9", "--runtime-dir", "run/relay-9"]
        cluster.run_ctl("node", "enrol", token, *options)
        cluster.start_node("relay-9")
    time.sleep(4)
    timeline = cluster.print_timeline(*interval)
    cluster.try_ctl("explain", "Anna", "Bo", "--at", format_time(pressed_at + 1))
    holes = [hole["text"] for hole in select_events(timeline, "hole") if "east" in hole["text"]]
    outage_count = len(select_events(timeline, "link_down"))
    return (holes or not outage_count) and f"holes: {holes}; {outage_count} of 1 outages is listed"


run_scenario(enrol_relay)
