"""Pooled devices, badges, employee numbers, patches and the right to play recordings."""

import pytest
from console_page import PASSWORD
from local_cluster import wait_until
from playwright.sync_api import expect


def test_a_device_is_enrolled_held_signed_out_and_revoked(console, cluster, crew):
    label, badge = f"Unit {crew.suffix}", f"04A1B2{crew.suffix}"
    console.find_member(crew.channel, crew.talker).click()
    console.page.keyboard.press("d")
    console.submit_dialog(badge=badge)
    console.expect_change(f"Edit user {crew.talker}")
    assert badge not in console.page.evaluate("JSON.stringify(sessionStorage)")

    console.open_page("Devices")
    console.search_board(crew.suffix)
    console.click_button("Add device")
    console.submit_dialog(label=label)
    row = console.find_row(label)
    row.get_by_role("button", name="Enrol").click()
    token = console.dialog.locator("code").inner_text().split()[3]
    console.submit_dialog()
    with cluster.run_headset(label, token) as device:
        device.send_command(f"sign-in {badge}")
        expect(row).to_contain_text(crew.talker)
        expect(row).to_contain_text("Online")
        row.get_by_role("button", name="Sign out").click()
        console.submit_dialog()
        console.expect_change(f"Sign out {label}, held by {crew.talker}")
        expect(row).to_contain_text("No holder")
        row.get_by_role("button", name="Revoke").click()
        console.submit_dialog()
        expect(row).to_contain_text("Not enrolled")


def test_namesakes_are_told_apart_by_their_numbers(console, cluster, crew):
    name = f"Jan Berg {crew.suffix}"
    numbers = [f"0{index}{crew.suffix}" for index in range(2)]
    for number in numbers:
        console.click_button("Add user")
        console.submit_dialog(name=name, number=number, badge=f"B{number}")
        expect(console.dialog).to_be_hidden()
    expect(console.find_member("In no channel", name)).to_have_count(2)
    console.search_board(numbers[1])
    console.page.keyboard.press("Enter")
    console.page.keyboard.press("x")
    console.expect_change("Mute")
    users = [cluster.run_ctl("user", "show", f"{name} ({number})") for number in numbers]
    assert [user["muted"] for user in users] == [False, True]


@pytest.mark.parametrize("zeros", ["", "000"])
def test_a_number_selects_only_its_owner_whatever_its_leading_zeros(console, cluster, crew, zeros):
    number = f"47{crew.suffix}"
    numbers = {f"Ida {crew.suffix}": f"00{number}", f"Ole {crew.suffix}": f"000{number}2"}
    cluster.apply_operations(
        *({"op": "add_user", "name": name, "number": value} for name, value in numbers.items())
    )
    expect(console.find_member("In no channel", f"Ole {crew.suffix}")).to_be_visible()
    console.search_board(zeros + number)
    console.page.keyboard.press("Enter")
    console.page.keyboard.press("x")
    console.expect_change("Mute")
    assert [cluster.run_ctl("user", "show", name)["muted"] for name in numbers] == [True, False]


def test_a_patch_is_added_and_left(console, cluster, crew):
    def is_patched():
        return crew.channel in str(cluster.call_api("/v1/patches"))

    card = console.find_region(crew.channel)
    card.get_by_role("button", name="Patch").click()
    console.submit_dialog(name=crew.other_channel)
    expect(card).to_contain_text(f"Patched with {crew.other_channel}")
    assert is_patched()
    card.get_by_role("button", name="Patch").click()
    console.click_button("Leave patch")
    expect(card).not_to_contain_text("Patched with")
    assert not is_patched()


def test_an_admin_marks_a_channel_and_grants_playback(console, cluster, crew):
    card = console.find_region(crew.channel)
    for is_set in [True, False]:
        card.get_by_role("button", name="Edit").click()
        for label in ["Evacuation", "Recorded"]:
            console.dialog.get_by_label(label).set_checked(is_set)
        console.submit_dialog()
        for label in ["Evacuation", "Recorded"]:
            expect(card.get_by_text(label)).to_have_count(int(is_set))

    name = f"inspector{crew.suffix}"
    cluster.call_api("/v1/accounts/create", {"name": name, "role": "viewer", "password": PASSWORD})
    console.open_page("Access")
    console.find_row(name).get_by_role("button", name="Allow").click()
    console.submit_dialog()
    wait_until(
        lambda: any(
            account["name"] == name and account["can_play_recordings"]
            for account in cluster.call_api("/v1/accounts")
        )
    )


def test_renaming_a_namesake_does_not_store_the_number_in_the_name(console, cluster, crew):
    name, numbers = f"Jan Berg {crew.suffix}", [f"{prefix}{crew.suffix}" for prefix in [81, 82]]
    cluster.apply_operations(
        *({"op": "add_user", "name": name, "number": number} for number in numbers),
        {"op": "join", "user": numbers[0], "channel": crew.channel},
    )
    console.find_member(crew.channel, f"{name} ({numbers[0]})").click()
    console.click_button("Details")
    shown_name = console.dialog.locator("[name=name]").input_value()
    console.submit_dialog(name=shown_name.replace("Berg", "Bergh"), badge=f"J{crew.suffix}")
    console.expect_change("Edit user")
    assert cluster.run_ctl("user", "show", numbers[0])["name"] == f"Jan Bergh {crew.suffix}"
