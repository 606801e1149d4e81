"""A click acts once, on what the pointer aimed at."""

import time

import pytest
from console_page import PHONE, Console, get_center
from local_cluster import wait_until
from playwright.sync_api import expect


def click_twice(console, locator, click_count):
    """`click_count` is 2 for a double click, and 1 for two separate clicks."""
    console.page.mouse.click(*get_center(locator))
    console.page.wait_for_timeout(300)
    console.page.mouse.down(click_count=click_count)
    console.page.mouse.up(click_count=click_count)


def list_open_alerts(cluster):
    return [alert for alert in cluster.call_api("/v1/alerts") if not alert["acknowledged_by"]]


def add_member(cluster, name, channel):
    cluster.apply_operations(
        {"op": "add_user", "name": name}, {"op": "join", "user": name, "channel": channel}
    )


@pytest.mark.parametrize("click_count", [1, 2])
def test_two_clicks_acknowledge_one_emergency(
    console, cluster, crew, talker, listener, click_count
):
    buttons = console.page.get_by_role("button", name="Acknowledge")
    for count, headset in enumerate([talker, listener], 1):
        headset.send_command("emergency")
        expect(buttons).to_have_count(count)
    click_twice(console, buttons.first, click_count)
    expect(console.attention).to_contain_text(f"{crew.talker}: acknowledged by admin")
    assert console.write_paths == ["/v1/alerts/acknowledge"]
    (alert,) = list_open_alerts(cluster)
    assert alert["user_name"] == crew.listener


@pytest.mark.parametrize("click_count", [1, 2])
def test_two_clicks_cancel_one_schedule(console, cluster, crew, click_count):
    for hour in [6, 7, 8]:
        operations = [{"op": "mute", "user": crew.talker}]
        cluster.call_api(
            "/v1/schedules", {"at": f"2047-01-01T0{hour}:00Z", "operations": operations}
        )
    console.open_page("Rosters")
    buttons = console.page.get_by_role("button", name="Cancel")
    expect(buttons).to_have_count(3)
    click_twice(console, buttons.first, click_count)
    expect(buttons).to_have_count(2)
    assert console.write_paths == ["/v1/schedules/cancel"]
    assert [item["at"][11:13] for item in cluster.call_api("/v1/schedules")] == ["07", "08"]


@pytest.mark.parametrize("click_count", [1, 2])
def test_two_clicks_undo_once(console, cluster, crew, click_count):
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Mute")
    console.expect_change("Mute")
    click_twice(console, console.page.get_by_role("button", name="Undo"), click_count)
    console.expect_change("Undo: Mute")
    assert len(console.write_paths) == 2
    assert not cluster.run_ctl("user", "show", crew.talker)["muted"]


def test_talking_filter_keeps_each_person_in_position(console, crew, talker, listener):
    talker.send_command("press")
    console.page.get_by_label("State").get_by_role("button", name="Talking").click()
    member = console.find_member(crew.channel, crew.talker)
    position = get_center(member)
    # The listener's name sorts first. The pointer is elsewhere, as a finger would be.
    listener.send_command("press")
    expect(console.find_member(crew.channel, crew.listener)).to_contain_text("talking")
    talker.send_command("release")
    expect(member).not_to_contain_text("talking")
    console.page.wait_for_timeout(700)
    console.page.mouse.click(*position)
    expect(console.toolbar).to_contain_text(f"1 selected: {crew.talker}")


def test_rows_keep_their_order_until_the_pointer_leaves(console, cluster, crew):
    names, new_user = console.page.locator(".member .name"), f"Aage {crew.suffix}"
    console.search_board(crew.channel)
    console.freeze_clock()
    console.find_member(crew.channel, crew.listener).hover()
    add_member(cluster, new_user, crew.channel)
    cluster.run_ctl("leave", crew.listener, crew.channel)
    expect(console.find_member(crew.channel, crew.listener)).to_contain_text("left")
    expect(names).to_have_text([crew.listener, crew.talker, new_user])
    console.connection.hover()
    expect(names).to_have_text([new_user, crew.talker])


def test_click_on_a_row_that_moved_under_an_idle_pointer_is_discarded(console, cluster, crew):
    position = get_center(console.find_member(crew.channel, crew.listener))
    console.page.mouse.move(*position)
    # The layout is held for 2 s.
    console.page.wait_for_timeout(2200)
    console.freeze_clock()
    add_member(cluster, f"Aage {crew.suffix}", crew.channel)
    expect(console.page.locator(".member").first).to_contain_text("Aage")
    console.page.mouse.click(*position)
    expect(console.toast).to_contain_text("nothing was done")
    expect(console.toolbar).to_be_hidden()


def test_tap_on_a_row_that_has_just_moved_is_discarded(cluster, crew, open_console):
    console: Console = open_console(cluster.token, **PHONE)
    console.search_board(crew.channel)
    position = get_center(console.find_member(crew.channel, crew.listener))
    time.sleep(0.2)
    console.freeze_clock()
    add_member(cluster, f"Aage {crew.suffix}", crew.channel)
    expect(console.page.locator(".member")).to_have_count(3)
    console.page.touchscreen.tap(*position)
    expect(console.toast).to_contain_text("nothing was done")
    expect(console.toolbar).to_be_hidden()


def test_phone_board_is_usable_by_touch_during_an_emergency(cluster, crew, talker, open_console):
    console: Console = open_console(cluster.token, **PHONE)
    console.search_board(crew.suffix)
    member = console.find_member(crew.channel, crew.talker)
    member.tap()
    position = get_center(member)
    talker.send_command("emergency")
    acknowledge_button = console.page.get_by_role("button", name="Acknowledge")
    for button in [acknowledge_button, *console.toolbar.get_by_role("button").all()]:
        expect(button).to_be_in_viewport(ratio=1)
    assert get_center(member) == position
    assert console.page.locator(".scroller").bounding_box()["height"] >= 280
    assert console.page.evaluate("document.documentElement.scrollWidth") == 390
    acknowledge_button.tap()
    wait_until(lambda: talker.find_events("emergency_acknowledged"))
    console.toolbar.get_by_role("button", name="Move").tap()
    console.dialog.get_by_label("To channel").fill(crew.suffix)
    console.dialog.get_by_role("button", name=crew.other_channel).tap()
    console.dialog.get_by_role("button", name="Move").tap()
    console.expect_change(f"Move {crew.talker} to {crew.other_channel}")
