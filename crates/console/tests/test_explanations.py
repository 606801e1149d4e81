"""Who hears whom, for past times, with real headsets and a recorder."""

import time
from datetime import datetime

import pytest
from console_page import Console, format_local_time
from local_cluster import Cluster, wait_until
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

    def fetch_reasons() -> str:
        with console.page.expect_response("**/v1/explain*") as response:
            form.get_by_role("button", name="Explain", exact=True).click()
        return response.value.text()

    # The records of `unix_s` must arrive from every relay.
    wait_until(lambda: "was offline" in fetch_reasons())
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
