"""The Devices page: a rack's token, assignment, and the devices that need attention."""

from playwright.sync_api import expect


def test_a_rack_device_is_assigned_and_listed_when_it_needs_attention(
    console, cluster, crew, monkeypatch
):
    label = f"Unit {crew.suffix}"
    console.open_page("Devices")
    console.search_board(crew.suffix)
    console.click_button("Enrol a rack")
    console.submit_dialog(count="1")
    token = console.dialog.locator("code").inner_text().split("=")[1]
    console.submit_dialog()
    row = console.find_row(label)
    monkeypatch.setenv("QUAYVOX_LABEL", label)
    with cluster.run_headset(label, token) as device:
        expect(row).to_contain_text("Online")
        row.get_by_role("button", name="Assign").click()
        console.submit_dialog(user=crew.talker)
        console.expect_change(f"Assign {label} to {crew.talker}")
        expect(row).to_contain_text(crew.talker)
        console.page.get_by_role("checkbox", name="Needs attention").check()
        expect(row).to_be_hidden()
        device.send_command("battery 9")
        expect(row).to_contain_text("Low battery")
        expect(row).to_contain_text("9%")
    expect(row).to_contain_text("Offline with a holder")
    [listed] = cluster.run_ctl("device", "list", "--attention", "--search", crew.suffix)
    assert listed["attention"] == ["offline_with_holder", "low_battery"]

    console.page.get_by_label("Personal headsets").check()
    with cluster.run_headset(crew.listener) as headset:
        headset.send_command("battery 12")
        expect(console.find_row(crew.listener)).to_contain_text("Low battery")
        expect(row).to_be_hidden()
