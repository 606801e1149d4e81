"""An action names everyone whom it affects, and applies only to what the dispatcher saw."""

import pytest
from local_cluster import wait_until
from playwright.sync_api import expect


def fill_channel(cluster, channel, user_count):
    names = [f"{channel} worker {index:02}" for index in range(user_count)]
    cluster.apply_operations(
        *({"op": "add_user", "name": name} for name in names),
        *({"op": "join", "user": name, "channel": channel} for name in names),
    )
    return names


def list_muted_users(cluster, crew):
    users = cluster.run_ctl("user", "list", f"--search={crew.suffix}")
    return sorted(user["name"] for user in users if user["muted"])


def test_enter_replaces_the_selection(console, cluster, crew):
    names = fill_channel(cluster, crew.other_channel, 5)
    expect(console.page.locator(".member")).to_have_count(7)
    console.page.get_by_role("searchbox").blur()
    console.page.keyboard.type(f"/{crew.channel}\n/{crew.other_channel}\nx")
    console.expect_change(", ".join(names))
    assert list_muted_users(cluster, crew) == names


def test_action_on_hidden_selection_names_everyone_first(console, cluster, crew):
    console.find_member(crew.channel, crew.talker).click()
    console.search_board(crew.listener)
    console.find_member(crew.channel, crew.listener).click()
    expect(console.toolbar).to_contain_text("2 selected, 1 not shown")
    console.click_button("Mute")
    expect(console.dialog).to_contain_text(f"This affects {crew.talker}, {crew.listener}")
    assert console.write_paths == []
    console.click_button("Confirm")
    console.expect_change("Mute")
    assert list_muted_users(cluster, crew) == [crew.listener, crew.talker]


def test_omitted_names_can_be_opened(console, cluster, crew):
    names = fill_channel(cluster, crew.other_channel, 20)
    expect(console.find_region(crew.other_channel)).to_contain_text("0 of 20")
    console.click_button(crew.other_channel)
    console.click_button("and 4 more")
    expect(console.dialog).to_contain_text(" ".join(names))


def test_arrow_keys_reach_more_members_and_channel_matches(console, cluster, crew):
    names = fill_channel(cluster, crew.other_channel, 10)
    console.search_board(crew.other_channel)
    expect(console.page.locator(".member")).to_have_count(8)
    for key in ["ArrowDown"] * 10 + ["Enter", "Space", "m"]:
        console.page.keyboard.press(key)
    console.page.keyboard.type(crew.suffix)
    for key in ["ArrowDown", "Enter", "Enter"]:
        console.page.keyboard.press(key)
    console.expect_change(f"Move {names[8]} to {crew.channel}")


def test_changes_survive_a_reload_and_undo_has_a_key(console, cluster, crew):
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Mute")
    console.expect_change(f"Mute {crew.talker}")
    console.page.reload()
    console.expect_change(f"Mute {crew.talker}")
    console.page.keyboard.type("z\n")
    console.expect_change(f"Undo: Mute {crew.talker}")
    assert list_muted_users(cluster, crew) == []


def test_dialog_keeps_its_values_after_an_error(console, crew):
    console.click_button("Add channel")
    console.dialog.get_by_label("Priority").check()
    console.submit_dialog(name=crew.channel)
    expect(console.dialog.get_by_role("alert")).to_contain_text("already exists")
    expect(console.page.locator("body")).not_to_contain_text("operations[")
    expect(console.dialog.get_by_label("Name")).to_have_value(crew.channel)
    expect(console.dialog.get_by_label("Priority")).to_be_checked()


def test_removing_a_changed_user_is_a_conflict_that_names_its_author(console, cluster, crew):
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Details")
    console.click_button("Remove user")
    cluster.run_ctl("join", crew.talker, crew.other_channel)
    console.click_button("Confirm")
    console.expect_change("Remove user", "Conflict")
    for text in ["admin", crew.talker, crew.other_channel]:
        expect(console.dialog.get_by_role("alert")).to_contain_text(text)
    expect(console.page.locator("body")).not_to_contain_text("base_version")
    assert len(cluster.run_ctl("user", "show", crew.talker)["channels"]) == 2


@pytest.mark.parametrize("button_names", [["Save"], ["Remove channel", "Confirm"]])
def test_writing_a_changed_channel_is_a_conflict(console, cluster, crew, button_names):
    console.find_region(crew.channel).get_by_role("button", name="Edit").click()
    console.dialog.get_by_label("Site").select_option(label="None")
    cluster.run_ctl("channel", "update", crew.channel, "--site=site-1")
    for name in button_names:
        console.click_button(name)
    console.expect_change(crew.channel, "Conflict")
    assert cluster.run_ctl("channel", "show", crew.channel)["site"] == "site-1"


@pytest.mark.parametrize("button_name", ["Revoke headset", "Remove user"])
@pytest.mark.usefixtures("talker")
def test_permanent_change_says_so_and_has_no_undo(console, crew, button_name):
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Details")
    console.click_button(button_name)
    expect(console.dialog).to_contain_text("permanent")
    console.click_button("Confirm")
    console.expect_change(button_name)
    expect(console.page.get_by_role("button", name="Undo")).to_have_count(0)
    console.open_page("Audit")
    row = console.find_row(button_name.lower()).filter(has_text=crew.talker)
    expect(row).to_be_visible()
    expect(row.get_by_role("button", name="Undo")).to_have_count(0)


def test_restore_keeps_the_selection(console, cluster, crew, tmp_path):
    cluster.capture_ctl_output("backup", f"--output={tmp_path}/port.backup")
    cluster.run_ctl("leave", crew.listener, crew.channel)
    expect(console.find_member(crew.channel, crew.listener)).to_have_count(0)
    console.find_member(crew.channel, crew.talker).click()
    cluster.run_ctl("restore", f"{tmp_path}/port.backup", "--confirm")
    expect(console.find_member(crew.channel, crew.listener)).to_be_visible()
    expect(console.toolbar).to_be_visible()


@pytest.mark.parametrize("key", ["m", "l"])
@pytest.mark.parametrize("leaves_evacuation", [False, True])
def test_leaving_an_evacuation_channel_is_explicit(console, cluster, crew, key, leaves_evacuation):
    evacuation = f"Evacuation {crew.suffix}"
    cluster.apply_operations(
        {"op": "add_channel", "name": evacuation, "priority": True, "evacuation": True},
        {"op": "join", "user": crew.listener, "channel": evacuation, "listen_only": True},
    )
    expect(console.find_member(evacuation, crew.listener)).to_be_visible()
    console.search_board(crew.listener)
    console.page.keyboard.type(f"\n{key}")
    if leaves_evacuation:
        console.dialog.get_by_label(f"off {evacuation}").check()
    console.submit_dialog(**({"name": crew.other_channel} if key == "m" else {}))
    console.expect_change(crew.listener)
    expected = [evacuation] * (not leaves_evacuation) + [crew.other_channel] * (key == "m")
    assert sorted(cluster.run_ctl("user", "show", crew.listener)["channels"]) == expected
    if key == "m":
        expect(console.find_member(crew.other_channel, crew.listener)).not_to_contain_text(
            "listens"
        )


def test_moving_a_crew_leaves_its_listeners(console, cluster, crew):
    join = {"op": "join", "user": crew.listener, "channel": crew.channel, "listen_only": True}
    cluster.apply_operations(join)
    expect(console.find_member(crew.channel, crew.listener)).to_contain_text("listens")
    console.click_button(crew.channel)
    console.move_selection(crew.other_channel)
    console.expect_change("Move")
    assert cluster.run_ctl("user", "show", crew.listener)["channels"] == [crew.channel]


def test_moving_a_filtered_crew_names_those_who_stay(console, crew, talker):
    console.page.get_by_label("State").get_by_role("button", name="Online").click()
    expect(console.page.locator(".member .name")).to_have_text([crew.talker])
    console.click_button(crew.channel)
    console.click_button("Move")
    expect(console.dialog).to_contain_text(f"Not moved: {crew.listener}")


def test_a_join_asks_before_it_changes_a_speak_right(console, crew):
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Join")
    console.dialog.get_by_label("Listen only").check()
    console.submit_dialog(name=crew.channel)
    expect(console.dialog).to_contain_text(f"lose the right to speak there: {crew.talker}")
    console.click_button("Confirm")
    expect(console.find_member(crew.channel, crew.talker)).to_contain_text("listens")


def test_a_badge_change_has_no_undo(console, crew):
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Details")
    console.submit_dialog(badge=f"B{crew.suffix}")
    console.expect_change("Edit user")
    assert console.page.get_by_role("button", name="Undo").count() == 0


def test_a_change_that_a_restore_reverted_has_no_undo(console, cluster, crew, tmp_path):
    cluster.capture_ctl_output("backup", f"--output={tmp_path}/port.backup")
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Mute")
    console.expect_change("Mute")
    expect(console.page.get_by_role("button", name="Undo")).to_have_count(1)
    cluster.run_ctl("restore", f"{tmp_path}/port.backup", "--confirm")
    expect(console.page.get_by_role("button", name="Undo")).to_have_count(0)


@pytest.mark.parametrize("is_listen_only_first", [False, True])
def test_moving_two_rows_keeps_the_speak_right(
    console, cluster, crew, talker, is_listen_only_first
):
    yard = f"Yard {crew.suffix}"
    cluster.apply_operations(
        {"op": "add_channel", "name": yard},
        {"op": "join", "user": crew.talker, "channel": crew.other_channel, "listen_only": True},
    )
    expect(console.page.locator(".member")).to_have_count(3)
    channels = [crew.channel, crew.other_channel]
    for channel in reversed(channels) if is_listen_only_first else channels:
        console.find_member(channel, crew.talker).click()
    console.move_selection(yard)
    console.expect_change(f"Move {crew.talker} to {yard}")

    user = cluster.run_ctl("user", "show", crew.talker)
    assert user["channels"] == [yard]
    assert user["listen_only_channels"] == [], talker.find_events("channel_selected")


@pytest.mark.parametrize("listens_to_target", [False, True])
def test_moving_a_priority_crew_needs_a_decision(console, cluster, crew, talker, listens_to_target):
    if listens_to_target:
        join = {"op": "join", "channel": crew.other_channel, "listen_only": True}
        cluster.apply_operations(*({**join, "user": user} for user in [crew.talker, crew.listener]))
    cluster.apply_operations({"op": "update_channel", "channel": crew.channel, "priority": True})
    expect(console.find_region(crew.channel)).to_contain_text("Priority")
    console.search_board(crew.channel)
    console.page.keyboard.type("\nm")
    console.submit_dialog(name=crew.other_channel)
    expect(console.dialog.get_by_role("alert")).to_contain_text("Tick a channel to leave")
    assert console.write_paths == []
    console.dialog.get_by_label(f"off {crew.channel}").check()
    console.submit_dialog()
    console.expect_change(f"to {crew.other_channel}")
    assert cluster.run_ctl("user", "show", crew.talker)["channels"] == [crew.other_channel]
    wait_until(lambda: talker.find_events("channel_selected")[-1]["channel"] == crew.other_channel)


def test_moving_a_searched_crew_names_those_who_stay(console, crew):
    console.search_board(crew.talker)
    expect(console.page.locator(".member .name")).to_have_text([crew.talker])
    console.click_button(crew.channel)
    console.click_button("Move")
    expect(console.dialog).to_contain_text(f"Not moved: {crew.listener}")


def test_removing_a_user_with_a_badge_is_permanent(console, cluster, crew):
    cluster.run_ctl("user", "update", crew.talker, f"--badge=R{crew.suffix}")
    console.page.reload()
    console.search_board(crew.suffix)
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Details")
    console.click_button("Remove user")
    dialog_text = console.dialog.inner_text()
    console.click_button("Confirm")
    console.expect_change("Remove user")
    expect(console.page.get_by_role("button", name="Undo")).to_have_count(0)
    assert "permanent" in dialog_text


def test_a_move_that_the_next_one_replaces_has_no_undo(console, crew):
    channels = [crew.channel, crew.other_channel]
    for source, target in [channels, channels[::-1]]:
        console.page.keyboard.press("Escape")
        console.search_board(crew.suffix)
        console.find_member(source, crew.talker).click()
        console.move_selection(target)
        console.expect_change(f"to {target}")
    expect(console.page.get_by_role("button", name="Undo")).to_have_count(1)


def test_a_listener_does_not_hide_that_a_priority_crew_stays(console, cluster, crew):
    cluster.apply_operations(
        {"op": "join", "user": crew.listener, "channel": crew.channel, "listen_only": True},
        {"op": "update_channel", "channel": crew.channel, "priority": True},
    )
    expect(console.find_region(crew.channel)).to_contain_text("Priority")
    console.search_board(crew.channel)
    console.page.keyboard.type("\nm")
    console.submit_dialog(name=crew.other_channel)
    expect(console.dialog.get_by_role("alert")).to_contain_text("Tick a channel to leave")
    assert console.write_paths == []


def test_a_retained_channel_of_another_site_does_not_block_a_move(open_console, cluster, crew):
    other = f"Info {crew.suffix}"
    cluster.apply_operations(
        {"op": "add_channel", "name": other, "site": "site-1"},
        {"op": "join", "user": crew.talker, "channel": other, "listen_only": True},
    )
    options = ["--role=dispatcher", "--site=site-0"]
    console = open_console(cluster.run_ctl("token", "add", f"desk{crew.suffix}", *options)["token"])
    console.search_board(crew.talker)
    console.page.keyboard.type("\nm")
    console.submit_dialog(name=crew.other_channel)
    console.expect_change(f"to {crew.other_channel}")
    channels = cluster.run_ctl("user", "show", crew.talker)["channels"]
    assert set(channels) == {crew.other_channel, other}
