"""The cluster page, and the console during faults."""

from collections.abc import Callable

from console_page import PASSWORD, Console, Crew
from local_cluster import Cluster, Headset, pause_processes, wait_until
from playwright.sync_api import expect


def test_cluster_page_shows_health_and_quality(
    console: Console, cluster: Cluster, talker: Headset, listener: Headset
) -> None:
    talker.send_command("press")
    console.open_page("Cluster")
    expect(console.find_row("healthy")).to_have_count(len(cluster.nodes))
    expect(console.find_row("leader")).to_have_count(1)
    relay = [node for node in cluster.nodes if node["role"] == "relay"][-1]
    with pause_processes(relay["pid"]):
        expect(console.find_row(relay["name"])).to_contain_text("unreachable")
    expect(console.find_row(relay["name"])).to_contain_text("healthy")
    plot = console.page.locator("figure", has_text="site-0")
    expect(plot).to_contain_text("% on time")
    expect(plot.locator("path")).not_to_have_attribute("d", "")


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
    state = console.find_member(crew.channel, crew.talker).locator(".state")
    expect(state).to_be_visible()
    # As in a browser that does not trust the other nodes' certificates.
    console.page.route("**/v1/board", lambda route: route.abort())
    with pause_processes(cluster.control_nodes[0]["pid"]):
        expect(console.connection).to_have_text("Not live")
        expect(console.page).to_have_title("Not live: Quayvox")
        expect(state).to_be_hidden()
        console.click_button(f"Open {cluster.control_nodes[1]['name']}")
        console.page.wait_for_url(f"https://{cluster.control_nodes[1]['api_address']}/")
        console.page.unroute_all()
        expect(console.connection).to_have_text("Live")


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
