"""Sign-in, roles, API tokens, and headset enrolment."""

from collections.abc import Callable

from console_page import PASSWORD, Console, Crew
from local_cluster import Cluster, Headset, wait_until
from playwright.sync_api import expect


def test_dispatcher_is_limited_to_sites(
    console: Console, crew: Crew, open_console: Callable[[str], Console]
) -> None:
    console.open_page("Access")
    console.click_button("Add account")
    console.dialog.get_by_label("site-1").check()
    console.submit_dialog(name="Mette", password=PASSWORD)
    row = console.find_region("Accounts").get_by_role("row", name="Mette")
    expect(row).to_contain_text("site-1")

    dispatcher = open_console("")
    dispatcher.submit_sign_in("Mette", "incorrect")
    expect(dispatcher.page.get_by_role("alert")).to_contain_text("password")
    dispatcher.submit_sign_in("Mette")
    dispatcher.search_board(crew.suffix)
    expect(dispatcher.page.get_by_role("link", name="Access")).to_have_count(0)
    dispatcher.find_member(crew.channel, crew.talker).click()
    dispatcher.click_button("Mute")
    dispatcher.expect_change("Mute", "Not permitted")
    dispatcher.click_button("Add user")
    dispatcher.submit_dialog(name=f"Emil {crew.suffix}")
    dispatcher.expect_change("Add user")

    dispatcher.click_button("Sign out")
    expect(dispatcher.page.get_by_label("Password")).to_be_visible()
    dispatcher.submit_sign_in("Mette")
    expect(dispatcher.connection).to_have_text("Live")
    row.get_by_role("button", name="Remove").click()
    console.click_button("Confirm")
    expect(dispatcher.page.get_by_label("Password")).to_be_visible()


def test_sign_out_and_revocation_end_one_session_each(
    console: Console, cluster: Cluster, open_console: Callable[[str], Console]
) -> None:
    cluster.call_api("/v1/accounts", {"name": "Jonas", "role": "viewer", "password": PASSWORD})
    credentials = {"name": "Jonas", "password": PASSWORD}
    tokens = [cluster.call_api("/v1/session", credentials)["token"] for _ in range(2)]
    first, first_copy, second = (open_console(tokens[index]) for index in [0, 0, 1])
    expect(first_copy.connection).to_have_text("Live")
    first.click_button("Sign out")
    expect(first_copy.page.get_by_label("Password")).to_be_visible()

    console.open_page("Access")
    account = console.find_region("Accounts").get_by_role("row", name="Jonas")
    account.get_by_role("button", name="Edit").click()
    console.dialog.get_by_label("Role").select_option("dispatcher")
    console.submit_dialog()
    expect(account).to_contain_text("dispatcher")
    expect(second.connection).to_have_text("Live")
    console.find_region("Sessions").get_by_role("row", name="Jonas").get_by_role("button").click()
    console.click_button("Confirm")
    expect(second.page.get_by_label("Password")).to_be_visible()


def test_viewer_token_is_read_only_and_revocable(
    console: Console, crew: Crew, open_console: Callable[[str], Console]
) -> None:
    console.open_page("Access")
    console.click_button("Add token")
    console.dialog.get_by_label("Role").select_option("viewer")
    console.submit_dialog(name="display")
    viewer = open_console(console.page.locator("code").inner_text())
    console.click_button("Done")
    viewer.search_board(crew.suffix)
    viewer.find_member(crew.channel, crew.talker).click()
    expect(viewer.page.get_by_role("toolbar")).to_be_hidden()
    assert "token" not in viewer.page.url
    console.find_row("display").get_by_role("button", name="Revoke").click()
    console.click_button("Confirm")
    expect(viewer.page.get_by_label("Password")).to_be_visible()


def test_enrol_and_revoke_headset(
    console: Console, cluster: Cluster, crew: Crew, talker: Headset
) -> None:
    member = console.find_member(crew.channel, crew.listener)
    member.click()
    console.click_button("Details")
    console.click_button("Enrol a headset")
    token = console.page.locator("code").inner_text().split()[3]
    console.click_button("Done")
    with cluster.run_headset(crew.listener, token) as listener:
        expect(member).not_to_contain_text("offline")
        talker.send_command("press")
        wait_until(lambda: listener.find_events("talker_started"))
        member.click()
        for name in ["Details", "Revoke headset", "Confirm"]:
            console.click_button(name)
        console.expect_change("Revoke headset")
        wait_until(lambda: listener.find_events("talker_stopped"))
        expect(member).to_contain_text("offline")
