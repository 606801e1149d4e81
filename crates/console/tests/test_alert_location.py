"""An emergency's position and escalation, and the panels that configure it and webhooks."""

from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

from local_cluster import wait_until
from playwright.sync_api import expect


def test_a_new_position_keeps_the_acknowledge_button(console, talker):
    talker.send_command("position 51.9496 4.1453 7")
    talker.send_command("emergency")
    row = console.attention.get_by_role("alert")
    expect(row).to_contain_text("51.94960, 4.14530 ±7 m")
    button = row.get_by_role("button", name="Acknowledge").element_handle()
    talker.send_command("position -33.8523 151.2108")
    expect(row).to_contain_text("-33.85230, 151.21080, ")
    text = row.locator(".location").text_content()
    expect(row.locator(".location")).not_to_have_text(text)
    button.click()
    wait_until(lambda: talker.find_events("emergency_acknowledged"))


def test_admin_sets_the_escalation_timeout(cluster, console, talker):
    def set_timeouts(seconds):
        for site in cluster.call_api("/v1/sites"):
            row = console.page.get_by_role("row").filter(has_text=site).filter(has_text="Edit")
            row.get_by_role("button", name="Edit").click()
            console.dialog.get_by_label("Seconds").fill(str(seconds))
            console.submit_dialog()
            expect(row).to_contain_text(f"{seconds} s")

    console.open_page("Cluster")
    set_timeouts(1)
    try:
        talker.send_command("emergency")
        expect(console.attention.get_by_role("alert")).to_contain_text("ESCALATED")
        console.attention.get_by_role("button", name="Acknowledge").click()
        wait_until(lambda: talker.find_events("emergency_acknowledged"))
    finally:
        set_timeouts(30)


def test_admin_adds_tests_and_removes_a_webhook(cluster, console):
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            self.send_response(204)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}/events"
        console.open_page("Cluster")
        console.page.get_by_role("button", name="Add webhook").click()
        console.dialog.get_by_label("URL").fill(url + "?token=hidden")
        console.dialog.get_by_role("button", name="Save").click()
        expect(console.dialog.locator("code")).to_contain_text("whsec_")
        console.page.get_by_role("button", name="Done").click()
        row = console.page.get_by_role("row").filter(has_text=url + "?***")
        row.get_by_role("button", name="Test").click()
        expect(console.dialog).to_contain_text("The receiver accepted it")
        console.submit_dialog()
        row.get_by_role("button", name="Remove").click()
        console.submit_dialog()
        wait_until(lambda: cluster.call_api("/v1/webhooks") == [])
        server.shutdown()
