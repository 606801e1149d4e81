"""Rosters and schedules that meet an earlier or later change, or an outage."""

import re
import time
from datetime import UTC, datetime
from urllib.error import HTTPError
from urllib.parse import urlencode

import pytest
from console_page import format_local_time
from local_cluster import pause_processes, wait_until
from playwright.sync_api import expect


def format_timestamp(unix_time):
    return datetime.fromtimestamp(unix_time, UTC).isoformat()


def wait_for_schedules(cluster):
    wait_until(
        lambda: all(item["state"] != "pending" for item in cluster.call_api("/v1/schedules"))
    )


def test_a_late_schedule_is_listed_with_the_time_that_it_ran(console, cluster, crew):
    due_time = time.time() + 5
    operations = [{"op": "join", "user": crew.talker, "channel": crew.other_channel}]
    cluster.call_api("/v1/schedules", {"at": format_timestamp(due_time), "operations": operations})
    with pause_processes(*(node["pid"] for node in cluster.control_nodes)):
        time.sleep(10)
    console.open_page("Rosters")
    row = console.find_row("applied")
    row.wait_for()
    times = row.locator("time").evaluate_all(
        "(all) => all.map((time) => Date.parse(time.dateTime))"
    )
    assert max(times) / 1000 > due_time + 3


@pytest.mark.parametrize("method", ["move", "apply", "schedule"])
def test_undoing_a_join_keeps_a_later_assignment(console, cluster, crew, method):
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Join")
    console.submit_dialog(name=crew.other_channel)
    console.expect_change("Join")
    version = re.search(r"Version (\d+)", console.last_change.inner_text())[1]
    undo_button = console.last_change.get_by_role("button", name="Undo")
    expect(undo_button).to_be_visible()
    roster = f"Name;Channel\n{crew.talker};{crew.other_channel}".encode()
    if method == "apply":
        cluster.call_api("/v1/rosters/apply", roster)
    elif method == "schedule":
        query = urlencode({"at": format_timestamp(time.time() + 5)})
        cluster.call_api(f"/v1/rosters/schedule?{query}", roster)
        wait_for_schedules(cluster)
    else:
        cluster.apply_operations(
            {"op": "move", "user": crew.talker, "from": crew.channel, "to": crew.other_channel}
        )
    expect(undo_button).to_have_count(0)
    with pytest.raises(HTTPError, match="409"):
        cluster.call_api(f"/v1/changes/{version}/undo", {"key": f"undo-{version}"})

    assert cluster.run_ctl("user", "show", crew.talker)["channels"] == [crew.other_channel]


@pytest.mark.parametrize("button_name", ["Apply now", "Schedule"])
def test_a_previewed_roster_ignores_a_new_owner_of_the_name(console, cluster, crew, button_name):
    console.open_page("Rosters")
    console.preview_roster(f"Name;Channel\n{crew.talker};{crew.other_channel}".encode())
    expect(console.find_row(crew.talker)).to_contain_text(crew.other_channel)
    cluster.apply_operations(
        {"op": "update_user", "user": crew.talker, "name": f"Ida {crew.suffix}"},
        {"op": "add_user", "name": crew.talker},
    )
    console.click_button(button_name)
    if button_name == "Schedule":
        console.submit_dialog(at=format_local_time(time.time() + 5))
        expect(console.page.locator("dialog [aria-busy]")).to_have_count(0)
        wait_for_schedules(cluster)
    else:
        expect(console.last_change).to_contain_text("Apply roster")
        expect(console.last_change).not_to_contain_text("Sending")

    assert cluster.run_ctl("user", "show", crew.talker)["channels"] == []


def test_a_roster_without_a_listen_column_does_not_block_the_undo_of_a_listen_only_join(
    cluster, crew
):
    operations = [
        {"op": "join", "user": crew.talker, "channel": crew.other_channel, "listen_only": True}
    ]
    version = cluster.call_api("/v1/changes", {"operations": operations})["version"]
    roster = f"Name;Channel\n{crew.talker};Yard {crew.suffix}"
    cluster.call_api("/v1/rosters/apply?create_channels=true", roster.encode())
    cluster.run_ctl("undo", str(version))
    assert cluster.run_ctl("user", "show", crew.talker)["channels"] == [f"Yard {crew.suffix}"]


def test_an_unchanged_row_with_another_persons_number_needs_confirmation(console, cluster, crew):
    cluster.apply_operations(
        {"op": "update_user", "user": crew.talker, "number": f"7{crew.suffix}"}
    )
    roster = f"Name;Number;Channel\nOle Holm;7{crew.suffix};{crew.channel}".encode()
    query = urlencode({"at": format_timestamp(time.time() + 600)})
    with pytest.raises(HTTPError, match="428"):
        cluster.call_api(f"/v1/rosters/schedule?{query}", roster)
    console.open_page("Rosters")
    console.preview_roster(roster)
    expect(console.find_row(crew.talker)).to_contain_text("The row names Ole Holm")


def test_a_roster_that_changes_nothing_checks_its_expected_version(cluster, crew):
    roster = f"Name;Channel\n{crew.talker};{crew.channel}".encode()
    with pytest.raises(HTTPError, match="409"):
        cluster.call_api("/v1/rosters/apply?expected_version=1", roster)


def test_scheduled_rosters_tell_namesakes_apart(console, cluster, crew):
    name, numbers = f"Jan {crew.suffix}", [f"{index}{crew.suffix}" for index in [51, 52, 53]]
    cluster.apply_operations(
        *({"op": "add_user", "name": name, "number": number} for number in numbers[:2])
    )
    query = urlencode({"at": format_timestamp(time.time() + 10), "create_users": "true"})
    for channel in [crew.channel, crew.other_channel]:
        rows = "".join(f"\n{name};{number};{channel}" for number in numbers[1:])
        cluster.call_api(f"/v1/rosters/schedule?{query}", f"Name;Number;Channel{rows}".encode())
    cluster.apply_operations({"op": "remove_user", "user": numbers[1]})
    console.open_page("Rosters")
    expect(console.find_row("applied")).to_have_count(2)
    for row in console.find_row("applied").all():
        expect(row.get_by_text("Skipped", exact=True)).to_have_count(1)
        expect(row).to_contain_text("was removed")
    assert f"({numbers[1]})" not in cluster.capture_ctl_output("user", "list")
    assert cluster.run_ctl("user", "show", numbers[2])["channels"] == [crew.other_channel]


def test_a_slow_download_outlasts_the_timeout_of_a_request(console):
    console.page.evaluate("""() => {
      const fetchResponse = fetch;
      window.fetch = async (url, options) => {
        if (!String(url).includes("export")) return fetchResponse(url, options);
        let chunkCount = 0;
        return new Response(new ReadableStream({
          async pull(controller) {
            await new Promise((resolve) => setTimeout(resolve, 1000));
            options.signal.throwIfAborted();
            controller.enqueue(new Uint8Array(1));
            if (++chunkCount === 17) controller.close();
          },
        }));
      };
    }""")
    console.open_page("Rosters")
    assert len(console.download_file("Export CSV")) == 17
