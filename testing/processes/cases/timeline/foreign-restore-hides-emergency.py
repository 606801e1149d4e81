"""Bo is renamed during an open emergency. Another cluster's backup is restored by mistake, and
repaired. The timeline of an interval after the rename must still show the emergency.

--control omits the rename."""

import time

from testbed import ONE_SITE, run_scenario, select_events


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.run_ctl("user", "add", "Tester", "--site", "north")
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(ONE_SITE)
    cluster.run_ctl("channel", "add", "Crane", "--recorded")
    for name in ("Anna", "Bo"):
        cluster.add_member(name, "Crane")
    bo = cluster.start_headset("Bo", frequency_hz=500)
    time.sleep(2)
    bo.run_command("emergency")
    time.sleep(2)
    if not is_control:
        cluster.run_ctl("user", "update", "Bo", "--name", "Bo Berg")
    time.sleep(1)
    started_s = time.time()
    time.sleep(3)
    ended_s = time.time() - 1

    def list_senders():
        timeline = cluster.print_timeline("Crane", started_s, ended_s)
        return [event["user"] for event in select_events(timeline, "emergency")]

    before = list_senders()
    assert before
    cluster.run_ctl("backup", "--output", "own.backup")
    cluster.run_ctl("restore", "other.backup", "--confirm")
    cluster.run_ctl("restore", "own.backup", "--confirm", "--revive-removed-users")
    time.sleep(2)
    after = list_senders()
    return after != before and f"the emergencies were {before}, and are {after}"


run_scenario(run_case)
