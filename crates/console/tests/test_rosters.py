"""Roster import, scheduling and export."""

import os
import time
from datetime import UTC, datetime

import pytest
from console_page import Console, Crew, format_local_time
from local_cluster import Cluster, Headset, wait_until
from playwright.sync_api import expect

SCHEDULE_DELAY_S = 8


def preview_rows(console: Console, *rows: tuple[str, str]) -> None:
    """Uploads `rows`, from row 4 on, as Danish Excel saves a CSV file."""
    lines = ["Nattevagt, uge 12;", ";", "NAVN;kanal", *map(";".join, rows), ";"]
    console.open_page("Rosters")
    console.preview_roster("\r\n".join(lines).encode("cp1252"))


def test_preview_and_apply(console: Console, crew: Crew, talker: Headset) -> None:
    preview_rows(console, (crew.talker, crew.other_channel), (crew.listener, crew.channel))
    expect(console.page.get_by_text("1 change in 2 rows")).to_be_visible()
    cells = console.find_row(crew.talker).get_by_role("cell")
    expect(cells).to_have_text(["4", crew.talker, crew.channel, crew.other_channel, ""])
    console.click_button("Apply now")
    console.expect_change("Apply roster")
    talker.send_command("press")
    wait_until(lambda: talker.find_events("burst_started", channel=crew.other_channel))


def test_concurrent_move_is_conflict_that_can_be_skipped(
    console: Console, cluster: Cluster, crew: Crew, talker: Headset
) -> None:
    preview_rows(console, (crew.talker, crew.other_channel), (crew.listener, crew.other_channel))
    expect(console.page.get_by_text("2 changes in 2 rows")).to_be_visible()
    cluster.run_ctl("mute", crew.talker)
    cluster.run_ctl("unmute", crew.talker)
    cluster.run_ctl("leave", crew.listener, crew.channel)
    console.click_button("Apply now")
    console.expect_change(f"row 5: {crew.listener}", "Conflict")
    console.click_button("Apply other rows")
    console.expect_change(f"except for {crew.listener}")
    assert cluster.run_ctl("user", "show", crew.listener)["channels"] == []
    talker.send_command("press")
    wait_until(lambda: talker.find_events("burst_started", channel=crew.other_channel))


def test_invalid_rows_are_listed(console: Console, crew: Crew) -> None:
    names = [crew.talker.replace("ø", "o"), crew.listener, crew.listener]
    preview_rows(console, *((name, crew.other_channel) for name in names))
    rows = console.find_region("Import").locator("tbody tr")
    expect(rows.locator("td:first-child")).to_have_text(["4", "6"])
    expect(rows.first.get_by_role("cell").last).to_contain_text(crew.talker)
    expect(console.page.get_by_role("button", name="Apply now")).to_have_count(0)


def test_export_round_trip(console: Console, cluster: Cluster) -> None:
    cluster.apply_operations({"op": "add_user", "name": "=1+1"})
    console.open_page("Rosters")
    files = {name: console.download_file(f"Export {name.upper()}") for name in ["csv", "xlsx"]}
    assert b"'=1+1" in files["csv"]
    for extension, content in files.items():
        console.preview_roster(content, f"roster.{extension}")
        expect(console.page.get_by_text("matches the current routes")).to_be_visible()


def test_schedule_across_daylight_saving(console: Console, cluster: Cluster, crew: Crew) -> None:
    preview_rows(console, (crew.talker, crew.other_channel))
    console.click_button("Schedule")
    # In Copenhagen, this day has no hour from 02:00 to 03:00.
    console.submit_dialog(at="2047-03-31T02:30")
    expect(console.dialog.get_by_role("alert")).to_contain_text("02:30")
    console.submit_dialog(at="2047-03-31T06:00")
    expect(console.find_row("pending")).to_contain_text("31 Mar 2047, 06:00")
    assert [item["at"] for item in cluster.call_api("/v1/schedules")] == ["2047-03-31T04:00:00Z"]
    expect(console.find_row("pending")).to_contain_text("roster.csv")
    console.click_button("Contents")
    for text in [crew.talker, crew.other_channel]:
        expect(console.dialog).to_contain_text(text)
    console.click_button("Close")
    console.find_row("pending").get_by_role("button", name="Cancel").click()
    expect(console.page.get_by_text("Nothing is scheduled")).to_be_visible()


@pytest.mark.usefixtures("safety_channel_in_use")
def test_schedule_holds_back_safety_critical_move(
    console: Console, cluster: Cluster, crew: Crew
) -> None:
    new_user = f"Ida {crew.suffix}"
    cluster.apply_operations({"op": "add_user", "name": new_user})
    preview_rows(console, (crew.talker, crew.other_channel), (new_user, crew.other_channel))
    console.click_button("Schedule")
    console.submit_dialog(at=format_local_time(time.time() + SCHEDULE_DELAY_S))
    console.open_page("Board")
    console.page.get_by_role("link", name="held back 1 safety-critical move").click()
    expect(console.find_row("Held back")).to_contain_text(crew.talker)
    assert cluster.run_ctl("user", "show", new_user)["channels"] == [crew.other_channel]
    assert cluster.run_ctl("user", "show", crew.talker)["channels"] == [crew.channel]
    console.click_button("Apply held-back moves")
    console.confirm_change()
    console.expect_change("held-back")
    expect(console.find_row("applied")).not_to_contain_text("Held back")
    assert cluster.run_ctl("user", "show", crew.talker)["channels"] == [crew.other_channel]


@pytest.mark.usefixtures("safety_channel_in_use")
def test_banner_clears_when_ctl_applies_held_back_move(
    console: Console, cluster: Cluster, crew: Crew
) -> None:
    due_time = datetime.fromtimestamp(time.time() + SCHEDULE_DELAY_S, UTC).isoformat()
    move = {"op": "move", "user": crew.talker, "from": crew.channel, "to": crew.other_channel}
    schedule_id = cluster.call_api("/v1/schedules", {"at": due_time, "operations": [move]})["id"]
    banner = console.page.get_by_role("link", name="held back")
    expect(banner).to_be_visible()
    cluster.run_ctl("schedule", "confirm", schedule_id)
    expect(banner).to_be_hidden()


def schedule_moves(cluster: Cluster, crew: Crew) -> None:
    due_time = datetime.fromtimestamp(time.time() + SCHEDULE_DELAY_S, UTC).isoformat()
    move = {"op": "move", "from": crew.channel, "to": crew.other_channel}
    operations = [{**move, "user": user} for user in [crew.talker, crew.listener]]
    cluster.call_api("/v1/schedules", {"at": due_time, "operations": operations})


@pytest.mark.usefixtures("safety_channel_in_use")
def test_other_held_back_moves_apply_after_a_manual_one(console, cluster, crew):
    schedule_moves(cluster, crew)
    console.page.get_by_role("link", name="held back 2").click()
    channels = [f"--from={crew.channel}", f"--to={crew.other_channel}"]
    cluster.run_ctl("move", crew.talker, *channels, "--confirm")
    expect(console.page.get_by_role("link", name="held back 1")).to_be_visible()
    console.click_button("Apply held-back moves")
    expect(console.dialog.locator(".lines")).to_have_text(
        f"move {crew.listener} from {crew.channel} to {crew.other_channel}"
    )
    console.confirm_change()
    console.expect_change("held-back")
    assert cluster.run_ctl("user", "show", crew.listener)["channels"] == [crew.other_channel]


def test_cancelling_after_the_due_time_says_that_it_has_applied(console, cluster, crew):
    schedule_moves(cluster, crew)
    console.open_page("Rosters")
    expect(console.find_row("pending")).to_be_visible()
    console.page.route("**/v1/schedules?*", lambda route: route.abort())
    wait_until(lambda: cluster.call_api("/v1/schedules")[0]["state"] == "applied")
    expect(console.find_region("Scheduled changes")).to_contain_text("Not live since")
    console.click_button("Cancel")
    expect(console.dialog).to_contain_text("has already applied")
    assert len(cluster.call_api("/v1/schedules")) == 1


def test_file_that_changed_on_disk_must_be_chosen_again(console, crew, tmp_path):
    (path := tmp_path / "night.csv").write_text(f"Name;Channel\nNobody;{crew.channel}")
    console.open_page("Rosters")
    console.page.get_by_label("CSV or XLSX file").set_input_files(path)
    console.click_button("Preview")
    expect(console.find_region("Import")).to_contain_text("choose it again")
    path.write_text(f"Name;Channel\n{crew.talker};{crew.other_channel}")
    os.utime(path, (0, time.time() + 60))
    console.click_button("Preview")
    expect(console.find_region("Import")).to_contain_text(
        "night.csv has changed since you chose it"
    )


def test_a_row_with_another_persons_number_needs_confirmation(console, cluster, crew):
    cluster.apply_operations({"op": "update_user", "user": crew.talker, "number": crew.suffix})
    console.open_page("Rosters")
    row = f"Carl Holm;{crew.suffix};{crew.other_channel}"
    console.preview_roster(f"Name;Employee number;Channel\n{row}".encode())
    expect(console.find_row(crew.talker)).to_contain_text("The row names Carl Holm")
    console.click_button("Schedule")
    console.submit_dialog(at="2047-01-10T06:00")
    expect(console.dialog).to_contain_text("Carl Holm")
    assert cluster.call_api("/v1/schedules") == []
    console.confirm_change()
    expect(console.find_row("pending")).to_be_visible()


def test_a_past_time_is_reported_in_the_local_zone(console, crew):
    preview_rows(console, (crew.talker, crew.other_channel))
    console.click_button("Schedule")
    console.submit_dialog(at="2020-01-10T06:00")
    expect(console.dialog.get_by_role("alert")).to_contain_text("10 Jan 2020, 06:00")


def test_a_truncated_list_of_errors_says_so(console, crew):
    preview_rows(console, *((f"Unknown {index}", crew.channel) for index in range(150)))
    expect(console.find_region("Import")).to_contain_text("150 errors; the first 100 are listed")


def test_a_slow_preview_is_discarded_with_its_file(console, crew):
    routes = []
    console.page.route("**/v1/rosters/preview?*", lambda route: routes.append(route), times=1)
    console.open_page("Rosters")
    console.preview_roster(f"Name;Channel\n{crew.talker};{crew.other_channel}".encode(), "old.csv")
    expect(console.page.locator("button[aria-busy]")).to_have_text("Preview")
    console.preview_roster(f"Name;Channel\n{crew.listener};{crew.other_channel}".encode())
    expect(console.find_row(crew.listener)).to_be_visible()
    routes[0].continue_()
    expect(console.find_region("Import")).not_to_contain_text(crew.talker)


def test_scheduling_counts_the_rows_that_the_preview_omits(console, crew):
    preview_rows(console, (crew.talker, crew.other_channel), (crew.listener, crew.channel))
    console.click_button("Schedule")
    expect(console.dialog).to_contain_text("reverts any move made until then")
    expect(console.dialog).to_contain_text("includes 1 row that")


@pytest.mark.usefixtures("safety_channel_in_use")
def test_dismissing_held_back_moves_names_them_first(console, cluster, crew):
    schedule_moves(cluster, crew)
    console.page.get_by_role("link", name="held back 2").click()
    console.find_region("Scheduled changes").get_by_role("button", name="Dismiss").click()
    expect(console.dialog).to_contain_text(f"move {crew.talker} from")
    assert "/v1/schedules/dismiss" not in console.write_paths
    console.page.keyboard.press("Shift+Tab")
    console.page.keyboard.press("Enter")
    expect(console.page.get_by_text("Nothing is scheduled")).to_be_visible()
