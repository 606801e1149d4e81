"""A rebuilt cluster lists its sites in another order. For an interval that starts before its
restore, a dispatcher must get the timelines of their own site's channels, and of no other.

--control keeps the order."""

import time

from testbed import CONTROLS, RECORDERS, RELAYS, format_time, run_scenario

SITES = {"north": CONTROLS + RELAYS + RECORDERS, "south": ["relay-3"]}


def run_case(cluster, is_control):
    cluster.start_sites(SITES)
    for name, site in (("Crane", "north"), ("Yard", "south")):
        cluster.run_ctl("channel", "add", name, "--recorded", "--site", site)
    started_at = time.time()
    time.sleep(1)
    cluster.run_ctl("channel", "remove", "Yard")
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(SITES if is_control else dict(reversed(SITES.items())))
    cluster.run_ctl("restore", "other.backup", "--confirm")
    token = cluster.get_json("token", "add", "desk", "--role", "dispatcher", "--site", "north")
    interval = ["--from", format_time(started_at), "--until", format_time(time.time())]
    is_allowed = {
        name: not cluster.try_ctl(
            "--token", token["token"], "recording", "timeline", name, *interval
        ).returncode
        for name in ("Crane", "Yard")
    }
    return is_allowed != {"Crane": True, "Yard": False} and f"north is allowed {is_allowed}"


run_scenario(run_case)
