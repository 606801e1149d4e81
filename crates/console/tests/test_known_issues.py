"""Open bugs. Each test asserts the right behaviour, and fails at its last assertion."""

import time
from datetime import UTC, datetime

import pytest
from local_cluster import pause_processes, run_cluster, wait_until


def format_timestamp(unix_time):
    return datetime.fromtimestamp(unix_time, UTC).isoformat()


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


@pytest.mark.xfail(raises=AssertionError, reason="a locked device counts its crew's speech as lost")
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


@pytest.mark.xfail(raises=AssertionError, reason="speech from before a rejoin counts as lost")
def test_rejoining_during_a_burst_loses_no_speech(quality_cluster):
    cluster = quality_cluster
    with cluster.run_headset("Anna") as talker, cluster.run_headset("Bo") as listener:
        talker.send_command("press")
        wait_until(lambda: listener.find_events("talker_started"))
        for command in ["leave", "join"]:
            cluster.run_ctl(command, "Bo", "Crane")
            time.sleep(8)
        assert count_lost_frames(cluster) < 100


@pytest.mark.xfail(raises=AssertionError, reason="an alert does not store its sender's channels")
def test_an_emergency_keeps_the_channel_where_it_was_raised(console, cluster, crew, talker):
    row = console.page.locator(".alerts .banner", has_text=crew.talker)
    talker.send_command("emergency")
    row.wait_for()
    cluster.run_ctl("move", crew.talker, f"--from={crew.channel}", f"--to={crew.other_channel}")
    console.click_button("Acknowledge")
    assert crew.channel in row.filter(has_text="acknowledged by").inner_text()


@pytest.mark.xfail(raises=AssertionError, reason="the administration log omits an account's sites")
def test_the_administration_log_names_a_change_of_sites(cluster, crew):
    name = f"desk{crew.suffix}"
    account = {"name": name, "role": "dispatcher", "password": "correct-horse"}
    cluster.call_api("/v1/accounts/create", account)
    cluster.run_ctl("account", "update", name, "--site=site-1")
    assert "site-1" in cluster.capture_ctl_output("audit", "--administration", f"--search={name}")


@pytest.mark.xfail(raises=AssertionError, reason="a schedule that ran late shows only its due time")
def test_a_late_schedule_is_listed_with_the_time_that_it_ran(console, cluster, crew):
    due_time = time.time() + 5
    operations = [{"op": "join", "user": crew.talker, "channel": crew.other_channel}]
    cluster.call_api("/v1/schedules", {"at": format_timestamp(due_time), "operations": operations})
    with pause_processes(*(node["pid"] for node in cluster.control_nodes)):
        time.sleep(10)
    console.open_page("Rosters")
    row = console.find_row("applied")
    row.wait_for()
    times = row.locator("time").evaluate_all(
        "(all) => all.map((time) => Date.parse(time.dateTime))"
    )
    assert max(times) / 1000 > due_time + 3
