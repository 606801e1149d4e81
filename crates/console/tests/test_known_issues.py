"""Open bugs. Each test asserts the right behaviour, and fails at its last assertion."""

import time
from datetime import UTC, datetime

import pytest
from console_page import format_local_time
from local_cluster import pause_processes, run_cluster, wait_until
from playwright.sync_api import expect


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


@pytest.mark.parametrize(
    "is_roster",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                raises=AssertionError, reason="an undo ignores a membership that a roster repeats"
            ),
        ),
    ],
)
def test_undoing_a_join_keeps_a_later_assignment(console, cluster, crew, is_roster):
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Join")
    console.submit_dialog(name=crew.other_channel)
    console.expect_change("Join")
    if is_roster:
        roster = f"Name;Channel\n{crew.talker};{crew.other_channel}"
        cluster.call_api("/v1/rosters/apply", roster.encode())
    else:
        cluster.apply_operations(
            {"op": "move", "user": crew.talker, "from": crew.channel, "to": crew.other_channel}
        )
    with console.page.expect_response("**/undo"):
        console.last_change.get_by_role("button", name="Undo").press("Enter")

    assert cluster.run_ctl("user", "show", crew.talker)["channels"] == [crew.other_channel]


@pytest.mark.parametrize(
    "button_name",
    [
        "Apply now",
        pytest.param(
            "Schedule",
            marks=pytest.mark.xfail(
                raises=AssertionError, reason="a schedule resolves the previewed names again"
            ),
        ),
    ],
)
def test_a_previewed_roster_ignores_a_new_owner_of_the_name(console, cluster, crew, button_name):
    console.open_page("Rosters")
    console.preview_roster(f"Name;Channel\n{crew.talker};{crew.other_channel}".encode())
    expect(console.find_row(crew.talker)).to_contain_text(crew.other_channel)
    cluster.apply_operations(
        {"op": "update_user", "user": crew.talker, "name": f"Ida {crew.suffix}"},
        {"op": "add_user", "name": crew.talker},
    )
    console.click_button(button_name)
    if button_name == "Schedule":
        console.submit_dialog(at=format_local_time(time.time() + 5))
        expect(console.page.locator("dialog [aria-busy]")).to_have_count(0)
        wait_until(
            lambda: all(item["state"] != "pending" for item in cluster.call_api("/v1/schedules"))
        )
    else:
        expect(console.last_change).to_contain_text("Apply roster")
        expect(console.last_change).not_to_contain_text("Sending")

    assert cluster.run_ctl("user", "show", crew.talker)["channels"] == []
