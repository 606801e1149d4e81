"""Both recorders are down during more speech than a relay's backlog of 32 MB holds: 400 talkers
for 30 s, which equals 100 talkers for 120 s. The outage's first burst must be recorded.

--control has 20 talkers."""

import os
import subprocess
import time

from testbed import ONE_SITE, RECORDERS, find_tone_intervals, run_scenario, wait_until

SCENARIO = """
name = "backlog"
seed = 1
duration_s = 30

[cluster]
sites = 1
relays_per_site = 2
control_nodes = 3

[population]
enrolled_users = {talker_count}
online_users = {talker_count}

[[channel_groups]]
name = "team"
recorded = true
channel_count = {channel_count}
member_count = {talker_count}
active_talkers = {talker_count}
spurt_median_s = 30
spurt_p99_s = 30
"""


def overflow_backlog(cluster, is_control):
    cluster.start_sites(ONE_SITE)

    def export_burst():
        return cluster.export_recording("Crane 4", pressed_at - 1, pressed_at + 4)

    cluster.apply_operations({"op": "add_channel", "name": "Crane 4", "recorded": True})
    cluster.add_member("Anna", "Crane 4")
    anna = cluster.start_headset("Anna", frequency_hz=700)
    time.sleep(2)
    for name in RECORDERS:
        cluster.stop_node(name)
    pressed_at = anna.talk(2)
    talker_count = 20 if is_control else 400
    (cluster.directory / "load.toml").write_text(
        SCENARIO.format(talker_count=talker_count, channel_count=talker_count // 2)
    )
    options = ["--cluster", "port/cluster.json", "--decode-percent", "0", "--report", "load.json"]
    # The exit status is ignored, because a run with late timers also fills the backlog.
    subprocess.run([cluster.binary, "loadtest", "load.toml", *options], cwd=cluster.directory)
    assert (cluster.directory / "load.json").exists(), "the load test wrote no report"
    for name in RECORDERS:
        cluster.start_node(name)
    time.sleep(2)
    kinds = {"node_unreachable", "recorder_disconnected"}
    assert wait_until(lambda: not kinds & cluster.get_problem_kinds(), 90), "a recorder is down"
    if wait_until(lambda: find_tone_intervals(export_burst()[1], 700), 5):
        return None
    holes = export_burst()[0]["holes"]
    assert holes, "the lost speech is not marked as a hole"
    return f"the speech is lost: {[hole['text'] for hole in holes]}"


os.environ["QUAYVOX_TIMEOUT_MS"] = "30000"
run_scenario(overflow_backlog)
