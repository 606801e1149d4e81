"""Sign-in, roles, API tokens, and headset enrolment."""

import copy
import json
from collections.abc import Callable

from console_page import PASSWORD, Console, Crew
from local_cluster import Cluster, Headset, pause_processes, wait_until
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
    expect(dispatcher.toast).to_contain_text("only people of site-1")
    expect(dispatcher.toolbar).to_be_hidden()
    expect(dispatcher.page.get_by_role("button", name="Edit")).to_have_count(0)
    dispatcher.click_button("Add user")
    dispatcher.submit_dialog(name=f"Emil {crew.suffix}")
    dispatcher.expect_change("Add user")
    dispatcher.open_page("Audit")
    for text, button_count in {
        f"add user Emil {crew.suffix}": 1,
        f"add channel {crew.channel}": 0,
    }.items():
        expect(dispatcher.find_row(text)).to_be_visible()
        expect(dispatcher.find_row(text).get_by_text("Undo")).to_have_count(button_count)

    dispatcher.click_button("Sign out")
    expect(dispatcher.page.get_by_label("Password")).to_be_visible()
    dispatcher.submit_sign_in("Mette")
    expect(dispatcher.connection).to_have_text("Live")
    row.get_by_role("button", name="Remove").click()
    console.click_button("Confirm")
    expect(dispatcher.page.get_by_label("Password")).to_be_visible()
    expect(dispatcher.page.get_by_text("Your session has ended")).to_contain_text("removed")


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
    console.dialog.get_by_label("All sites").check()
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
    console.find_region("API tokens").get_by_role("row", name="display").get_by_role(
        "button", name="Revoke"
    ).click()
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


def put_account(cluster, name, role, sites=()):
    body = {"name": name, "role": role, "sites": list(sites), "password": PASSWORD}
    cluster.call_api("/v1/accounts", body)


def sign_in(cluster, name, password=PASSWORD):
    return cluster.call_api("/v1/session", {"name": name, "password": password})


def open_account_editor(console, name):
    console.open_page("Access")
    console.find_region("Accounts").get_by_role("row", name=name).get_by_text("Edit").click()


def test_adding_an_existing_account_changes_nothing(console, cluster):
    put_account(cluster, "Karen", "viewer")
    console.open_page("Access")
    console.click_button("Add account")
    console.submit_dialog(name="karen", password="another-password")
    expect(console.dialog.get_by_role("alert")).to_contain_text("already exists")
    assert sign_in(cluster, "Karen")["role"] == "viewer"


def test_old_account_row_resets_only_the_password(console, cluster):
    put_account(cluster, "Lars", "admin")
    open_account_editor(console, "Lars")
    put_account(cluster, "Lars", "viewer")
    console.dialog.get_by_label("Role").select_option("dispatcher")
    console.dialog.get_by_label("All sites").check()
    console.submit_dialog()
    expect(console.dialog.get_by_role("alert")).to_contain_text("changed")
    console.dialog.get_by_label("Role").select_option("admin")
    console.submit_dialog(password="another-password")
    expect(console.dialog).to_be_hidden()
    assert sign_in(cluster, "Lars", "another-password")["role"] == "viewer"


def test_password_reset_keeps_the_limit_to_a_removed_site(console, cluster):
    cluster.run_ctl("site", "add", "Old quay")
    put_account(cluster, "Niels", "dispatcher", ["Old quay"])
    cluster.run_ctl("site", "remove", "Old quay")
    open_account_editor(console, "Niels")
    console.submit_dialog(password="another-password")
    expect(console.dialog).to_be_hidden()
    assert len(sign_in(cluster, "Niels", "another-password")["sites"]) == 1


def test_lists_are_live_or_say_that_they_are_not(console, cluster):
    console.open_page("Access")
    sessions = console.find_region("Sessions")
    expect(console.find_region("API tokens")).to_contain_text("admin")
    with pause_processes(*(node["pid"] for node in cluster.control_nodes[1:])):
        expect(sessions).to_contain_text("Not live since")
    expect(sessions).not_to_contain_text("Not live")
    put_account(cluster, "Olga", "viewer")
    sign_in(cluster, "Olga")
    expect(sessions).to_contain_text("Olga")


def test_open_page_follows_a_role_change(cluster, open_console):
    put_account(cluster, "Pia", "admin")
    console = open_console(sign_in(cluster, "Pia")["token"])
    console.open_page("Access")
    cluster.call_api("/v1/accounts/update", {"name": "Pia", "role": "viewer"})
    expect(console.page.get_by_role("banner")).to_contain_text("Pia (viewer)")
    expect(console.page.get_by_role("searchbox")).to_be_visible()
    expect(console.page.get_by_role("button", name="Add")).to_have_count(0)


def test_schedule_of_a_removed_account_can_be_kept(console, cluster, crew):
    token = cluster.call_api("/v1/tokens", {"name": "planner", "role": "dispatcher"})["token"]
    batch = json.dumps({"operations": [{"op": "mute", "user": crew.talker}]})
    options = ["--at=2047-01-01T06:00Z", f"--token={token}"]
    cluster.run_ctl("schedule", "add", "-", *options, standard_input=batch)
    cluster.run_ctl("token", "revoke", "planner")
    console.attention.get_by_role("link", name="will not run").click()
    console.click_button("Keep")
    expect(console.find_row("pending")).to_contain_text("token:admin")


def test_unused_enrolment_token_is_listed_and_revoked(console, cluster, crew):
    cluster.run_ctl("user", "enrol", crew.talker)
    console.open_page("Access")
    row = console.find_region("Unused enrolment tokens").get_by_role("row", name=crew.talker)
    row.get_by_role("button", name="Revoke").click()
    console.click_button("Confirm")
    expect(row).to_have_count(0)
    assert crew.talker not in [token["user"] for token in cluster.call_api("/v1/enrolment-tokens")]


def test_the_administration_log_names_a_change_of_sites(cluster, crew):
    name = f"desk{crew.suffix}"
    account = {"name": name, "role": "dispatcher", "password": "correct-horse"}
    cluster.call_api("/v1/accounts/create", account)
    cluster.run_ctl("account", "update", name, "--site=site-1")
    assert "site-1" in cluster.capture_ctl_output("audit", "--administration", f"--search={name}")


def test_an_old_dialog_grants_no_recordings_of_further_sites(console, cluster, crew):
    name = f"Nina{crew.suffix}"
    put_account(cluster, name, "dispatcher", ["site-0"])
    console.open_page("Access")
    console.find_region("Accounts").get_by_role("row", name=name).get_by_text("Allow").click()
    expect(console.dialog).to_contain_text("recordings of site-0")
    put_account(cluster, name, "viewer")
    console.submit_dialog()
    expect(console.dialog.get_by_role("alert")).to_contain_text("was changed")
    assert not sign_in(cluster, name)["can_play_recordings"]


def test_a_viewer_becomes_a_dispatcher_only_of_chosen_sites(console, cluster, crew):
    name = f"Ole{crew.suffix}"
    put_account(cluster, name, "viewer")
    open_account_editor(console, name)
    expect(console.dialog.get_by_label("site-0")).to_be_hidden()
    console.dialog.get_by_label("Role").select_option("dispatcher")
    console.submit_dialog()
    expect(console.dialog.get_by_role("alert")).to_contain_text("Tick the sites")
    console.dialog.get_by_label("All sites").check()
    console.dialog.get_by_label("site-0").check()
    console.submit_dialog()
    expect(console.dialog).to_be_hidden()
    assert sign_in(cluster, name)["sites"] == ["site-0"]


def test_a_removal_names_the_tokens_that_stay_and_cannot_be_cancelled_once_sent(
    console, cluster, crew
):
    name = f"Per{crew.suffix}"
    put_account(cluster, name, "admin")
    session = copy.copy(cluster)
    session.token = sign_in(cluster, name)["token"]
    session.call_api("/v1/tokens", {"name": f"wall{crew.suffix}", "role": "viewer"})
    console.open_page("Access")
    console.find_region("Accounts").get_by_role("row", name=name).get_by_text("Remove").click()
    expect(console.dialog).to_contain_text(f"API tokens: wall{crew.suffix}.")
    routes = []
    console.page.route("**/v1/accounts/remove", lambda route: routes.append(route))
    console.submit_dialog()
    for _ in range(3):
        console.page.keyboard.press("Escape")
        expect(console.dialog.get_by_role("button", name="Cancel")).to_be_disabled()
    routes[0].continue_()
    expect(console.page.locator("dialog")).to_have_count(0)
