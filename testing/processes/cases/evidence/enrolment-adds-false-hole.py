"""A new site's relay is added, north is recorded whole, and then the relay enrols and starts. The
timeline of the earlier interval must still have no hole, and must still show Bo's outage.

--control omits the enrolment."""

import time

from recording_cluster import format_time, run_scenario, select_events


def enrol_relay(cluster, is_control):
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_user("Anna", "Crane 4")
    cluster.add_user("Bo", "Crane 4")
    cluster.run_ctl("site", "add", "east")
    options = ["--role", "relay", "--site", "east", "--address", "127.0.2.9:7400"]
    token = cluster.get_json("node", "add", "relay-9", *options)["token"]
    anna, bo = cluster.start_headset("Anna", 700, ["--talk", "ptt"]), cluster.start_headset("Bo")
    time.sleep(3)
    started_at = time.time()
    bo.process.kill()
    time.sleep(6)
    pressed_at = anna.talk(2)
    interval = ("Crane 4", started_at, pressed_at + 3)
    time.sleep(6)
    assert select_events(cluster.print_timeline(*interval), "link_down")
    cluster.print_ctl("explain", "Anna", "Bo", "--at", format_time(pressed_at + 1))
    if not is_control:
        options = ["--directory", "port/relay-9", "--runtime-dir", "run/relay-9"]
        cluster.run_ctl("node", "enrol", token, *options)
        cluster.start_node("relay-9")
    time.sleep(4)
    timeline = cluster.print_timeline(*interval)
    cluster.print_ctl("explain", "Anna", "Bo", "--at", format_time(pressed_at + 1))
    holes = [hole["text"] for hole in select_events(timeline, "hole") if "east" in hole["text"]]
    outage_count = len(select_events(timeline, "link_down"))
    return (holes or not outage_count) and f"holes: {holes}; {outage_count} of 1 outages is listed"


run_scenario(enrol_relay)
