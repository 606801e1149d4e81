"""The Evacuation page: its actions, the roll call, and the site plan."""

import csv
import io
from contextlib import ExitStack

import pytest
from console_page import PHONE, Console, get_center
from faults import block_udp
from local_cluster import QUAYVOX, REPOSITORY, pause_processes, run_cluster, run_process, wait_until
from playwright.sync_api import expect

PLAN = b"""<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 400 200" onload="top.hasRun = true">
<script>top.hasRun = true</script><rect width="400" height="200" fill="#cde"/></svg>"""
PLACES = b"BSSID,Name,Site\n02:00:00:00:00:00,Berth 1,site-0\n02:00:00:00:00:01,Berth 12,site-0\n"
SCENARIO = """
name = "plan"
duration_s = 300
cluster = { sites = 1, relays_per_site = 2, control_nodes = 3 }
population = { enrolled_users = 8, online_users = 8 }
network.access_points = { headsets_per_access_point = 4 }

[[channel_groups]]
name = "crew"
channel_count = 2
member_count = 8
active_talkers = 1
spurt_median_s = 3
spurt_p99_s = 8
"""


@pytest.fixture
def site(tmp_path, browser):
    """Yields a cluster of its own, since an evacuation reaches every test's headsets."""
    with ExitStack() as stack:
        cluster = stack.enter_context(run_cluster(tmp_path / "cluster"))
        errors = []

        def open_page(token=cluster.token, **options):
            page = stack.enter_context(browser.new_page(ignore_https_errors=True, **options))
            page.on("pageerror", lambda error: errors.append(error))
            page.goto(f"{cluster.url}/#token={token}")
            console = Console(page)
            console.open_page("Evacuation")
            return console

        def start_headsets(*names):
            users = ({"op": "add_user", "name": name, "site": "site-0"} for name in names)
            cluster.apply_operations(*users)
            return [stack.enter_context(cluster.run_headset(name)) for name in names]

        yield cluster, open_page, start_headsets
        assert not errors


def upload_file(console, label, button_name, content):
    file = {"name": "upload", "mimeType": "application/octet-stream", "buffer": content}
    console.page.get_by_label(label).set_input_files(file)
    console.click_button(button_name)


def test_dispatcher_runs_a_drill_from_start_to_export(site):
    cluster, open_page, start_headsets = site
    anna, _, lost = start_headsets("Anna Bæk", "<b>Bo", "=Lost")
    lost.process.kill()
    console = open_page()
    roll_call = console.find_region("Roll call")
    expect(roll_call).to_contain_text("site-0 has had no evacuation")
    console.click_button("Start a drill")
    console.submit_dialog()
    expect(console.attention).to_contain_text("Evacuation drill: site-0")
    expect(console.page).to_have_title("Evacuation drill: site-0: Quayvox")
    rows = roll_call.locator("tbody tr:not(.departed)")
    expect(rows).to_contain_text(["=LostNot reached", "<b>BoPlayed", "Anna BækPlayed"])

    anna.send_command("confirm-evacuation")
    expect(roll_call).to_contain_text("Confirmed: 1")
    rows.filter(has_text="=Lost").get_by_role("button", name="Mark safe").click()
    console.submit_dialog()
    expect(roll_call).to_contain_text("Marked safe: 1")
    expect(rows).to_have_count(1)
    roll_call.get_by_label("Show").select_option("Everyone")
    console.click_button("Undo mark")
    expect(roll_call).to_contain_text("Not reached: 1")
    cluster.run_ctl("evacuation", "mark-safe", "site-0", "=Lost")
    expect(roll_call).to_contain_text("Marked safe: 1")
    roll_call.get_by_role("searchbox").fill("baek")
    expect(rows).to_contain_text(["Anna BækConfirmed"])

    console.page.evaluate("dispatchEvent(new Event('beforeprint'))")
    console.page.emulate_media(media="print")
    expect(console.page.get_by_role("row")).to_contain_text(
        ["<b>Bo", "Anna Bæk", "Marked safe by token:admin"]
    )
    expect(console.attention).to_be_hidden()
    console.page.emulate_media(media="screen")
    text = console.download_file("Export CSV").decode("utf-8-sig")
    exported = [
        (row["name"], row["state"]) for row in csv.DictReader(io.StringIO(text), delimiter=";")
    ]
    assert exported == [
        ("<b>Bo", "played"),
        ("'=Lost", "marked safe"),
        ("Anna Bæk", "confirmed"),
    ]

    console.click_button("All clear")
    expect(console.dialog).to_contain_text("1 unconfirmed name")
    console.submit_dialog()
    wait_until(lambda: anna.find_events("evacuation_ended"))
    expect(roll_call).to_contain_text("Ended by token:admin")
    expect(console.attention).not_to_contain_text("Evacuation drill")


def test_all_clear_of_a_drill_does_not_end_a_real_evacuation(site):
    cluster, open_page, _ = site
    cluster.run_ctl("evacuation", "start", "site-0", "--drill")
    console = open_page()
    console.click_button("All clear")
    cluster.run_ctl("evacuation", "start", "site-0")
    expect(console.attention).to_contain_text("EVACUATION: site-0")
    console.submit_dialog()
    expect(console.dialog).to_contain_text("A real evacuation has started during this drill")
    assert cluster.run_ctl("evacuation", "status", "site-0")["active"]


def test_phone_evacuates_without_a_majority_and_a_viewer_only_watches(site):
    cluster, open_page, start_headsets = site
    [anna] = start_headsets("Anna")
    token = cluster.run_ctl("token", "add", "wall", "--role=viewer")["token"]
    console, viewer = open_page(**PHONE), open_page(token)
    with pause_processes(*(node["pid"] for node in cluster.control_nodes[1:])):
        expect(console.connection).to_have_text("No majority")
        console.click_button("Evacuate site-0")
        console.submit_dialog()
        wait_until(lambda: anna.find_events("evacuation_started"))
        expect(viewer.find_region("Roll call")).to_contain_text("Played: 1")
        for name in ["Mark safe", "All clear", "Upload the plan"]:
            expect(viewer.page.get_by_role("button", name=name)).to_have_count(0)
        console.click_button("Mark safe")
        console.submit_dialog()
        expect(viewer.find_region("Roll call")).to_contain_text("Marked safe: 1")
    assert console.page.evaluate(
        "main => main.scrollWidth <= main.clientWidth", console.page.query_selector("main")
    )


def test_admin_uploads_a_message(site):
    cluster, open_page, _ = site
    console = open_page()
    preparation = console.find_region("Preparation")
    upload_file(console, "Audio file", "Upload the message", b"not audio")
    expect(preparation).to_contain_text("The file is not WAV")
    content = (REPOSITORY / "crates/audio-file/tests/files/lossless.flac").read_bytes()
    upload_file(console, "Audio file", "Upload the message", content)
    expect(preparation).to_contain_text("lasts 1.0 s. 2 of 2 relays are up to date")
    console.click_button("Remove the message")
    console.submit_dialog()
    expect(preparation).to_contain_text("devices sound a tone")
    assert cluster.run_ctl("evacuation", "message", "site-0")["message_duration_ms"] is None


def test_plan_shows_missing_people_at_their_places(site, tmp_path):
    cluster, open_page, _ = site
    cluster.fetch_bytes("/v1/places/import?key=places", PLACES)
    console = open_page()
    upload_file(console, "SVG image", "Upload the plan", PLAN[:-20])
    expect(console.find_region("Preparation")).to_contain_text("damaged or incomplete")
    upload_file(console, "SVG image", "Upload the plan", PLAN)
    image = console.page.get_by_alt_text("Plan of site-0")
    console.page.get_by_label("Place to position").select_option("Berth 1")
    box = image.bounding_box()
    image.click(position={"x": box["width"] / 4, "y": box["height"] / 2})
    expect(console.page.get_by_label("Place to position")).to_have_value("Berth 12")
    console.click_button("Enter the position")
    console.submit_dialog(x="75", y="10")
    expect(console.find_region("Preparation")).to_contain_text("2 of 2 places have a position")
    assert console.page.evaluate("window.hasRun") is None
    with cluster.open_request("/v1/site-assets/plan?site=site-0") as response:
        assert "sandbox" in response.headers["Content-Security-Policy"]

    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    cluster_option = f"--cluster={cluster.directory / 'cluster.json'}"
    with run_process(QUAYVOX, "loadtest", scenario_path, cluster_option) as loadtest:
        wait_until(lambda: len(cluster.run_ctl("quality")["access_points"]) == 2)
        loadtest.kill()
    wait_until(lambda: cluster.run_ctl("status")["online_user_count"] == 0)
    cluster.run_ctl("evacuation", "start", "site-0")

    def list_places():
        entries = cluster.run_ctl("evacuation", "status", "site-0")["unconfirmed"]
        return len(entries) == 8 and [entry["place"] for entry in entries]

    # A headset names its access point every 10 s, so some have no place yet.
    places = wait_until(list_places)
    count = places.count("Berth 1")
    marker = console.page.get_by_role("button", name=f"Berth 1 · {count} not confirmed")
    marker.click()
    expect(console.find_region("Roll call").locator("tbody tr")).to_contain_text(
        ["Berth 1"] * count
    )
    expect(console.find_region("Roll call")).not_to_contain_text("Berth 12")
    box = image.bounding_box()
    expected = (box["x"] + box["width"] / 4, box["y"] + box["height"] / 2)
    assert get_center(marker) == pytest.approx(expected, abs=2)
    expect(console.find_region("Places").locator("tbody tr")).to_have_count(len(set(places)))


def test_rotated_plan_shows_an_emergency_and_a_missing_person_by_coordinates(site, tmp_path):
    """North is to the right. At 60 degrees, one of longitude is half as long as one of latitude."""
    cluster, open_page, start_headsets = site
    cluster.fetch_bytes("/v1/places/import?key=places", PLACES)
    (tmp_path / "plan.svg").write_bytes(PLAN)
    cluster.run_ctl("evacuation", "plan", "site-0", str(tmp_path / "plan.svg"))
    for place, x, latitude in [("berth 1", "0", "-60.004"), ("Berth 12", "1", "-59.996")]:
        arguments = ["site-0", place, x, "0", "--coordinates", latitude, "10"]
        cluster.run_ctl("evacuation", "position", *arguments)
    anna, bo = start_headsets("Anna", "Bo")
    anna.send_command("position -60 10.004\nemergency")
    bo.send_command("position -59.998 10.002")
    cluster.run_ctl("evacuation", "start", "site-0")
    console = open_page()
    expect(console.find_region("Places").locator("tbody tr")).to_contain_text(["Unknown placeAnna"])
    for label, x, y in [("EMERGENCY: Anna", 0.5, 0.5), ("Bo", 0.75, 0.25)]:
        pin = console.page.locator(".pin", has_text=label)
        expect(pin).to_be_visible()
        box = console.page.get_by_alt_text("Plan of site-0").bounding_box()
        expected = (box["x"] + x * box["width"], box["y"] + y * box["height"])
        assert get_center(pin) == pytest.approx(expected, abs=2)


def test_page_on_the_majority_side_evacuates_a_cut_off_site(tmp_path, browser):
    with run_cluster(tmp_path / "cluster", "--sites=3") as cluster, ExitStack() as stack:
        cluster.apply_operations({"op": "add_user", "name": "Anna", "site": "site-1"})
        anna = stack.enter_context(cluster.run_headset("Anna"))
        page = stack.enter_context(browser.new_page(ignore_https_errors=True))
        page.goto(f"{cluster.url}/#token={cluster.token}")
        console = Console(page)
        console.open_page("Evacuation")
        page.get_by_label("Site", exact=True).select_option("site-1")
        inside = [node for node in cluster.nodes if node["site"] == "site-1"]
        stack.enter_context(
            block_udp(inside, [node for node in cluster.nodes if node not in inside])
        )
        expect(console.connection).to_have_text("Partly live")
        console.click_button("Evacuate site-1")
        console.submit_dialog()
        wait_until(lambda: anna.find_events("evacuation_started"))
        expect(console.find_region("Roll call")).to_contain_text("Played: 1")
        console.click_button("All clear")
        console.submit_dialog()
        wait_until(lambda: anna.find_events("evacuation_ended"))
