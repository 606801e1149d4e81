"""The Reports page and a person's timeline, from real headsets."""

import csv
import io
import subprocess
import time

import pytest
from local_cluster import pause_processes, wait_until
from playwright.sync_api import expect
from test_incidents import burst_time  # noqa: F401


def test_history_shows_talk_time_peaks_headroom_and_an_outage(console, cluster, crew, talker):
    def find_row(table, name):
        # Each node samples at its own instants, so this asks the console's.
        rows = cluster.call_api("/v1/history")[table]
        return next((row for row in rows if row["name"] == name), None)

    talker.send_command("press")
    wait_until(lambda: (row := find_row("channels", crew.channel)) and row["total"]["talk_s"] >= 3)
    talker.send_command("release")
    outage_s = find_row("sites", "site-1")["total"]["outage_s"]
    relays = [node for node in cluster.nodes if node["role"] == "relay"]
    with pause_processes(*(node["pid"] for node in relays if node["site"] == "site-1")):
        wait_until(lambda: find_row("sites", "site-1")["total"]["outage_s"] > outage_s + 1)

    console.open_page("Reports")
    rows = console.find_region("Quality by site").get_by_role("row")
    expect(rows.filter(has_text="site-1")).to_contain_text("outage")
    expect(console.find_region("Headroom of relays").get_by_role("img")).to_have_count(len(relays))
    console.page.get_by_label("Access point or channel").fill(crew.channel)
    console.click_button("Show")
    panel = console.find_region("Talk time by channel")
    expect(panel.get_by_role("img")).to_have_count(1)
    with console.page.expect_download() as download:
        panel.get_by_role("button", name="Export CSV").click()
    text = download.value.path().read_text("utf-8-sig")
    rows = list(csv.DictReader(io.StringIO(text), delimiter=";"))
    assert {row["name"] for row in rows} == {crew.channel}
    assert sum(int(row["talk_s"]) for row in rows) >= 3

    assert find_row("sites", "site-0")["total"]["peak_talker_count"] >= 1
    week = cluster.run_ctl("quality", "--window-s=604800")
    assert week["interval_s"] == 3600 and week["sites"][1]["outages"]
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_ctl("history", "--from=2020-01-01 00:00")


def test_person_timeline_follows_a_rename_and_a_move(console, cluster, crew, burst_time):  # noqa: F811
    new_name = f"Anna Holm {crew.suffix}"
    cluster.run_ctl("user", "update", crew.listener, f"--name={new_name}")
    cluster.run_ctl("move", new_name, f"--from={crew.channel}", f"--to={crew.other_channel}")
    times = [
        time.strftime("%FT%T%z", time.localtime(end)) for end in (burst_time - 3, time.time() + 9)
    ]
    options = ["recording", "timeline", f"--from={times[0]}", f"--until={times[1]}"]
    timeline = cluster.run_ctl(*options, f"--user={crew.listener}")
    assert timeline["user"] == new_name
    bursts = [event for event in timeline["events"] if event["kind"] == "burst"]
    assert [(event["user"], event["channel"]) for event in bursts] == [
        (crew.talker, crew.channel)
    ] * 2
    played = [event["burst"]["listeners"][0]["played_frame_count"] for event in bursts]
    assert played[0] > 0 and not played[1]
    assert "was muted" not in str(timeline)
    assert "was muted" in str(cluster.run_ctl(*options, f"--user={crew.talker}"))

    console.open_page("Incidents")
    console.page.get_by_label("Or person").fill(new_name)
    console.click_button("Show")
    panel = console.page.locator(".timeline")
    for text in ["link was down", f"renamed from {crew.listener}", f"left {crew.channel}, joined"]:
        expect(panel.get_by_role("table")).to_contain_text(text)
    panel.get_by_role("button", name=crew.channel).last.click()
    expect(panel.get_by_role("button", name="Play all")).to_be_visible()
