"""Guests, and the QR codes of workers' phones."""

from playwright.sync_api import expect

# Returns the rows of the canvas's modules, without its margin of 4.
READ_MODULES = """canvas => {
  const size = canvas.width / 7 - 8, context = canvas.getContext("2d");
  const isDark = (x, y) => context.getImageData(x * 7 + 31, y * 7 + 31, 1, 1).data[0] < 128;
  const indexes = [...Array(size).keys()];
  return indexes.map((y) => indexes.map((x) => Number(isDark(x, y))).join(""));
}"""


def close_link_dialog(console, response):
    link = response.value.json()
    expect(console.dialog).to_have_count(1)
    expect(console.dialog.locator("code")).to_have_text(link["url"])
    assert console.dialog.get_by_label("QR code").evaluate(READ_MODULES) == link["qr_code"]
    console.submit_dialog()


def test_a_guest_gets_a_qr_code_is_named_on_the_board_and_is_ended(console, cluster, crew):
    name = f"<b>Lorry {crew.suffix}"
    cluster.run_ctl("channel", "update", crew.other_channel, "--safety-critical", "true")
    console.open_page("Guests")
    console.click_button("Add guest")
    console.submit_dialog(name=name, channel=crew.other_channel)
    expect(console.dialog.get_by_role("alert")).to_contain_text("safety-critical")
    with console.page.expect_response(lambda response: response.request.method == "POST") as added:
        console.submit_dialog(channel=crew.channel)
    close_link_dialog(console, added)
    expect(console.find_row(name)).to_contain_text("Link unused")
    console.open_page("Board")
    console.search_board(crew.suffix)
    expect(console.find_member(crew.channel, f"{name} (guest)")).to_be_visible()
    console.open_page("Guests")
    console.find_row(name).get_by_role("button", name="End").click()
    console.submit_dialog()
    console.expect_change(f"End the access of {name} (guest)")
    assert cluster.run_ctl("guest", "list", "--search", crew.suffix) == []


def test_a_worker_gets_a_qr_code_and_an_admin_lets_phones_speak_on_a_lift(console, cluster, crew):
    console.find_member(crew.channel, crew.listener).click()
    console.click_button("Details")
    with console.page.expect_response("**/v1/enrolment-tokens/page") as issued:
        console.click_button("Enrol a phone")
    close_link_dialog(console, issued)

    cluster.run_ctl("channel", "update", crew.channel, "--safety-critical", "true")
    expect(console.find_region(crew.channel)).to_contain_text("Safety")
    console.find_region(crew.channel).get_by_role("button", name="Edit").click()
    console.dialog.get_by_label("phones may speak").check()
    console.submit_dialog()
    console.expect_change("Edit channel")
    assert cluster.run_ctl("channel", "show", crew.channel)["allows_pages"]
