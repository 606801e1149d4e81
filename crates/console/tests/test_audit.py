"""The audit log and route explanations."""

import time
from datetime import datetime

from console_page import Console, Crew, format_local_time
from local_cluster import Cluster
from playwright.sync_api import expect


def test_search_export_and_undo(console: Console, cluster: Cluster, crew: Crew) -> None:
    version = cluster.run_ctl("mute", crew.talker)["version"]
    cluster.run_ctl("mute", crew.listener)
    console.open_page("Audit")
    expect(console.find_row(f"mute {crew.listener}")).to_contain_text("token:admin")
    console.page.get_by_label("Name or account").fill(crew.talker)
    console.click_button("Search")
    expect(console.find_row(crew.listener)).to_have_count(0)
    row = console.find_row(f"mute {crew.talker}")
    expect(row.get_by_role("cell").first).to_have_text(str(version))
    exported = console.download_file("Export CSV").decode()
    assert crew.talker in exported and crew.listener not in exported
    row.get_by_role("button", name="Undo").click()
    console.click_button("Confirm")
    console.expect_change("Undo: mute")
    assert not cluster.run_ctl("user", "show", crew.talker)["muted"]


def test_explanation_names_cause(console: Console, cluster: Cluster, crew: Crew) -> None:
    console.open_page("Audit")
    panel = console.find_region("Who hears whom")
    panel.get_by_label("Talker").fill(crew.talker)
    panel.get_by_label("Listener").fill(crew.listener)
    console.click_button("Explain")
    expect(panel.locator(".badge")).to_have_text("Routed")
    # The field has whole seconds.
    time.sleep(1)
    earlier_time = format_local_time(time.time())
    cluster.run_ctl("mute", crew.talker)
    console.click_button("Explain")
    expect(panel.locator(".badge")).to_have_text("Not routed")
    expect(panel).to_contain_text("muted")
    panel.get_by_label("At (default: now)").fill(earlier_time)
    console.click_button("Explain")
    expect(panel.locator(".badge")).to_have_text("Routed")


def test_undo_from_a_search_names_everyone_in_the_change(console, cluster, crew):
    names = [crew.talker, crew.listener, f"Ida {crew.suffix}", f"Emil {crew.suffix}"]
    cluster.apply_operations(*({"op": "add_user", "name": name} for name in names[2:]))
    console.open_page("Audit")
    console.page.get_by_label("Name or account").fill(f"soren agard {crew.suffix}")
    console.click_button("Search")
    expect(console.find_row(f"add user {crew.talker}")).to_be_visible()
    # The log is live, so this needs no further search.
    cluster.apply_operations(*({"op": "mute", "user": name} for name in names))
    row = console.find_row(f"mute {crew.talker}")
    row.get_by_role("button", name="Show all 4").click()
    expect(console.dialog).to_contain_text(" ".join(f"mute {name}" for name in names))
    console.click_button("Close")
    row.get_by_role("button", name="Undo").click()
    expect(console.dialog).to_contain_text(f"This affects 4 users: {', '.join(sorted(names))}")


def test_export_uses_the_typed_filters_and_local_time(console, cluster, crew):
    cluster.run_ctl("mute", crew.talker)
    (record,) = cluster.call_api("/v1/changes?newest_first=true&limit=1")["records"]
    minute = format_local_time(datetime.fromisoformat(record["time"]).timestamp())[:16]
    console.open_page("Audit")
    for label, value in {"Name or account": crew.talker, "From": minute, "Until": minute}.items():
        console.page.get_by_label(label).fill(value)
    exported = console.download_file("Export CSV").decode()
    assert crew.listener not in exported
    (line,) = (line for line in exported.splitlines() if f"mute {crew.talker}" in line)
    assert line.split(";")[0][:-3] == minute.replace("T", " ")
    console.click_button("Search")
    expect(console.find_row(crew.listener)).to_have_count(0)
    expect(console.find_row(f"mute {crew.talker}")).to_be_visible()


def test_explanation_is_exported_and_cleared_by_an_error(console, cluster, crew):
    cluster.run_ctl("channel", "remove", crew.channel)
    console.open_page("Audit")
    panel = console.find_region("Who hears whom")
    panel.get_by_label("Talker").fill(crew.talker)
    panel.get_by_label("Listener").fill(crew.listener)
    console.click_button("Explain")
    assert f"remove channel {crew.channel}" in console.download_file("Export explanation").decode()
    panel.get_by_label("Listener").fill("Nobody")
    console.click_button("Explain")
    expect(panel.get_by_role("alert")).to_contain_text("Nobody")
    expect(panel.locator(".badge")).to_have_count(0)


def test_lost_time_is_marked_as_unknown(console, cluster):
    page = cluster.call_api("/v1/changes?limit=1")
    page["records"][0]["time_unknown"] = True
    console.page.route("**/v1/changes?*", lambda route: route.fulfill(json=page))
    console.open_page("Audit")
    expect(console.find_region("Audit log").locator("time")).to_contain_text("Unknown, after")


def test_search_by_employee_number_finds_moves(console, cluster, crew):
    number = f"77{crew.suffix}"
    name = f"Ida {crew.suffix}"
    cluster.apply_operations({"op": "add_user", "name": name, "number": number})
    cluster.run_ctl("join", name, crew.other_channel)
    for text in [number, f"{name} ({number})"]:
        assert crew.other_channel in cluster.capture_ctl_output("audit", f"--search={text}")
    console.open_page("Audit")
    console.page.get_by_label("Name or account").fill(number)
    console.click_button("Search")
    expect(console.find_region("Audit log").locator("tbody tr")).to_have_count(2)
