"""`audit --search` and `explain` must identify a user whom a restore brought back or renamed
back. --control omits the mistakes and the restore."""

import time

from testbed import CONTROLS, RELAYS, format_time, run_scenario


def query_after_restore(cluster, is_control):
    cluster.start_sites({"north": CONTROLS + RELAYS})
    cluster.apply_operations(
        {"op": "add_channel", "name": "Crew"},
        {"op": "add_user", "name": "Anna", "number": "1001"},
        {"op": "add_user", "name": "Bo"},
        {"op": "add_user", "name": "Cy"},
        *({"op": "join", "user": name, "channel": "Crew"} for name in ("Anna", "Bo", "Cy")),
    )
    cluster.apply_operations({"op": "update_user", "user": "Cy", "name": "Cy Berg"})
    cluster.run_ctl("backup", "--output", "port.backup")
    if not is_control:
        cluster.apply_operations(
            {"op": "remove_user", "user": "Anna"},
            {"op": "update_user", "user": "Cy Berg", "name": "Wrong"},
        )
    time.sleep(1)
    incident_at = time.time()
    time.sleep(1)
    if not is_control:
        cluster.run_ctl("restore", "port.backup", "--confirm")
    cluster.run_ctl("mute", "Anna")
    cluster.apply_operations({"op": "update_user", "user": "Cy Berg", "name": "Cy Holm"})
    failures = []
    if "mute Anna" not in cluster.try_ctl("audit", "--search", "1001").stdout:
        failures.append("the search for 1001 omits the mute of Anna (1001)")
    explanation = cluster.get_json("explain", "Cy Holm", "Bo", "--at", format_time(incident_at))
    if not explanation["routed"]:
        failures.append(
            f"Cy was in Crew with Bo throughout, but explain says {explanation['reasons']}"
        )
    return "; ".join(failures)


run_scenario(query_after_restore)
