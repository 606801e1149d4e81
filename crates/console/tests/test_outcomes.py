"""An outcome is visible wherever the dispatcher looks, and a failure costs no input."""

import time

import pytest
from console_page import PHONE
from local_cluster import wait_until
from playwright.sync_api import expect

LANDSCAPE_PHONE = {**PHONE, "viewport": {"width": 740, "height": 320}}


def open_user_dialog(console, crew):
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Details")
    expect(console.dialog).to_be_visible()


def test_a_rejected_mute_shows_while_its_row_is_hidden(open_console, cluster, crew):
    console = open_console(cluster.token, **PHONE)
    console.search_board(crew.suffix)
    console.find_member(crew.channel, crew.talker).click()
    cluster.run_ctl("join", crew.talker, crew.other_channel)
    routes = []
    console.page.route("**/v1/changes", lambda route: routes.append(route), times=1)
    console.click_button("Mute")
    # The toolbar takes the place of the list of changes.
    console.find_member(crew.channel, crew.listener).click()
    expect(console.last_change).to_be_hidden()
    routes[0].continue_()
    expect(console.toast).to_contain_text(f"Conflict: Mute {crew.talker}")
    expect(console.toast).to_be_in_viewport(ratio=1)
    console.click_button("OK")
    expect(console.toast).to_be_hidden()


def test_an_outcome_shows_while_the_list_is_scrolled(open_console, cluster, crew):
    console = open_console(cluster.token, viewport={"width": 1280, "height": 520})
    console.search_board(crew.suffix)
    for verb in ["Mute", "Unmute", "Mute", "Unmute"]:
        console.find_member(crew.channel, crew.talker).click()
        console.click_button(verb)
        console.expect_change(verb)
    expect(console.toast).to_have_count(0)
    console.page.locator(".changes li").last.scroll_into_view_if_needed()
    console.find_member(crew.channel, crew.listener).click()
    console.click_button("Mute")
    expect(console.toast).to_have_text(f"In effect: Mute {crew.listener}")


def test_a_move_reports_a_rename_and_then_follows_it(console, cluster, crew):
    console.click_button(crew.channel)
    new_name = f"Quay {crew.suffix}"
    cluster.apply_operations({"op": "update_channel", "channel": crew.channel, "name": new_name})
    expect(console.find_region(new_name)).to_be_visible()
    console.move_selection(crew.other_channel)
    expect(console.dialog.get_by_role("alert")).to_contain_text(f"name = {new_name}")
    expect(console.dialog).to_contain_text(f"From {new_name}")
    console.submit_dialog()
    console.expect_change(f"to {crew.other_channel}")


def test_a_move_names_exactly_those_who_move_and_those_who_stay(console, cluster, crew):
    join = {"op": "join", "channel": crew.channel}
    cluster.apply_operations({**join, "user": crew.listener, "listen_only": True})
    expect(console.find_member(crew.channel, crew.listener)).to_contain_text("listens")
    console.click_button(crew.channel)
    console.click_button("Move")
    heading, newcomer = console.dialog.get_by_role("heading"), f"Ida {crew.suffix}"
    expect(heading).to_have_text(f"Move {crew.talker}")
    console.dialog.get_by_label("Also take").check()
    expect(heading).to_contain_text(crew.listener)
    cluster.apply_operations({"op": "add_user", "name": newcomer}, {**join, "user": newcomer})
    expect(console.dialog).to_contain_text(f"Not moved: {newcomer}")
    console.submit_dialog(name=crew.other_channel)
    console.expect_change(f"Not moved: {newcomer}")


def test_a_move_can_be_repeated_after_a_conflict(console, cluster, crew):
    yard = f"Yard {crew.suffix}"
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Move")
    cluster.apply_operations(
        {"op": "add_channel", "name": yard},
        {"op": "move", "user": crew.talker, "from": crew.channel, "to": yard},
    )
    expect(console.find_member(yard, crew.talker)).to_be_visible()
    console.submit_dialog(name=crew.other_channel)
    expect(console.dialog).to_contain_text(f"From {yard}")
    console.submit_dialog()
    console.expect_change(f"to {crew.other_channel}")
    assert cluster.run_ctl("user", "show", crew.talker)["channels"] == [crew.other_channel]


def test_an_enrolment_costs_no_edit(console, cluster, crew):
    open_user_dialog(console, crew)
    expect(console.dialog).to_contain_text("Has no badge")
    with cluster.run_headset(crew.talker):
        expect(console.find_region(crew.channel)).to_contain_text("1 of 2 online")
        console.submit_dialog(number=crew.suffix, badge=f"B{crew.suffix}")
        expect(console.dialog).to_contain_text("Revoke headset")
        console.submit_dialog()
        console.expect_change("Edit user")
    user = cluster.run_ctl("user", "show", crew.talker)
    assert (user["number"], user["has_badge"]) == (crew.suffix, True)


@pytest.mark.usefixtures("safety_channel_in_use")
def test_a_cancelled_confirmation_costs_no_edit(console, crew):
    console.find_region(crew.channel).get_by_role("button", name="Edit").click()
    console.dialog.get_by_label("Safety-critical").uncheck()
    console.submit_dialog(name=f"Quay {crew.suffix}")
    expect(console.dialog).to_contain_text("Change anyway")
    console.page.keyboard.press("Escape")
    console.expect_change("Edit channel", "Not applied")
    expect(console.dialog.get_by_label("Name")).to_have_value(f"Quay {crew.suffix}")


def test_editing_a_holder_says_that_a_blocked_badge_stays_signed_in(console, cluster, crew):
    label, badge = f"Unit {crew.suffix}", f"B{crew.suffix}"
    operations = [{"op": "add_device", "label": label, "site": "site-0"}]
    badges = [{"user": crew.talker, "badge": badge}]
    cluster.call_api("/v1/changes", {"operations": operations, "badges": badges})
    token = cluster.call_api("/v1/enrolment-tokens", {"user": label})["token"]
    with cluster.run_headset(label, token) as device:
        device.send_command(f"sign-in {badge}")
        expect(console.find_region(crew.channel)).to_contain_text("1 of 2 online")
        open_user_dialog(console, crew)
        expect(console.dialog).to_contain_text("Has a badge")
        expect(console.dialog).to_contain_text(f"Signed in on {label}, and stays so")


def test_acknowledge_has_a_key_and_keeps_the_focus(console, cluster, crew, talker):
    talker.send_command("emergency")
    button = console.page.get_by_role("button", name="Acknowledge")
    expect(button).to_be_visible()
    console.page.get_by_role("searchbox").press("Alt+a")
    expect(button).to_be_focused()
    new_name = f"Ida {crew.suffix}"
    cluster.apply_operations({"op": "update_user", "user": crew.talker, "name": new_name})
    expect(console.attention).to_contain_text(f"EMERGENCY: {new_name}")
    console.page.keyboard.press("Enter")
    wait_until(lambda: talker.find_events("emergency_acknowledged"))


def test_acknowledge_is_in_view_on_a_landscape_phone_and_in_a_dialog(
    open_console, cluster, crew, talker
):
    console = open_console(cluster.token, **LANDSCAPE_PHONE)
    talker.send_command("emergency")
    expect(console.attention.get_by_text("Acknowledge", exact=True)).to_be_in_viewport(ratio=1)
    console.click_button("Add user")
    button = console.dialog.get_by_role("button", name="Acknowledge")
    expect(button).to_be_in_viewport(ratio=1)
    expect(button).not_to_be_focused()
    button.click()
    wait_until(lambda: talker.find_events("emergency_acknowledged"))
    expect(console.dialog.get_by_label("Name")).to_be_visible()


@pytest.mark.usefixtures("safety_channel_in_use")
@pytest.mark.parametrize("is_orderly", [False, True])
def test_a_lost_crew_stays_until_it_is_dismissed(console, crew, talker, listener, is_orderly):
    for process in [talker.process, listener.process]:
        process.terminate() if is_orderly else process.kill()
    row = console.attention.locator(".banner", has_text=f"{crew.channel} is at risk")
    expect(row).to_contain_text("Nobody is online")
    console.page.evaluate("() => { const now = Date.now; Date.now = () => now() + 3_600_000 }")
    if not is_orderly:
        # Each status, which comes once a second, renders the pane again.
        time.sleep(2.5)
        row.get_by_role("button", name="Dismiss").click()
        console.page.mouse.move(0, 0)
    expect(row).to_be_hidden()


def test_devices_have_pages(console, cluster, crew):
    labels = [f"Unit {crew.suffix}-{index:03}" for index in range(101)]
    cluster.apply_operations(*({"op": "add_device", "label": label} for label in labels))
    console.open_page("Devices")
    console.search_board(f"Unit {crew.suffix}-")
    expect(console.page.get_by_text("101 devices")).to_be_visible()
    console.click_button("Next")
    expect(console.page.locator("tbody tr td:first-child")).to_have_text(labels[-1:])
    cluster.apply_operations(*({"op": "remove_user", "user": label} for label in labels))
