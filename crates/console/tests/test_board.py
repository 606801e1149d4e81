"""Presence, search, routing changes and alerts."""

import time
from collections.abc import Callable

import pytest
from console_page import Console, Crew
from local_cluster import Cluster, Headset, pause_processes, wait_until
from playwright.sync_api import Route, expect


def test_presence_follows_headset(console: Console, crew: Crew, talker: Headset) -> None:
    member = console.find_member(crew.channel, crew.talker)
    expect(console.find_region(crew.channel)).to_contain_text("1 of 2 online")
    expect(console.find_member(crew.channel, crew.listener)).to_contain_text("offline")
    talker.send_command("press")
    expect(member).to_contain_text("talking")
    talker.send_command("release")
    expect(member).not_to_contain_text("talking")
    talker.process.kill()
    expect(member).to_contain_text("offline")


def test_late_audio_shows_poor_link(
    console: Console, crew: Crew, talker: Headset, listener: Headset
) -> None:
    def stall_and_check_listener() -> bool:
        with pause_processes(listener.process.pid):
            time.sleep(0.2)
        time.sleep(0.2)
        return "poor link" in console.find_member(crew.channel, crew.listener).inner_text()

    talker.send_command("press")
    wait_until(stall_and_check_listener)


def test_lost_microphone_is_shown(console: Console, cluster: Cluster, crew: Crew) -> None:
    # Standard input stays open, and delivers no samples.
    with cluster.run_headset(crew.talker, microphone="-"):
        console.click_button("Device fault 1")
        expect(console.page.locator(".member")).to_have_text([f"{crew.talker}microphone lost"])
        assert cluster.run_ctl("user", "show", crew.talker)["microphone_lost"]
        reasons = cluster.run_ctl("explain", crew.talker, crew.listener)["reasons"]
        assert f"{crew.talker}'s headset has lost its microphone." in reasons


def test_search_and_filters(console: Console, crew: Crew, talker: Headset) -> None:
    names = console.page.locator(".member .name")
    for text in ["SØREN ÅGÅRD", "soren agard", "soeren aagaard"]:
        console.search_board(f"{text} {crew.suffix}")
        expect(names).to_have_text([crew.talker])
    console.search_board(crew.channel)
    expect(names).to_have_text([crew.listener, crew.talker])
    console.page.get_by_label("State").get_by_role("button", name="Offline").click()
    expect(names).to_have_text([crew.listener])
    console.page.get_by_label("Site").select_option(label="site-1")
    expect(console.page.get_by_text("Nothing matches")).to_be_visible()


def test_keyboard_move_and_undo(console: Console, crew: Crew, talker: Headset) -> None:
    console.search_board("")
    console.page.get_by_role("searchbox").blur()
    console.page.keyboard.type(f"/{crew.channel}\nm{crew.other_channel.lower()}\n")
    console.expect_change(f"to {crew.other_channel}")
    console.search_board(crew.suffix)
    expect(console.find_region(crew.other_channel).locator(".member")).to_have_count(2)
    talker.send_command("press")
    wait_until(lambda: talker.find_events("burst_started", channel=crew.other_channel))
    console.click_button("Undo")
    console.expect_change("Undo: Move")
    expect(console.find_region(crew.channel).locator(".member")).to_have_count(2)


def test_exact_match_and_truncated_card(
    console: Console, cluster: Cluster, crew: Crew, talker: Headset
) -> None:
    names = [f"{crew.listener}-{index}" for index in range(8)]
    cluster.apply_operations(
        *({"op": "add_user", "name": name} for name in names),
        *({"op": "join", "user": name, "channel": crew.channel} for name in names),
    )
    talker.send_command("press")
    console.click_button(f"2 more · {crew.talker} talking")
    expect(console.page.locator(".member")).to_have_count(10)
    console.search_board(crew.listener)
    console.page.keyboard.press("Enter")
    expect(console.page.get_by_role("button", pressed=True).locator(".name")).to_have_text(
        [crew.listener]
    )


def test_range_selection_and_channel_picker(console: Console, cluster: Cluster, crew: Crew) -> None:
    middle_user = f"Ida {crew.suffix}"
    cluster.apply_operations(
        {"op": "add_user", "name": middle_user},
        {"op": "join", "user": middle_user, "channel": crew.channel},
    )
    expect(console.find_member(crew.channel, middle_user)).to_be_visible()
    console.find_member(crew.channel, crew.listener).click()
    console.find_member(crew.channel, crew.talker).click(modifiers=["Shift"])
    console.move_selection(crew.suffix)
    expect(console.dialog.get_by_role("alert")).to_contain_text("No channel is named")
    console.dialog.get_by_role("button", name=crew.other_channel).click()
    console.submit_dialog()
    expect(console.find_region(crew.other_channel).locator(".member")).to_have_count(3)


@pytest.mark.usefixtures("safety_channel_in_use")
def test_safety_critical_channel_is_marked_when_member_is_offline(
    console: Console, crew: Crew, listener: Headset
) -> None:
    expect(console.find_region(crew.channel)).to_have_class("card")
    listener.process.kill()
    expect(console.find_region(crew.channel)).to_have_class("card at-risk")


def test_mute_stops_audio(console: Console, crew: Crew, talker: Headset, listener: Headset) -> None:
    talker.send_command("press")
    wait_until(lambda: listener.find_events("talker_started", talker=crew.talker))
    console.click_button(crew.channel)
    console.click_button("Mute")
    console.expect_change("Mute")
    muted_members = console.page.locator(".member", has_text="muted")
    expect(muted_members).to_have_count(2)
    wait_until(lambda: listener.find_events("talker_stopped", talker=crew.talker))
    console.find_member(crew.channel, crew.listener).click()
    console.click_button("Unmute")
    expect(muted_members.locator(".name")).to_have_text([crew.talker])


def test_lagging_headset_is_named(
    console: Console, cluster: Cluster, crew: Crew, listener: Headset
) -> None:
    expect(console.find_region(crew.channel)).to_contain_text("1 of 2 online")
    console.find_member(crew.channel, crew.listener).click()
    with pause_processes(*(node["pid"] for node in cluster.nodes if node["role"] == "relay")):
        console.move_selection(crew.other_channel)
        console.expect_change(f"Waiting for {crew.listener}", "Acknowledged")
        expect(console.page.get_by_role("status")).to_contain_text("No relay of site-0, site-1")
    console.expect_change("Move")


def test_concurrent_change_is_conflict(
    console: Console, cluster: Cluster, crew: Crew, open_console: Callable[[str], Console]
) -> None:
    console.find_member(crew.channel, crew.talker).click()
    other_console = open_console(cluster.token)
    other_console.search_board(crew.suffix)
    other_console.find_member(crew.channel, crew.talker).click()
    other_console.click_button("Mute")
    other_console.expect_change("Mute")
    console.move_selection(crew.other_channel)
    console.expect_change("Nothing was changed", "Conflict")
    assert cluster.run_ctl("user", "show", crew.talker)["channels"] == [crew.channel]


def test_retry_after_lost_response_applies_once(
    console: Console, cluster: Cluster, crew: Crew
) -> None:
    def drop_response(route: Route) -> None:
        cluster.call_api("/v1/changes", route.request.post_data_json)
        route.abort()

    version = cluster.run_ctl("user", "show", crew.talker)["version"]
    console.page.route("**/v1/changes", drop_response, times=1)
    console.find_member(crew.channel, crew.talker).click()
    console.move_selection(crew.other_channel)
    console.expect_change("Move", "Outcome unknown")
    console.click_button("Retry")
    console.expect_change(f"Version {version + 1}")


@pytest.mark.usefixtures("safety_channel_in_use")
def test_safety_critical_move_needs_confirmation(console: Console, crew: Crew) -> None:
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Move")
    for button_name, state in [("Cancel", "Not applied"), ("Change anyway", "In effect")]:
        console.dialog.get_by_label("To channel").fill(crew.other_channel)
        console.page.keyboard.press("Enter")
        expect(console.dialog).to_contain_text(f"is in use, and this takes {crew.talker} out")
        expect(console.dialog.get_by_role("button", name="Cancel")).to_be_focused()
        console.dialog.get_by_role("button", name=button_name).click()
        console.expect_change("Move", state)
    expect(console.find_member(crew.other_channel, crew.talker)).to_be_visible()


def test_emergency_is_shown_on_any_page(console: Console, crew: Crew, talker: Headset) -> None:
    console.open_page("Audit")
    talker.send_command("emergency")
    expect(console.page.get_by_role("alert")).to_contain_text(f"EMERGENCY: {crew.talker}")
    expect(console.page).to_have_title(f"EMERGENCY: {crew.talker}")
    console.click_button("Show on board")
    expect(console.page.locator(".member .name")).to_have_text([crew.talker])
    console.click_button("Acknowledge")
    wait_until(lambda: talker.find_events("emergency_acknowledged"))
    expect(console.page).to_have_title("Quayvox")
    notice = console.page.locator(".alerts .banner:has(time)", has_text=crew.talker)
    notice.get_by_role("button", name="Dismiss").click()
    expect(notice).to_have_count(0)


def test_add_and_remove_names_with_markup(console: Console) -> None:
    user, channel = "<img src=x> & Co", "<b>Kaj</b>"
    for kind, name in [("user", user), ("channel", channel)]:
        console.click_button(f"Add {kind}")
        console.submit_dialog(name=name)
        console.expect_change(f"Add {kind} {name}")
    console.search_board("<")
    console.find_member("In no channel", user).click()
    console.click_button("Join")
    console.dialog.get_by_label("Listen only").check()
    console.submit_dialog(name=channel)
    expect(console.find_member(channel, user)).to_contain_text("listens")
    expect(console.page.locator(":is(main, aside) :is(img, b)")).to_have_count(0)
    console.find_member(channel, user).click()
    console.click_button("Leave")
    console.find_member("In no channel", user).click()
    for kind, button_name in [("user", "Details"), ("channel", "Edit")]:
        console.click_button(button_name)
        console.click_button(f"Remove {kind}")
        console.click_button("Confirm")
        console.expect_change(f"Remove {kind}")
    expect(console.page.get_by_text("Nothing matches")).to_be_visible()


def test_state_counts_follow_the_site_filter(console: Console, talker: Headset) -> None:
    button = console.page.get_by_label("State").get_by_role("button", name="Online")
    expect(button).to_have_text("Online 1")
    console.page.get_by_label("Site").select_option(label="site-1")
    expect(button).to_have_text("Online 0")


def test_add_buttons_are_in_view(console: Console) -> None:
    for width in [1366, 1024, 390]:
        console.page.set_viewport_size({"width": width, "height": 768})
        for name in ["Add user", "Add channel"]:
            expect(console.page.get_by_role("button", name=name)).to_be_in_viewport(ratio=0.9)


def test_another_sites_channel_is_named_as_forbidden(
    cluster: Cluster, crew: Crew, open_console: Callable[[str], Console]
) -> None:
    channel = f"Yard {crew.suffix}"
    cluster.apply_operations({"op": "add_channel", "name": channel, "site": "site-1"})
    principal = {"name": f"desk{crew.suffix}", "role": "dispatcher", "sites": ["site-0"]}
    console = open_console(cluster.call_api("/v1/tokens", principal)["token"])
    console.search_board(crew.suffix)
    console.find_member(crew.channel, crew.talker).click()
    console.move_selection(channel)
    expect(console.dialog.get_by_role("alert")).to_contain_text("outside the sites")
