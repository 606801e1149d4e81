"""Bo's emergency is open when another cluster's backup is restored, in which Anna has Bo's id.
The timeline and `explain` must not attribute an emergency to Anna.

--control restores this cluster's own backup."""

import time

from testbed import ONE_SITE, run_scenario, select_events


def add_crew(cluster, *names):
    cluster.run_ctl("channel", "add", "Crane", "--recorded")
    for name in names:
        cluster.add_member(name, "Crane")


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    add_crew(cluster, "Bo", "Anna")
    cluster.run_ctl("backup", "--output", "other.backup")
    cluster.replace_cluster(ONE_SITE)
    add_crew(cluster, "Anna", "Bo")
    cluster.run_ctl("backup", "--output", "own.backup")
    bo = cluster.start_headset("Bo", frequency_hz=500)
    time.sleep(2)
    started_s = time.time()
    bo.run_command("emergency")
    time.sleep(3)
    cluster.run_ctl("restore", "own.backup" if is_control else "other.backup", "--confirm")
    time.sleep(4)
    timeline = cluster.print_timeline("Crane", started_s - 1, time.time() - 1)
    senders = [event["user"] for event in select_events(timeline, "emergency")]
    explanation = cluster.try_ctl("explain", "Anna", "Bo").stdout
    is_wrong = "Anna" in senders or "emergency of Anna" in explanation
    return is_wrong and f"only Bo raised an emergency; the timeline has {senders}"


run_scenario(run_case)
