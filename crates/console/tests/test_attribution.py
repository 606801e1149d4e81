"""No account is mistaken for another actor."""

import copy

from console_page import PASSWORD
from playwright.sync_api import expect


def test_a_reused_name_is_not_the_creator(console, cluster, crew):
    admin = {"name": f"admin{crew.suffix}", "role": "admin", "password": PASSWORD}
    cluster.call_api("/v1/accounts/create", admin)
    client = copy.copy(cluster)
    login = {"name": admin["name"], "password": PASSWORD}
    client.token = cluster.call_api("/v1/session", login)["token"]
    names = [f"script{crew.suffix}", f"desk{crew.suffix}"]
    client.call_api("/v1/tokens", {"name": names[0], "role": "viewer"})
    client.call_api("/v1/accounts/create", {**login, "name": names[1], "role": "viewer"})
    cluster.run_ctl("account", "remove", admin["name"])
    cluster.call_api("/v1/accounts/create", admin)
    console.open_page("Access")
    for name in names:
        expect(console.find_row(name).first).to_contain_text(f"{admin['name']}removed")


def test_an_account_cannot_be_named_like_a_device(console):
    console.open_page("Access")
    console.click_button("Add account")
    console.submit_dialog(name="headset:A17", password=PASSWORD)
    expect(console.dialog.get_by_role("alert")).to_contain_text("must not start with")
