"""One command mutes Anna by name, and Bo by employee number. The timeline must show both mutes.

--restore instead takes Bo out of the channel by a restore, which the timeline must show.
--control mutes Bo by name, or takes him out with `leave`."""

import sys
import time

from testbed import ONE_SITE, run_scenario, select_events


def change_routes(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    cluster.run_ctl("user", "add", "Bo", "--number", "4711")
    cluster.run_ctl("backup", "--output", "port.backup")
    cluster.run_ctl("join", "Bo", "Crane 4")
    time.sleep(2)
    started_at = time.time()
    if "--restore" not in sys.argv:
        cluster.run_ctl("mute", "Anna", "Bo" if is_control else "4711")
    elif is_control:
        cluster.run_ctl("leave", "Bo", "Crane 4")
    else:
        cluster.run_ctl("restore", "port.backup", "--confirm")
    user = cluster.get_json("user", "show", "Bo")
    assert user["muted"] or not user["channels"], user
    time.sleep(2)
    timeline = cluster.print_timeline("Crane 4", started_at - 0.5, time.time())
    texts = [event["text"] for event in select_events(timeline, "route_change")]
    texts += timeline["warnings"]
    is_listed = any("Bo" in text or "restore" in text for text in texts)
    return not is_listed and f"the timeline omits the change that silenced Bo: {texts}"


run_scenario(change_routes)
