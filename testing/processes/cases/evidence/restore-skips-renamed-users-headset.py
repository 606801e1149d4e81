"""Anna is renamed after the own backup. After a foreign restore, the own backup with
--revive-removed-users must
return her headset. Fixtures: evidence. --control omits the rename."""

import shutil

from recording_cluster import CONTROLS, RELAYS, Headset, run_scenario, wait_until


def run_case(cluster, is_control):
    cluster.run_ctl("channel", "add", "Staging")
    cluster.run_ctl("backup", "--output", "other.backup")
    for name in list(cluster.processes):
        cluster.stop_node(name)
    for name in ("port", "run"):
        shutil.rmtree(cluster.directory / name)
    cluster.start_cluster()
    cluster.add_user("Anna", "Spare")
    cluster.run_ctl("backup", "--output", "own.backup")
    if not is_control:
        cluster.run_ctl("user", "update", "Anna", "--name", "Anna Berg")
    cluster.run_ctl("restore", "other.backup", "--confirm")
    cluster.print_ctl("restore", "own.backup", "--confirm", "--revive-removed-users")
    anna = Headset(cluster, "Anna")
    return (
        not wait_until(lambda: anna.find_events("ready"), 8)
        and f"Anna's headset is refused: {anna.events[-2:]}"
    )


run_scenario(run_case, {"north": CONTROLS + RELAYS})
