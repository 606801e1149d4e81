"""A dialog changes only what it has shown, whatever others change while it is open."""

import pytest
from playwright.sync_api import expect


def open_user_dialog(console, crew):
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Details")
    expect(console.dialog).to_be_visible()


def test_a_conflict_shows_the_current_values_and_ignores_a_second_enter(console, cluster, crew):
    open_user_dialog(console, crew)
    number = f"1{crew.suffix}"
    cluster.apply_operations({"op": "update_user", "user": crew.talker, "number": number})
    cluster.run_ctl("join", crew.talker, crew.other_channel)
    expect(console.page.locator(".member")).to_have_count(3)
    console.dialog.get_by_label("Employee number").fill(f"2{crew.suffix}")
    console.page.keyboard.press("Enter")
    expect(console.dialog.get_by_role("alert")).to_contain_text("was changed")
    console.page.keyboard.press("Enter")
    expect(console.dialog.get_by_label("Employee number")).to_have_value(number)
    assert console.write_paths == ["/v1/changes"]
    console.submit_dialog(number=f"3{crew.suffix}")
    console.expect_change("Edit user")


def test_a_dialog_stays_with_a_renamed_user(console, cluster, crew):
    open_user_dialog(console, crew)
    new_name, number = f"Ida {crew.suffix}", f"1{crew.suffix}"
    cluster.apply_operations(
        {"op": "update_user", "user": crew.talker, "name": new_name},
        {"op": "add_user", "name": crew.talker},
    )
    expect(console.page.locator(".member")).to_have_count(3)
    console.submit_dialog(number=number)
    expect(console.dialog.get_by_role("alert")).to_contain_text("was changed")
    console.submit_dialog(number=number)
    console.expect_change("Edit user")
    assert cluster.run_ctl("user", "show", new_name).get("number") == number


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_a_patch_names_every_channel_first(console, cluster, crew, is_concurrent):
    third_channel = f"Yard {crew.suffix}"
    cluster.apply_operations({"op": "add_channel", "name": third_channel})
    button = console.find_region(crew.channel).get_by_role("button", name="Patch")
    if is_concurrent:
        button.click()
    cluster.apply_operations({"op": "add_patch", "channels": [crew.other_channel, third_channel]})
    expect(console.page.locator(".badge.patch")).to_have_count(2)
    if is_concurrent:
        console.submit_dialog(name=crew.other_channel)
        console.click_button("Patch all")
        console.expect_change("Patch", "Conflict")
        expect(console.dialog.get_by_role("alert")).to_contain_text(third_channel)
    else:
        button.click()
    console.submit_dialog(name=crew.other_channel)
    expect(console.dialog.get_by_role("heading")).to_contain_text(third_channel)
    assert crew.channel not in str(cluster.call_api("/v1/patches"))
    console.click_button("Patch all")
    console.expect_change(f"with {crew.other_channel}, {third_channel}")


@pytest.mark.parametrize("verb", ["Sign out", "Revoke", "Remove"])
def test_a_new_holder_of_a_device_is_a_conflict(console, cluster, crew, verb):
    label = f"Unit {crew.suffix}"
    users = [crew.talker, crew.listener]
    badges = [{"user": user, "badge": f"B{index}{crew.suffix}"} for index, user in enumerate(users)]
    operations = [{"op": "add_device", "label": label, "site": "site-0"}]
    cluster.call_api("/v1/changes", {"operations": operations, "badges": badges})
    token = cluster.call_api("/v1/enrolment-tokens", {"user": label})["token"]
    console.open_page("Devices")
    row = console.find_row(label)
    with cluster.run_headset(label, token) as device:
        device.send_command(f"sign-in {badges[0]['badge']}")
        expect(row).to_contain_text(crew.talker)
        row.get_by_role("button", name=verb).click()
        device.send_command(f"sign-in {badges[1]['badge']}")
        expect(row).to_contain_text(crew.listener)
        console.submit_dialog()
        console.expect_change(f"{verb} {label}", "Conflict")
        expect(row).to_contain_text(crew.listener)


@pytest.mark.parametrize("is_delivered", [True, False])
def test_a_corrected_time_replaces_an_unanswered_schedule(console, cluster, crew, is_delivered):
    roster = f"Name;Channel\n{crew.talker};{crew.other_channel}".encode()

    def drop_response(route):
        if is_delivered:
            cluster.call_api(route.request.url.removeprefix(cluster.url), roster)
        route.abort()

    console.open_page("Rosters")
    console.preview_roster(roster)
    console.click_button("Schedule")
    console.page.route(lambda url: "/v1/rosters/schedule" in url, drop_response, times=1)
    console.submit_dialog(at="2047-01-10T06:00")
    expect(console.dialog.get_by_role("alert")).to_contain_text("did not answer")
    console.submit_dialog(at="2047-01-10T22:00")
    expect(console.dialog).to_be_hidden()
    assert [item["at"] for item in cluster.call_api("/v1/schedules")] == ["2047-01-10T21:00:00Z"]


def test_enrolling_a_headset_keeps_the_edits(console, crew):
    open_user_dialog(console, crew)
    console.dialog.get_by_label("Employee number").fill(crew.suffix)
    console.click_button("Enrol a headset")
    console.click_button("Done")
    expect(console.dialog.get_by_label("Employee number")).to_have_value(crew.suffix)


def test_a_badge_of_spaces_is_an_error(console, crew):
    open_user_dialog(console, crew)
    console.submit_dialog(badge="  ")
    expect(console.dialog.get_by_role("alert")).to_contain_text("only spaces")
    assert console.write_paths == []


def test_an_evacuation_channel_says_that_it_keeps_priority(console, cluster, crew):
    settings = {"priority": True, "evacuation": True}
    cluster.apply_operations({"op": "update_channel", "channel": crew.channel, **settings})
    card = console.find_region(crew.channel)
    expect(card).to_contain_text("Evacuation")
    card.get_by_role("button", name="Edit").click()
    console.dialog.get_by_label("Priority").uncheck()
    console.submit_dialog()
    expect(console.dialog.get_by_role("alert")).to_contain_text("always has priority")


@pytest.mark.parametrize("has_evacuation", [False, True])
def test_a_move_after_a_conflict_leaves_one_crew(console, cluster, crew, talker, has_evacuation):
    yard, evacuation = f"Yard {crew.suffix}", f"Evacuation {crew.suffix}"
    cluster.apply_operations({"op": "add_channel", "name": yard})
    if has_evacuation:
        cluster.apply_operations(
            {"op": "add_channel", "name": evacuation, "priority": True, "evacuation": True},
            {"op": "join", "user": crew.talker, "channel": evacuation, "listen_only": True},
        )
    expect(console.find_region(yard)).to_be_visible()
    expect(console.page.locator(".member")).to_have_count(2 + has_evacuation)
    console.search_board(crew.talker)
    console.page.keyboard.press("Enter")
    console.page.keyboard.press("m")
    cluster.apply_operations(
        {"op": "move", "user": crew.talker, "from": crew.channel, "to": crew.other_channel}
    )
    expect(console.find_member(crew.other_channel, crew.talker)).to_be_visible()
    console.submit_dialog(name=yard)
    expect(console.dialog.get_by_role("alert")).to_contain_text("was changed")

    console.dialog.locator("[name=name]").fill(yard)
    console.page.keyboard.press("Enter")
    expect(console.page.locator("dialog [aria-busy]")).to_have_count(0)

    crews = set(cluster.run_ctl("user", "show", crew.talker)["channels"]) - {evacuation}
    talk_channel = talker.find_events("channel_selected")[-1]["channel"]
    assert len(crews) == 1, f"{crews=}, {talk_channel=}, {console.last_change.inner_text()!r}"


def test_a_duplicate_badge_keeps_the_other_edits(console, cluster, crew):
    badge = f"B{crew.suffix}"
    badges = [{"user": crew.listener, "badge": badge}]
    cluster.call_api("/v1/changes", {"operations": [], "badges": badges})
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Details")
    console.submit_dialog(number=crew.suffix, badge=badge)
    expect(console.dialog.get_by_role("alert")).to_contain_text("already belongs")
    assert console.dialog.get_by_label("Employee number").input_value() == crew.suffix


def test_adding_a_user_with_a_badge_can_be_undone(console, crew):
    console.click_button("Add user")
    console.submit_dialog(name=f"Ida {crew.suffix}", badge=f"B{crew.suffix}")
    console.expect_change("Add user")
    assert console.last_change.get_by_role("button", name="Undo").count() == 1
    console.click_button("Undo")
    expect(console.page.locator(".changes li", has_text="Undo: Add")).to_contain_text("In effect")


@pytest.mark.parametrize("has_left", [False, True])
def test_a_patch_contains_each_confirmed_channel(console, cluster, crew, has_left):
    yard = f"Yard {crew.suffix}"
    cluster.apply_operations(
        {"op": "add_channel", "name": yard},
        {"op": "add_patch", "channels": [crew.other_channel, yard]},
    )
    expect(console.page.locator(".badge.patch")).to_have_count(2)
    console.find_region(crew.channel).get_by_role("button", name="Patch").click()
    console.submit_dialog(name=crew.other_channel)
    expect(console.dialog.get_by_role("heading")).to_contain_text(yard)

    def remove_channel_first(route):
        cluster.apply_operations({"op": "remove_patch", "channel": yard})
        route.continue_()

    if has_left:
        console.page.route("**/v1/changes", remove_channel_first)
    console.click_button("Patch all")
    expect(console.last_change).to_contain_text("Patch")
    expect(console.last_change).not_to_contain_text("Sending")

    entry = console.last_change.inner_text()
    if "Conflict" not in entry and yard in entry:
        assert yard in str(cluster.call_api("/v1/patches")), entry


def test_undo_is_withdrawn_after_a_colleague_changes_the_same_thing(console, cluster, crew):
    for name in [crew.talker, crew.listener]:
        console.page.keyboard.press("Escape")
        console.search_board(crew.suffix)
        console.find_member(crew.channel, name).click()
        console.click_button("Mute")
        console.expect_change(f"Mute {name}")
    cluster.run_ctl("unmute", crew.talker)
    expect(console.page.get_by_role("button", name="Undo")).to_have_count(1)
    console.click_button("Undo")
    console.expect_change(f"Undo: Mute {crew.listener}")
