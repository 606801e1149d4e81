"""The cluster page, and the console during faults."""

import re
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack

import pytest
from console_page import PASSWORD, Console, Crew
from faults import block_udp, fail_disk_writes
from local_cluster import Cluster, Headset, pause_processes, run_cluster, wait_until
from playwright.sync_api import Error, expect


def test_cluster_page_shows_health_and_quality(
    console: Console, cluster: Cluster, talker: Headset, listener: Headset
) -> None:
    talker.send_command("press")
    console.open_page("Cluster")
    expect(console.find_row("healthy")).to_have_count(len(cluster.nodes))
    expect(console.find_row("leader")).to_have_count(1)
    version = cluster.run_ctl("status")["nodes"][0]["software_version"]
    expect(console.find_row(version)).to_have_count(len(cluster.nodes))
    relay = [node for node in cluster.nodes if node["role"] == "relay"][-1]
    with pause_processes(relay["pid"]):
        expect(console.find_row(relay["name"])).to_contain_text("unreachable")
    expect(console.find_row(relay["name"])).to_contain_text("healthy")
    plot = console.page.locator("figure", has_text="site-0")
    expect(plot).to_contain_text("% on time")
    expect(plot.locator("path")).not_to_have_attribute("d", "")
    expect(plot.locator(".tick")).to_have_text([re.compile(r"\d\d:\d[02468]")] * 5)
    plot.locator("svg").hover()
    expect(plot.locator("figcaption")).to_have_text(re.compile(r", \d\d:\d\d:\d0: [\d.]+% of"))


def test_board_stays_live_without_majority(
    cluster: Cluster,
    crew: Crew,
    talker: Headset,
    listener: Headset,
    open_console: Callable[[str], Console],
) -> None:
    cluster.call_api("/v1/accounts", {"name": "night", "role": "dispatcher", "password": PASSWORD})
    with pause_processes(*(node["pid"] for node in cluster.control_nodes[1:])):
        console = open_console("")
        console.submit_sign_in("night")
        expect(console.page.get_by_role("status")).to_contain_text("refused. Voice continues")
        expect(console.attention).to_contain_text("is unreachable")
        expect(console.page.get_by_role("button", name="Open control")).to_have_count(0)
        console.search_board(crew.suffix)
        talker.send_command("press")
        member = console.find_member(crew.channel, crew.talker)
        expect(member).to_contain_text("talking")
        wait_until(lambda: listener.find_events("talker_started", talker=crew.talker))
        member.click()
        console.click_button("Mute")
        console.expect_change("Nothing was changed", "Refused")
        talker.send_command("emergency")
        console.click_button("Acknowledge")
        wait_until(lambda: talker.find_events("emergency_acknowledged"))
    expect(console.connection).to_have_text("Live")
    assert not cluster.run_ctl("user", "show", crew.talker)["muted"]


def test_page_without_connection_is_not_shown_as_live(
    console: Console, cluster: Cluster, crew: Crew
) -> None:
    # This adds a history entry on the first node's origin.
    console.open_page("Board")
    state = console.find_member(crew.channel, crew.talker).locator(".state")
    expect(state).to_be_visible()
    # As in a browser that does not trust the other nodes' certificates.
    console.page.route("**/v1/board?*", lambda route: route.abort())
    with pause_processes(cluster.control_nodes[0]["pid"]):
        expect(console.connection).to_have_text("Not live")
        expect(console.page).to_have_title("Not live: Quayvox")
        expect(state).to_be_hidden()
        console.click_button(f"Open {cluster.control_nodes[1]['name']}")
        console.page.wait_for_url(f"https://{cluster.control_nodes[1]['api_address']}/")
        console.page.unroute_all()
        expect(console.connection).to_have_text("Live")
    console.click_button("Sign out")
    expect(console.page.get_by_label("Password")).to_be_visible()
    console.page.go_back()
    assert console.page.url == f"{cluster.url}/"
    expect(console.page.get_by_label("Password")).to_be_visible()


def test_page_fails_over_to_another_control_node(
    console: Console, cluster: Cluster, crew: Crew, talker: Headset
) -> None:
    member = console.find_member(crew.channel, crew.talker)
    with pause_processes(cluster.control_nodes[0]["pid"]):
        talker.send_command("press")
        expect(member).to_contain_text("talking")
        expect(console.connection).to_have_text("Live")
        member.click()
        console.click_button("Mute")
        console.expect_change("Mute")


def test_browser_checks_certificates(cluster, open_console):
    with pytest.raises(Error, match="ERR_CERT_COMMON_NAME_INVALID"):
        open_console("").page.goto(cluster.url.replace("127.0.0.1", "other.localhost"))


def expect_failover(console, cluster, crew):
    """Expects the page to leave the first control node, and to read and write through another."""
    other_names = "|".join(node["name"] for node in cluster.control_nodes[1:])
    cluster.run_ctl("mute", crew.listener)
    expect(console.connection).to_have_attribute("title", re.compile(other_names))
    expect(console.connection).to_have_text("Live")
    expect(console.find_member(crew.channel, crew.listener)).to_contain_text("muted")
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Mute")
    console.expect_change("Mute")


def test_page_leaves_a_partitioned_control_node(console, cluster, crew):
    with block_udp(cluster.control_nodes[:1], cluster.nodes):
        expect_failover(console, cluster, crew)


def test_page_leaves_a_control_node_that_cannot_write_its_disk(console, cluster, crew):
    node = cluster.control_nodes[0]
    with fail_disk_writes(node):
        expect_failover(console, cluster, crew)
        expect(console.attention).to_contain_text(f"{node['name']} at site-0 cannot write its disk")


def test_page_stays_on_the_only_node_that_reaches_its_site(console, cluster, crew, talker, relays):
    minority = [cluster.control_nodes[0], *relays[:2]]
    with block_udp(minority, [node for node in cluster.nodes if node not in minority]):
        banner = console.page.get_by_role("status")
        expect(banner).to_contain_text("No relay of site-1")
        expect(banner.get_by_role("button")).to_have_count(2)
        talker.send_command("emergency")
        console.click_button("Acknowledge")
        wait_until(lambda: talker.find_events("emergency_acknowledged"))
        expect(console.connection).to_have_text("No majority")


@pytest.mark.parametrize("has_default_buffer", [True, False])
def test_unread_board_streams_are_closed(cluster, has_default_buffer):
    def count_streams():
        metrics = cluster.fetch_bytes("/metrics").decode()
        return int(re.search(r"^quayvox_control_board_streams (\d+)", metrics, re.MULTILINE)[1])

    host, port = cluster.control_nodes[0]["api_address"].rsplit(":", 1)
    request = f"GET /v1/board HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {cluster.token}"
    with ExitStack() as stack:
        for _ in range(20):
            connection = socket.socket()
            if not has_default_buffer:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
            connection.connect((host, int(port)))
            stream = cluster.tls_context.wrap_socket(connection, server_hostname=host)
            stack.enter_context(stream).sendall(f"{request}\r\n\r\n".encode())
        wait_until(lambda: count_streams() >= 20)
        wait_until(lambda: count_streams() == 0)


def test_quality_survives_a_restart(tmp_path):
    def get_samples():
        return cluster.run_ctl("quality")["sites"][0]["samples"]

    directory = tmp_path / "cluster"
    with run_cluster(directory, "--control-nodes=1") as cluster:
        (path := tmp_path / "roster.csv").write_text("Name;Channel\nAnna;Crane\nBo;Crane")
        cluster.run_ctl("roster", "apply", str(path), "--create-users", "--create-channels")
        with cluster.run_headset("Anna") as talker, cluster.run_headset("Bo"):
            talker.send_command("press")
            expected_time = wait_until(get_samples)[0]["time"]
        report_time = time.time()
        wait_until(
            lambda: any(
                path.stat().st_mtime > report_time
                for path in directory.glob("nodes/*/data/quality/*.gz")
            )
        )
    with run_cluster(directory) as cluster:
        assert get_samples()[0]["time"] == expected_time


def test_headsets_behind_a_partitioned_relay_are_named(
    console, cluster, crew, talker, listener, relays
):
    expect(console.find_region(crew.channel)).to_contain_text("2 of 2 online")
    console.find_member(crew.channel, crew.talker).click()
    with (
        block_udp(relays[:1], cluster.nodes),
        block_udp(relays[1:], cluster.nodes, invert_peers=True),
    ):
        expect(console.attention).to_contain_text(f"{relays[0]['name']} at site-0 is unreachable")
        console.click_button("Mute")
        console.expect_change(f"{crew.talker} (last seen", "Acknowledged")
    console.expect_change("Mute")


def test_routes_older_than_the_relays_are_marked(console, cluster, crew):
    first, *others = cluster.control_nodes
    for node in others:
        console.page.route(f"https://{node['api_address']}/**", lambda route: route.abort())
    with block_udp([first], others):
        cluster.run_ctl("mute", crew.talker)
        expect(console.connection).to_have_text("Out of date")
        expect(console.page.locator("main")).to_have_css("filter", "grayscale(1)")
        console.open_page("Cluster")
        lag_cell = console.find_row(first["name"]).get_by_role("cell").nth(4)
        expect(lag_cell).to_have_text(re.compile("^[1-9]"))
    expect(console.connection).to_have_text("Live")


def test_an_unknown_outcome_moves_to_another_nodes_console(console, cluster, crew):
    console.page.route("**/v1/changes", lambda route: route.abort())
    console.find_member(crew.channel, crew.talker).click()
    console.click_button("Mute")
    console.expect_change("Mute", "Outcome unknown")
    console.page.route("**/v1/board?*", lambda route: route.abort())
    with pause_processes(cluster.control_nodes[0]["pid"]):
        console.click_button(f"Open {cluster.control_nodes[1]['name']}")
        console.page.wait_for_url(f"https://{cluster.control_nodes[1]['api_address']}/")
    console.expect_change("Mute", "Outcome unknown")
    expect(console.last_change.get_by_role("button", name="Retry")).to_be_visible()


def test_a_late_period_that_fills_the_window_has_no_start_or_end(console):
    def fulfill_quality(route):
        start, last, end = (
            time.strftime("%FT%TZ", time.gmtime(time.time() - age_s)) for age_s in [600, 5, 0]
        )
        site = {
            "site": "site-0",
            "samples": [{"time": last, "frame_count": 100, "on_time_percent": 50}],
            "late_periods": [{"from": start, "until": end, "on_time_percent": 50}],
        }
        route.fulfill(json={"interval_s": 10, "sites": [site], "gaps": [], "access_points": []})

    console.page.route("**/v1/quality?*", fulfill_quality)
    console.open_page("Cluster")
    assert "or earlier, and still at" in console.page.get_by_text("Under 99% from").inner_text()


def test_quality_names_an_outage_and_the_first_of_many_late_periods(console):
    def create_period(start_minute, end):
        return {"from": f"2027-01-10T10:{start_minute:02}:00Z", "until": end}

    late_periods = [
        {**create_period(minute, f"2027-01-10T10:{minute:02}:10Z"), "on_time_percent": 50}
        for minute in range(8)
    ]
    site = {
        "site": "site-0",
        "samples": [{"time": "2027-01-10T10:20:00Z", "frame_count": 100, "on_time_percent": 100}],
        "late_periods": late_periods,
        "outages": [create_period(10, "2027-01-10T10:10:45Z")],
    }
    quality = {"interval_s": 10, "sites": [site], "gaps": [], "access_points": []}
    console.page.route("**/v1/quality?*", lambda route: route.fulfill(json=quality))
    console.open_page("Cluster")
    figure = console.page.locator("figure")
    expect(figure).to_contain_text("no relay for 45 s, otherwise 100.00% on time")
    expect(figure).to_contain_text("8 times, first from 11:00")


def test_no_button_opens_a_node_that_does_not_answer(console, cluster):
    console.page.route("**/v1/board?*", lambda route: route.abort())
    with pause_processes(*(node["pid"] for node in cluster.control_nodes[:2])):
        expect(console.connection).to_have_text("Not live")
        buttons = console.page.get_by_role("button", name="Open control")
        expect(buttons).to_have_text([f"Open {cluster.control_nodes[2]['name']}"])
