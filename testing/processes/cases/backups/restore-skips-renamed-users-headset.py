"""Anna is renamed after the own backup. After a foreign restore, the own backup with
--revive-removed-users must
return her headset. --control omits the rename."""

from testbed import CONTROLS, RELAYS, run_scenario, wait_until

SITES = {"north": CONTROLS + RELAYS}


def run_case(cluster, is_control):
    cluster.start_sites(SITES)
    cluster.run_ctl("channel", "add", "Staging")
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(SITES)
    cluster.add_member("Anna", "Spare")
    cluster.run_ctl("backup", "--output", "own.backup")
    if not is_control:
        cluster.run_ctl("user", "update", "Anna", "--name", "Anna Berg")
    cluster.run_ctl("restore", "other.backup", "--confirm")
    cluster.try_ctl("restore", "own.backup", "--confirm", "--revive-removed-users")
    anna = cluster.start_headset("Anna", "off", waits_until_ready=False)
    return (
        not wait_until(lambda: anna.find_events("ready"), 8)
        and f"Anna's headset is refused: {anna.events[-2:]}"
    )


run_scenario(run_case)
