"""The Lines page, and callers on the board."""

import socket
import uuid

from console_page import Console
from local_cluster import run_cluster, wait_until
from playwright.sync_api import expect

CALLER = "<b>Jan</b>"


def send_invite(connection, sip_address):
    """Calls extension 100, and acknowledges the answer."""
    host, port = sip_address.split(":")
    connection.connect((host, int(port)))
    own = "{}:{}".format(*connection.getsockname())
    offer = f"v=0\r\no=- 1 1 IN IP4 {host}\r\ns=-\r\nc=IN IP4 {host}\r\nt=0 0\r\n"
    offer += f"m=audio {connection.getsockname()[1]} RTP/AVP 0\r\na=sendonly\r\n"
    call_id = uuid.uuid4().hex

    def send_request(method, recipient, body):
        lines = [
            f"{method} sip:100@{sip_address} SIP/2.0",
            f"Via: SIP/2.0/UDP {own};branch=z9hG4bK{uuid.uuid4().hex}",
            f'From: "{CALLER}" <sip:2001@{own}>;tag=1',
            recipient,
            f"Call-ID: {call_id}\r\nCSeq: 1 {method}\r\nContact: <sip:2001@{own}>",
            "Max-Forwards: 70",
            f"Content-Type: application/sdp\r\nContent-Length: {len(body)}\r\n\r\n{body}",
        ]
        connection.send("\r\n".join(lines).encode())

    send_request("INVITE", f"To: <sip:100@{sip_address}>", offer)
    answer = receive_message(connection, b"SIP/2.0 200").splitlines()
    send_request("ACK", next(line for line in answer if line.startswith("To:")), "")


def receive_message(connection, prefix):
    while not (message := connection.recv(4000)).startswith(prefix):
        pass
    return message.decode()


def add_dial_failure(route):
    """The cluster has no PBX. The case telephones/calls-through-pbx checks this field's source."""
    lines = route.fetch().json()
    route.fulfill(json=[line | {"last_dial_failure": "4099: 404 Not Found"} for line in lines])


def test_an_admin_adds_a_line_and_mutes_and_drops_its_caller(browser, tmp_path):
    with (
        run_cluster(tmp_path / "cluster", "--bridge", "--control-nodes=1") as cluster,
        socket.socket(type=socket.SOCK_DGRAM) as connection,
        browser.new_context(ignore_https_errors=True) as context,
    ):
        cluster.apply_operations({"op": "add_channel", "name": "Gate"})
        console = Console(context.new_page())
        console.page.goto(f"{cluster.url}/#token={cluster.token}")
        console.open_page("Lines")
        console.click_button("Add telephone line")
        console.submit_dialog(name="Phone", target="Gate", extension="100")
        expect(console.find_row("Ready")).to_contain_text("Phone")
        console.click_button("Dial")
        dialog = console.page.get_by_role("dialog")
        dialog.locator("[name=number]").fill("112")
        dialog.get_by_role("button", name="Dial").click()
        expect(dialog).to_contain_text("allowed_prefixes")
        console.page.keyboard.press("Escape")
        console.page.route("**/v1/lines?*", add_dial_failure)
        expect(console.find_row("Could not dial 4099: 404 Not Found")).to_be_visible()

        connection.settimeout(30)
        [bridge] = [node for node in cluster.nodes if node["role"] == "bridge"]
        wait_until(lambda: not cluster.run_ctl("line", "list")[0]["calls"])
        send_invite(connection, bridge["sip_address"])
        name = f"Phone #1: {CALLER} 2001"
        console.find_row(name).get_by_role("button", name="Mute").click()
        console.expect_change(f"Mute {name}")
        console.open_page("Board")
        members = console.find_region("Gate").locator(".member")
        expect(members).to_have_text([f"{name}caller, muted"])
        members.click()
        console.click_button("Drop call")
        receive_message(connection, b"BYE")
        expect(members).to_have_text(["Phonetelephone"])
