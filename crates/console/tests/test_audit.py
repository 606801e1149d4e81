"""The audit log and route explanations."""

import time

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
