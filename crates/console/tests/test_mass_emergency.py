"""More emergencies than the attention pane can list are grouped by place."""

import json
from contextlib import ExitStack
from urllib.error import HTTPError

import pytest
from console_page import Console
from local_cluster import run_cluster, wait_until
from playwright.sync_api import expect

SENDER_COUNTS = {"site-0": 7, "site-1": 3}


@pytest.fixture
def emergencies(tmp_path):
    """Yields its own cluster, and each site's headsets, all with an open emergency."""
    with ExitStack() as stack:
        cluster = stack.enter_context(run_cluster(tmp_path / "cluster", "--sites=2"))
        headsets = {site: [] for site in SENDER_COUNTS}
        for site, count in SENDER_COUNTS.items():
            for name in (f"Worker {index} of {site}" for index in range(count)):
                cluster.apply_operations({"op": "add_user", "name": name, "site": site})
                headsets[site].append(stack.enter_context(cluster.run_headset(name)))
                headsets[site][-1].send_command("emergency")
        wait_until(lambda: len(cluster.call_api("/v1/alerts")) == sum(SENDER_COUNTS.values()))
        yield cluster, headsets


def count_senders(cluster):
    return {row["place"]: row["sender_count"] for row in cluster.run_ctl("alert", "places")}


def test_console_acknowledges_the_listed_emergencies_of_one_place(browser, emergencies):
    cluster, headsets = emergencies
    with browser.new_page(ignore_https_errors=True) as page:
        console = Console(page)
        page.goto(f"{cluster.url}/#token={cluster.token}")
        expect(page).to_have_title("EMERGENCY: 10 people")
        group = console.attention.get_by_role("group", name="open at site-0")
        expect(group).to_contain_text("7 EMERGENCIES: site-0")
        expect(console.attention.get_by_role("alert")).to_have_count(0)
        group.get_by_role("button", name="Show each").click()
        expect(console.attention.get_by_role("alert")).to_have_count(7)

        group.get_by_role("button", name="Acknowledge all").click()
        expect(console.dialog.locator(".lines")).to_contain_text("Worker 6 of site-0")
        cluster.apply_operations({"op": "add_user", "name": "Latecomer", "site": "site-0"})
        with cluster.run_headset("Latecomer") as latecomer:
            latecomer.send_command("emergency")
            expect(group).to_contain_text("8 EMERGENCIES")
            console.submit_dialog()
            for headset in headsets["site-0"]:
                wait_until(lambda headset=headset: headset.find_events("emergency_acknowledged"))
            assert count_senders(cluster) == {"site-1": 3, "site-0": 1}
            expect(console.attention.get_by_role("alert")).to_have_count(4)

            cluster.run_ctl("alert", "acknowledge", "--place=site-1")
            cluster.run_ctl("alert", "acknowledge", "--place=site-0")
            expect(console.attention).to_contain_text("Emergency of Latecomer: acknowledged by")
            group = console.attention.get_by_role("group", name="acknowledged at site-0")
            expect(group).to_contain_text("7 emergencies at site-0")
            group.get_by_role("button", name="Dismiss").click()
            expect(group).to_have_count(0)


def test_api_and_ctl_acknowledge_a_group_whole_or_not_at_all(emergencies):
    cluster, _ = emergencies
    ids = [alert["id"] for alert in cluster.run_ctl("alert", "list", "--place=site-1")]
    token = cluster.run_ctl("token", "add", "north", "--role=dispatcher", "--site=site-0")["token"]
    all_ids = [alert["id"] for alert in cluster.call_api("/v1/alerts")]
    admin_token = cluster.token
    for cluster.token, body, status in [
        (token, {"ids": all_ids}, 403),
        (admin_token, {"ids": [*ids, "1-absent"]}, 404),
        (admin_token, {"ids": []}, 400),
        (admin_token, {"id": ids[0], "ids": ids}, 400),
    ]:
        with pytest.raises(HTTPError) as error:
            cluster.call_api("/v1/alerts/acknowledge", body)
        assert error.value.code == status
    assert count_senders(cluster) == SENDER_COUNTS

    with (
        cluster.open_request("/v1/board") as whole_stream,
        cluster.open_request("/v1/board?alert_changes=true") as change_stream,
    ):
        for stream in [whole_stream, change_stream]:
            assert len(json.loads(stream.readline())["alerts"]) == 10
        acknowledged = cluster.run_ctl("alert", "acknowledge", "--place=site-1")
        assert sorted(alert["id"] for alert in acknowledged) == sorted(ids)
        assert count_senders(cluster) == {"site-0": 7}
        alerts = wait_until(lambda: json.loads(whole_stream.readline()).get("alerts"))
        assert len(alerts) == 10
        message = wait_until(lambda: json.loads(change_stream.readline()).get("changed_alerts"))
        assert len(message) < 10
