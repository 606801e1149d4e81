"""Who hears whom, for past times, with real headsets and a recorder."""

import time
from datetime import UTC, datetime

import pytest
from console_page import TIME_ZONE, Console, format_local_time
from local_cluster import Cluster, run_cluster, wait_until
from playwright.sync_api import Locator, expect
from test_incidents import RECORD_PEAKS, burst_time, show_timeline  # noqa: F401


def explain_route(console: Console, talker: str, listener: str, unix_s: float) -> Locator:
    console.page.get_by_role("link", name="Audit").click()
    form = console.find_region("Who hears whom")
    form.get_by_label("Talker").fill(talker)
    form.get_by_label("Listener").fill(listener)
    form.get_by_label("At (default: now)").fill(format_local_time(unix_s))
    form.get_by_role("button", name="Explain").click()
    return form


@pytest.fixture
def outsider(cluster: Cluster, crew) -> str:
    """A member of the other channel, who has no headset."""
    name = f"Bo {crew.suffix}"
    cluster.apply_operations(
        {"op": "add_user", "name": name, "site": "site-0"},
        {"op": "join", "user": name, "channel": crew.other_channel},
    )
    return name


def test_speech_on_another_channel_is_named(console, cluster, crew, outsider, request):
    cluster.run_ctl("channel", "update", crew.other_channel, "--recorded=true")
    request.getfixturevalue("burst_time")
    cluster.run_ctl("join", crew.talker, crew.other_channel)
    form = explain_route(console, crew.talker, outsider, time.time())
    expect(form).to_contain_text(f"spoke in {crew.channel}, which was not routed to {outsider}")


def test_end_of_a_patch_is_given_with_the_missed_burst(console, cluster, crew, outsider, request):
    common = f"Info {crew.suffix}"
    cluster.run_ctl("channel", "add", common)
    for user in [crew.talker, outsider]:
        cluster.run_ctl("join", user, common, "--listen-only")
    cluster.run_ctl("patch", "add", crew.channel, crew.other_channel)
    cluster.run_ctl("patch", "remove", crew.channel)
    form = explain_route(console, crew.talker, outsider, request.getfixturevalue("burst_time"))
    expect(form).to_contain_text("They share no other channel")
    expect(form).to_contain_text(f"spoke in {crew.channel}, which was not routed")
    expect(form.get_by_role("row").filter(has_text="patch")).to_have_count(2)


def test_each_offline_user_is_named(console, crew):
    # The form has whole seconds. The users exist at the start of the next one.
    unix_s = int(time.time()) + 1
    wait_until(lambda: time.time() >= unix_s)
    form = explain_route(console, crew.talker, crew.listener, unix_s)
    wait_for_reason(console, form, "was offline")
    for user in [crew.talker, crew.listener]:
        expect(form).to_contain_text(f"{user}'s headset was offline")


def test_second_of_a_move_includes_the_move(console, cluster, crew):
    # The users must exist at the start of that second.
    time.sleep(1)
    cluster.run_ctl("move", crew.listener, f"--from={crew.channel}", f"--to={crew.other_channel}")
    records = cluster.run_ctl("audit", f"--search={crew.listener}")["records"]
    moved_at = max(datetime.fromisoformat(record["time"]).timestamp() for record in records)
    form = explain_route(console, crew.talker, crew.listener, moved_at)
    expect(form.get_by_role("row").filter(has_text=f"move {crew.listener}")).to_be_visible()
    expect(form).to_contain_text(f"from routed in {crew.channel} to not routed")


def test_play_all_skips_the_time_before_the_channel(console, crew, request):
    started_at = request.getfixturevalue("burst_time")
    console.page.evaluate(RECORD_PEAKS)
    timeline = show_timeline(console, crew.channel, started_at - 605)
    timeline.get_by_role("button", name="Play all").click()
    assert wait_until(lambda: console.page.evaluate("peaks"))[0] > 0.05


def wait_for_reason(console: Console, form: Locator, text: str) -> None:
    """Repeats the query, because records reach the recorder with a delay."""

    def fetch_reasons() -> str:
        with console.page.expect_response("**/v1/explain*") as response:
            form.get_by_role("button", name="Explain", exact=True).click()
        return response.value.text()

    wait_until(lambda: text in fetch_reasons())


def test_speech_in_a_call_is_not_denied(console, cluster, crew, outsider, talker, listener):
    cluster.run_ctl("channel", "update", crew.channel, "--recorded=true")
    talker.send_command(f"call {outsider}")
    wait_until(lambda: talker.find_events("call_changed"))
    talker.send_command("press")
    time.sleep(2)
    expect(explain_route(console, crew.talker, crew.listener, time.time())).to_contain_text(
        "a call"
    )


def test_move_of_the_listener_is_given_with_the_missed_burst(
    console, cluster, crew, outsider, request
):
    cluster.run_ctl("join", crew.talker, crew.other_channel, "--listen-only")
    for command in ["join", "leave"]:
        cluster.run_ctl(command, outsider, crew.channel)
    form = explain_route(console, crew.talker, outsider, request.getfixturevalue("burst_time"))
    expect(form).to_contain_text(f"spoke in {crew.channel}, which was not routed")
    expect(form).to_contain_text(f"from routed in {crew.channel} to not routed")


def test_offline_listener_is_named_after_a_restart_of_the_cluster(browser, tmp_path):
    directory = tmp_path / "cluster"
    with run_cluster(directory, "--control-nodes=1", "--recorders=1") as cluster:
        (path := tmp_path / "roster.csv").write_text("Name;Channel\nAnna;Crane\nBo;Crane")
        cluster.run_ctl("roster", "apply", str(path), "--create-users", "--create-channels")
        with cluster.run_headset("Anna"):
            unix_s = int(time.time()) + 1
            wait_until(lambda: time.time() >= unix_s)
            option = f"--at={datetime.fromtimestamp(unix_s, UTC).isoformat()}"
            wait_until(
                lambda: "offline" in cluster.capture_ctl_output("explain", "Anna", "Bo", option)
            )
    with (
        run_cluster(directory) as cluster,
        browser.new_page(ignore_https_errors=True, timezone_id=TIME_ZONE) as page,
    ):
        page.goto(f"{cluster.url}/#token={cluster.token}")
        form = explain_route(Console(page), "Anna", "Bo", unix_s)
        wait_for_reason(Console(page), form, "Bo's headset was offline")
