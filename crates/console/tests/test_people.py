"""The staff list, a roster that ends a shift, and a board with most staff off shift."""

from console_page import Console, Crew
from local_cluster import Cluster, Headset, wait_until
from playwright.sync_api import expect


def preview_staff(console: Console, *rows: str) -> None:
    """Other tests' users are not in the file, so it is a partial one."""
    console.open_page("People")
    console.page.get_by_label("Keep people who are not in the file").check()
    lines = ["Medarbejdernr.;Navn;Sted;Kort;Status", *rows, ""]
    console.preview_roster("\r\n".join(lines).encode("cp1252"), "hr.csv")


def test_sync_needs_confirmation_for_a_leaver_who_is_online(
    console: Console, cluster: Cluster, crew: Crew, talker: Headset
) -> None:
    cluster.run_ctl("user", "update", crew.talker, f"--number=1{crew.suffix}")
    wait_until(lambda: cluster.run_ctl("user", "show", crew.talker)["online"])
    new_name = f"<b>Ny</b> {crew.suffix}"
    preview_staff(
        console,
        f"3{crew.suffix};{new_name};site-1;badge{crew.suffix};Ansat",
        f"2{crew.suffix};{crew.listener};site-1;;Ansat",
        f"1{crew.suffix};{crew.talker};site-0;;Fratrådt",
    )
    rows = console.find_region("Staff list").locator("tbody tr")
    expect(rows.locator("td:nth-child(2)")).to_have_text([crew.talker, new_name, crew.listener])
    expect(rows.first).to_contain_text("Leaver, online")
    console.click_button("Apply now")
    expect(console.dialog).to_contain_text(f"these leavers are online: {crew.talker}")
    console.confirm_change()
    console.expect_change("Sync people with hr.csv")
    users = cluster.run_ctl("user", "list", f"--search={crew.suffix}")
    actual = [(user["name"], user["site"], user["has_badge"]) for user in users]
    assert actual == [(crew.listener, "site-1", False), (new_name, "site-1", True)]
    # Another test searches the board for markup.
    cluster.run_ctl("user", "remove", new_name)
    assert f"badge{crew.suffix}" not in console.page.evaluate("JSON.stringify(sessionStorage)")


def test_unknown_status_is_listed_until_it_is_declared(console: Console, crew: Crew) -> None:
    preview_staff(console, f"2{crew.suffix};{crew.listener};;;Vikar")
    expect(console.find_row("Vikar")).to_contain_text("is unknown")
    console.page.get_by_label("Other active statuses").fill("Elev, vikar")
    console.click_button("Preview")
    expect(console.find_row(crew.listener)).to_contain_text("Gets the number")


def test_roster_ends_the_previous_shift(console: Console, cluster: Cluster, crew: Crew) -> None:
    console.open_page("Rosters")
    console.page.get_by_label("End the previous shift").check()
    console.preview_roster(f"Name;Channel\n{crew.listener};{crew.channel}\n".encode())
    cells = console.find_row(crew.talker).get_by_role("cell")
    expect(cells).to_have_text(["None", crew.talker, crew.channel, "No channel", "Previous shift"])
    console.click_button("Apply now")
    console.expect_change("Apply roster")
    members = cluster.run_ctl("channel", "show", crew.channel)["members"]
    assert [member["name"] for member in members] == [crew.listener]


def test_large_board_opens_on_the_channels_in_use(
    console: Console, cluster: Cluster, crew: Crew, talker: Headset
) -> None:
    names = [f"0 idle {crew.suffix} {index}" for index in range(101)]
    cluster.apply_operations(*({"op": "add_channel", "name": name} for name in names))
    try:
        expect(console.find_region(names[0])).to_be_visible()
        console.search_board("")
        expect(console.find_region(crew.channel)).to_be_visible()
        expect(console.find_region(names[0])).to_have_count(0)
        cluster.run_ctl("join", crew.talker, names[1])
        expect(console.find_region(names[1])).to_be_visible()
        console.page.get_by_label("Show channels with nobody online").check()
        expect(console.find_region(names[0])).to_be_visible()
    finally:
        cluster.apply_operations(*({"op": "remove_channel", "channel": name} for name in names))
