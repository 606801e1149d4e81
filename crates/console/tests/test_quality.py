"""The on-time share counts only speech that a listener was meant to hear."""

import time

import pytest
from local_cluster import run_cluster, wait_until


@pytest.fixture
def quality_cluster(tmp_path):
    """Has no other test's speech. Anna of site-0 and Bo of site-1 are in Crane."""
    with run_cluster(tmp_path / "cluster", "--sites=2", "--control-nodes=1") as cluster:
        cluster.apply_operations(
            {"op": "add_channel", "name": "Crane"},
            {"op": "add_user", "name": "Anna", "site": "site-0"},
            {"op": "add_user", "name": "Bo", "site": "site-1"},
            *({"op": "join", "user": name, "channel": "Crane"} for name in ["Anna", "Bo"]),
        )
        yield cluster


def count_lost_frames(cluster):
    samples = [sample for site in cluster.run_ctl("quality")["sites"] for sample in site["samples"]]
    return sum(sample["frame_count"] * (1 - sample["on_time_percent"] / 100) for sample in samples)


def test_a_locked_device_loses_no_speech(quality_cluster):
    cluster = quality_cluster
    operations = [{"op": "add_device", "label": "A17", "site": "site-1"}]
    badges = [{"user": "Bo", "badge": "04A1B2"}]
    cluster.call_api("/v1/changes", {"operations": operations, "badges": badges})
    token = cluster.call_api("/v1/enrolment-tokens", {"user": "A17"})["token"]
    with cluster.run_headset("Anna") as talker, cluster.run_headset("A17", token) as device:
        device.send_command("sign-in 04A1B2")
        wait_until(lambda: device.find_events("signed_in"))
        device.send_command("sign-in FFFFFF")
        wait_until(lambda: cluster.call_api("/v1/devices")[0]["locked"])
        talker.send_command("press")
        time.sleep(12)
        assert count_lost_frames(cluster) < 100


def test_rejoining_during_a_burst_loses_no_speech(quality_cluster):
    cluster = quality_cluster
    with cluster.run_headset("Anna") as talker, cluster.run_headset("Bo") as listener:
        talker.send_command("press")
        wait_until(lambda: listener.find_events("talker_started"))
        for command in ["leave", "join"]:
            cluster.run_ctl(command, "Bo", "Crane")
            time.sleep(8)
        assert count_lost_frames(cluster) < 100
