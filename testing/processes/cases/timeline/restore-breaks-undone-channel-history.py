"""After a backup, a recorded channel is removed, restored by an undo, and renamed. Anna talks, and
the backup is restored. Her speech must be readable under the present name.

--control omits the removal and its undo."""

import time

from testbed import ONE_SITE, format_time, run_scenario


def run_case(cluster, is_control):
    cluster.start_sites(ONE_SITE)
    cluster.run_ctl("channel", "add", "Crane", "--recorded")
    cluster.add_member("Anna", "Crane")
    cluster.run_ctl("backup", "--output", "own.backup")
    if not is_control:
        cluster.run_ctl("channel", "remove", "Crane")
        cluster.run_ctl("undo", str(cluster.get_json("status")["version"]))
    cluster.run_ctl("channel", "update", "Crane", "--name", "Lift")
    anna = cluster.start_headset("Anna", frequency_hz=500)
    time.sleep(3)
    started_s = anna.talk(1.5)
    time.sleep(3)
    cluster.run_ctl("restore", "own.backup", "--confirm")
    time.sleep(3)

    def has_burst(channel, until_s):
        interval = ["--from", format_time(started_s - 1), "--until", format_time(until_s)]
        return "Talked" in cluster.try_ctl("recording", "timeline", channel, *interval).stdout

    assert has_burst("Lift", started_s + 2)
    results = [has_burst("Crane", until_s) for until_s in (started_s + 2, time.time() - 1)]
    return not all(results) and f"found in the short and the long interval: {results}"


run_scenario(run_case)
