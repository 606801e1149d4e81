"""The worker's page in a phone-sized Chromium, judged from its screen and its sound devices."""

import gzip
import json
import os
import re
import select
import signal
import subprocess
import time
import urllib.request
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from urllib.error import HTTPError, URLError
from urllib.parse import urlsplit

import pytest
from conftest import is_cluster_healthy
from console_page import PHONE
from faults import block_tcp, block_web_transport
from local_cluster import QUAYVOX, pause_processes, run_cluster, run_process, wait_until
from playwright.sync_api import expect
from stations import (
    BROWSER,
    FREQUENCIES,
    NATIVE,
    OTHER_NATIVE,
    STATIONS,
    assert_silent,
    hold_talk_button,
    wait_until_heard,
    wait_until_silent,
)
from voice_testbed import WorkerPage, generate_tone, launch_voice_browser, run_native_client

MAX_FIRST_LOAD_SIZE = 1_500_000
POSITION = {"latitude": 56.1512, "longitude": 10.2241, "accuracy": 7}
COUNT_POSITION_WATCHES = """
  window.watchCount = 0;
  for (const [name, step] of [["watchPosition", 1], ["clearWatch", -1]]) {
    const original = Geolocation.prototype[name];
    Geolocation.prototype[name] = function (...values) {
      watchCount += step;
      return original.apply(this, values);
    };
  }"""
RECORD_MEDIA_HANDLERS = """window.mediaHandlers = {};
  MediaSession.prototype.setActionHandler = (name, handler) => (mediaHandlers[name] = handler);"""
LOAD_ENROLMENT = "(await (await import('/page/storage.js')).loadEnrolment('current'))"


@pytest.fixture
def open_page(cluster, voice_browser, sound):
    """Everyone speaks throughout, each at the frequency of their station."""
    uncaught_errors = []

    def open_url(url, browser=voice_browser, script="", **options):
        permissions = ["microphone", "geolocation"]
        context = browser.new_context(
            permissions=permissions, geolocation=POSITION, **PHONE, **options
        )
        stack.callback(lambda: browser.is_connected() and context.close())
        context.on("weberror", lambda error: uncaught_errors.append(error.error))
        context.on("console", lambda message: print(message.text))
        context.add_init_script(script)
        page = WorkerPage(context.new_page())
        page.page.goto(url)
        return page

    wait_until(lambda: is_cluster_healthy(cluster))
    tones = {station: generate_tone(FREQUENCIES[station], 180) for station in STATIONS}
    with sound.play_signals(tones), ExitStack() as stack:
        yield open_url
    assert not uncaught_errors


@pytest.fixture
def worker(cluster, crew):
    name = f"Mette Ørum {crew.suffix}"
    cluster.apply_operations(
        {"op": "add_user", "name": name, "site": "site-0"},
        {"op": "join", "user": name, "channel": crew.channel},
    )
    return name


@pytest.fixture
def url(cluster, worker):
    return cluster.run_ctl("user", "enrol", worker, "--browser")["url"]


@pytest.fixture
def phone(open_page, url, crew):
    phone = open_page(url, script=COUNT_POSITION_WATCHES + RECORD_MEDIA_HANDLERS)
    phone.wait_until_ready(crew.channel)
    return phone


def check_speech(phone, sound, native):
    """Waits until speech has passed each way, and has ended."""
    with hold_talk_button(phone):
        wait_until_heard(sound, NATIVE, BROWSER)
    wait_until_silent(sound, NATIVE, BROWSER)
    native.send_command("press")
    wait_until_heard(sound, BROWSER, NATIVE)
    native.send_command("release")
    wait_until_silent(sound, BROWSER, NATIVE)


def find_serving_relay(cluster, url):
    return next(node for node in cluster.nodes if node["address"] == urlsplit(url).netloc)


def hold_emergency_button(phone):
    phone.emergency_button.hover()
    phone.page.mouse.down()
    expect(phone.notices).to_contain_text("Emergency")
    phone.page.mouse.up()


def test_a_link_enrols_one_phone_which_talks_and_hears(
    open_page, phone, url, sound, crew, native, worker
):
    page = phone.page
    assert "enrol" not in page.url
    assert phone.talk_button.bounding_box()["height"] > PHONE["viewport"]["height"] / 4
    for button in page.get_by_role("button").all():
        expect(button).to_be_in_viewport(ratio=1)
        assert min(button.bounding_box()[side] for side in ["width", "height"]) >= 56
    wait_until_silent(sound, NATIVE, BROWSER)
    assert not native.find_events("talker_started")
    check_speech(phone, sound, native)
    assert native.find_events("talker_started", talker=worker)
    native.send_command("press")
    expect(phone.talkers).to_have_text(crew.talker)
    native.send_command("release")

    export_key = f"async () => crypto.subtle.exportKey('pkcs8', {LOAD_ENROLMENT}.keys.privateKey)"
    assert page.evaluate(f"({export_key})().catch((error) => error.name)") == "InvalidAccessError"
    assert "PRIVATE KEY" not in page.evaluate(f"async () => {LOAD_ENROLMENT}.grant")
    devtools = page.context.new_cdp_session(page)
    assert devtools.send("Page.getAppManifest")["errors"] == []

    expect(open_page(url).heading).to_have_text("This link no longer works")
    second_tab = WorkerPage(page.context.new_page())
    second_tab.page.goto(url)
    expect(phone.heading).to_have_text("Quayvox is open somewhere else")
    second_tab.wait_until_ready(crew.channel)
    check_speech(second_tab, sound, native)


def test_a_first_load_is_small_and_a_relay_offers_no_api(cluster, sound, url):
    origin = f"https://{urlsplit(url).netloc}"

    def fetch_compressed(path, body=None, encodings="gzip, deflate, br"):
        request = urllib.request.Request(origin + path, body, {"Accept-Encoding": encodings})
        return urllib.request.urlopen(request, context=cluster.tls_context).read()

    script = fetch_compressed("/service_worker.js", encodings="gzip")
    paths = json.loads(re.match(rb"self.release = (.*);", gzip.decompress(script))[1])["paths"]
    sizes = {path: len(fetch_compressed(path)) for path in paths}
    # The page loads its scripts before the service worker stores them, but not the voice module.
    size = len(script) + 2 * sum(sizes.values()) - sizes["/voice/engine_bg.wasm"]
    print(f"first load: {size} bytes")
    assert size < MAX_FIRST_LOAD_SIZE
    for path, body, status in [
        ("/v1/status", None, 404),
        ("/api.js", None, 404),
        ("/v1/session", b"{}", 405),
        ("/enrol", b"{", 400),
        ("/check", b"{}", 400),
        ("/check", b" " * 40_000, 413),
    ]:
        with pytest.raises(HTTPError) as error:
            fetch_compressed(path, body)
        assert error.value.code == status, path


def test_resumes_with_no_control_node_and_without_the_relay_that_served_it(
    cluster, phone, url, sound, crew, native, worker
):
    cluster.apply_operations({"op": "join", "user": worker, "channel": crew.other_channel})
    wait_until(lambda: len(phone.get_status()["channels"]) == 2)
    phone.page.locator(".channel").click()
    phone.click_button(crew.other_channel)
    phone.wait_until_ready(crew.other_channel)
    phone.page.wait_for_timeout(500)
    stopped = [*cluster.control_nodes, find_serving_relay(cluster, url)]
    with pause_processes(*(node["pid"] for node in stopped)):
        phone.page.reload()
        phone.wait_until_ready(crew.other_channel)
        phone.page.locator(".channel").click()
        phone.click_button(crew.channel)
        phone.wait_until_ready(crew.channel)
        check_speech(phone, sound, native)


def test_resumes_while_no_relay_serves_https(phone, sound, crew, native, relays):
    wait_until(lambda: phone.get_status()["standby"])
    with block_tcp(relays):
        phone.page.reload()
        phone.wait_until_ready(crew.channel)
        check_speech(phone, sound, native)


def test_fails_over_between_relays_and_sounds_an_alarm_with_none(
    phone, sound, crew, native, relays
):
    wait_until(lambda: phone.get_status()["standby"])
    (primary,) = (relay for relay in relays if relay["name"] == phone.get_status()["primary"])
    with pause_processes(primary["pid"]):
        check_speech(phone, sound, native)
        expect(phone.link).to_have_text("Connected")
    with pause_processes(*(relay["pid"] for relay in relays)):
        expect(phone.notices).to_contain_text("You cannot hear or talk")
        expect(phone.talk_button).to_contain_text("Cannot talk")
        wait_until(lambda: sound.record_loudspeaker(BROWSER, 0.5).std() > 0.02)
    phone.wait_until_ready(crew.channel)
    check_speech(phone, sound, native)


def test_works_where_udp_is_blocked_and_says_that_it_is_slower(
    open_page, url, sound, crew, native, relays
):
    with block_web_transport(relays):
        phone = open_page(url)
        phone.wait_until_ready(crew.channel)
        expect(phone.link).to_have_text("Slower link")
        expect(phone.notices).to_contain_text("It blocks UDP")
        check_speech(phone, sound, native)
        wait_until(lambda: phone.get_status()["standby"])
        (primary,) = (relay for relay in relays if relay["name"] == phone.get_status()["primary"])
        with pause_processes(primary["pid"]):
            check_speech(phone, sound, native)
    phone.page.reload()
    expect(phone.link).to_have_text("Connected")
    with block_web_transport(relays):
        expect(phone.notices).to_contain_text("It blocks UDP")
        check_speech(phone, sound, native)
    expect(phone.link).to_have_text("Connected")
    check_speech(phone, sound, native)


def test_revocation_ends_it_and_a_new_link_starts_it_again(
    cluster, phone, sound, crew, native, worker
):
    native.send_command("mode open")
    wait_until_heard(sound, BROWSER, NATIVE)
    cluster.run_ctl("user", "revoke", worker)
    wait_until_silent(sound, BROWSER, NATIVE)
    expect(phone.heading).to_have_text("Your access has ended")
    phone.page.get_by_label("Or paste the link").fill(
        cluster.run_ctl("user", "enrol", worker, "--browser")["url"]
    )
    phone.click_button("OK")
    phone.click_button("Use the new link")
    phone.wait_until_ready(crew.channel)
    wait_until_heard(sound, BROWSER, NATIVE)


def test_only_a_held_button_raises_an_emergency_which_has_the_position(
    cluster, phone, sound, native, worker
):
    def list_alerts():
        return [alert for alert in cluster.run_ctl("alert", "list") if alert["user_name"] == worker]

    phone.emergency_button.tap()
    expect(phone.page.locator(".toast")).to_contain_text("Not sent")
    phone.page.wait_for_timeout(2000)
    assert not list_alerts() and phone.page.evaluate("watchCount") == 0

    hold_emergency_button(phone)
    wait_until_heard(sound, NATIVE, BROWSER)
    expect(phone.notices).to_contain_text("Your position is shared")
    (alert,) = wait_until(lambda: [alert for alert in list_alerts() if alert.get("position")])
    assert alert["position"]["latitude"] == pytest.approx(POSITION["latitude"])
    cluster.run_ctl("alert", "acknowledge", alert["id"])
    expect(phone.notices).to_contain_text("has your emergency")
    wait_until(lambda: phone.page.evaluate("watchCount") == 0)


def test_an_emergency_with_no_link_says_so_and_survives_a_reload(cluster, phone, relays, worker):
    with pause_processes(*(relay["pid"] for relay in relays)):
        expect(phone.link).to_have_text("No link")
        hold_emergency_button(phone)
        expect(phone.notices).to_contain_text("Emergency waiting for a link")
        wait_until(lambda: phone.page.evaluate("watchCount"))
        phone.click_button("Menu")
        phone.click_button("Turn voice off")
        expect(phone.page.locator(".toast")).to_contain_text("Voice stays on")
        phone.page.reload()
        expect(phone.notices).to_contain_text("Emergency waiting for a link")
    expect(phone.notices).to_contain_text("Emergency raised")
    wait_until(lambda: is_cluster_healthy(cluster))
    wait_until(lambda: worker in [alert["user_name"] for alert in cluster.run_ctl("alert", "list")])


def test_confirms_an_evacuation(cluster, phone, worker):
    def list_names(group):
        return [entry["name"] for entry in cluster.run_ctl("evacuation", "status", "site-0")[group]]

    phone.click_button("Menu")
    cluster.run_ctl("evacuation", "start", "site-0", "--drill")
    try:
        expect(phone.notices).to_contain_text("Drill: evacuate site-0")
        expect(phone.page.get_by_role("button", name="I am safe")).to_be_in_viewport(ratio=1)
        wait_until(lambda: worker in list_names("unconfirmed"))
        phone.page.reload()
        phone.click_button("I am safe")
        wait_until(lambda: worker in list_names("confirmed"))
        expect(phone.notices).to_contain_text(re.compile("You have confirmed.*position is shared"))
    finally:
        cluster.run_ctl("evacuation", "end", "site-0")
    expect(phone.notices).to_be_hidden()
    wait_until(lambda: phone.page.evaluate("watchCount") == 0)


def test_only_listens_on_a_safety_critical_channel_unless_allowed(
    cluster, console, worker, phone, sound, crew, native
):
    cluster.run_ctl("channel", "update", crew.channel, "--safety-critical=true")
    expect(phone.notices).to_contain_text(f"You can only listen on {crew.channel}")
    expect(phone.talk_button).to_contain_text("Cannot talk")
    native.send_command("mode open")
    with hold_talk_button(phone):
        wait_until_heard(sound, BROWSER, NATIVE)
        wait_until_silent(sound, NATIVE, BROWSER)
    assert not native.find_events("talker_started")
    member = console.find_member(crew.channel, worker)
    expect(member).to_contain_text("phone only listens")

    native.send_command("mode ptt")
    cluster.run_ctl("channel", "update", crew.channel, "--allow-pages=true")
    expect(member).not_to_contain_text("phone only listens")
    expect(phone.talk_button).not_to_contain_text("Cannot talk")
    with hold_talk_button(phone):
        wait_until_heard(sound, NATIVE, BROWSER)
        cluster.run_ctl("channel", "update", crew.channel, "--allow-pages=false", "--confirm")
        expect(phone.talk_button).to_contain_text("Cannot talk")


def test_a_suspended_page_is_lost_to_its_crew_and_says_so(
    cluster, voice_browser, phone, crew, native, worker
):
    cluster.run_ctl(
        "channel", "update", crew.channel, "--safety-critical=true", "--allow-pages=true"
    )
    expect(phone.page.locator(".channel")).to_contain_text("Safety-critical")
    phone.wait_until_ready(crew.channel)
    with hold_talk_button(phone):
        wait_until(lambda: native.find_events("talker_started", talker=worker))
    processes = voice_browser.new_browser_cdp_session().send("SystemInfo.getProcessInfo")[
        "processInfo"
    ]
    with pause_processes(
        *(process["id"] for process in processes if process["type"] == "renderer")
    ):
        wait_until(lambda: native.find_events("member_dropped", user=worker))
        time.sleep(6)
    expect(phone.notices).to_contain_text("The phone paused this page")


def test_a_headset_button_talks_until_its_second_click(phone, sound, native):
    phone.page.evaluate("mediaHandlers.pause()")
    wait_until_silent(sound, NATIVE, BROWSER)
    assert not native.find_events("talker_started")
    for start, stop in [
        (
            lambda: phone.page.evaluate("mediaHandlers.play()"),
            lambda: phone.page.evaluate("mediaHandlers.pause()"),
        ),
        (lambda: phone.page.keyboard.press("MediaPlayPause"), phone.talk_button.tap),
    ]:
        start()
        wait_until_heard(sound, NATIVE, BROWSER)
        expect(phone.talk_button).to_contain_text("Click again to stop")
        stop()
        wait_until_silent(sound, NATIVE, BROWSER)


def test_calls_dispatch_and_answers_a_call(
    cluster, phone, sound, crew, native, other_native, worker
):
    other_native.send_command(f"call {worker}")
    expect(phone.notices).to_contain_text(f"Call from {crew.listener}")
    phone.click_button("Answer")
    phone.wait_until_ready(crew.listener)
    with hold_talk_button(phone):
        wait_until_heard(sound, OTHER_NATIVE, BROWSER)
        assert_silent(sound, NATIVE, BROWSER)
    phone.click_button("Hang up")
    wait_until(lambda: other_native.find_events("call_ended"))

    phone.click_button("Call dispatch")
    expect(phone.page.locator(".toast")).to_contain_text("no dispatcher")
    cluster.run_ctl("user", "update", crew.listener, "--dispatcher=true")
    phone.click_button("Call dispatch")
    expect(phone.notices).to_contain_text(f"Calling {crew.listener}")


def test_a_pooled_device_signs_in_by_badge_in_danish(
    cluster, open_page, sound, crew, native, worker
):
    label, badge = f"Tablet {crew.suffix}", f"04A2{crew.suffix}"
    cluster.run_ctl("user", "update", worker, f"--badge={badge}")
    cluster.run_ctl("device", "add", label, "--site=site-0")
    script = "navigator.getBattery = async () => ({level: 0.42})"
    url = cluster.run_ctl("device", "enrol", label, "--browser")["url"]
    phone = open_page(url, script=script, locale="da-DK")
    expect(phone.talk_button).to_contain_text("Ingen er logget ind")
    phone.page.get_by_label("Kort").fill(badge)
    phone.page.keyboard.press("Enter")
    phone.wait_until_ready(crew.channel)
    check_speech(phone, sound, native)

    def find_device():
        return next(
            device for device in cluster.run_ctl("device", "list") if device["label"] == label
        )

    wait_until(lambda: find_device()["battery_percent"] == 42)
    assert find_device()["software_version"]
    phone.click_button("Menu")
    phone.click_button("English")
    phone.page.reload()
    phone.wait_until_ready(crew.channel)
    phone.click_button("Menu")
    phone.click_button("Sign out")
    expect(phone.talk_button).to_contain_text("No one is signed in")

    # A reader types with no focus, and the next worker's badge takes over.
    cluster.run_ctl("user", "update", crew.listener, f"--badge=F{badge}")
    for typed_badge, name in [(badge, worker), (f"F{badge}", crew.listener)]:
        phone.page.keyboard.type(f"{typed_badge}\n")
        expect(phone.page.locator(".user")).to_have_text(name)


def test_a_tcp_tunnel_closes_without_a_headset_or_after_a_bad_message(open_page, url):
    page = open_page(url.split("#")[0]).page
    durations_ms = page.evaluate(
        """() => Promise.all([new Uint8Array(100), new Uint8Array(2000), "text"].map((message) => {
          const socket = new WebSocket(`wss://${location.host}/tunnel/1`);
          const startedAt = performance.now();
          return new Promise((resolve, reject) => {
            socket.onclose = reject;
            socket.onopen = () => {
              socket.onclose = () => resolve(performance.now() - startedAt);
              socket.send(message);
            };
            setTimeout(reject, 30_000);
          });
        }))"""
    )
    assert durations_ms[0] >= 8000 > max(durations_ms[1:])


def test_a_link_survives_a_server_error_and_a_conflict(open_page, url, crew):
    script = """const original = fetch, statuses = window.name ? [] : [502, 409];
      window.fetch = async (...values) => {
        window.name = "has failed";
        if (!statuses.length) return original(...values);
        return Response.json({message: "in use"}, {status: statuses.shift()});
      };"""
    phone = open_page(url, script=script)
    expect(phone.page.locator("main")).to_contain_text(re.compile("not set up yet.*in use"))
    phone.click_button("Try again")
    phone.wait_until_ready(crew.channel)


def test_a_relay_gets_a_certificate_for_its_new_name(tmp_path):
    def fetch_status(host):
        with suppress(URLError):
            gateway_url = f"https://{host}:{relay['address'].rsplit(':', 1)[1]}/gateway"
            return urllib.request.urlopen(gateway_url, context=cluster.tls_context).status

    with run_own_cluster(tmp_path) as cluster:
        relay = next(node for node in cluster.nodes if node["role"] == "relay")
        wait_until(lambda: fetch_status("127.0.0.1"))
        assert fetch_status("localhost") is None
        cluster.apply_operations(
            {"op": "set_node_host", "node": relay["name"], "host": "localhost"}
        )
        wait_until(lambda: fetch_status("localhost"))
        assert fetch_status("127.0.0.1") == 200


def test_a_failed_worker_restarts(phone, sound, crew, native):
    (worker,) = (worker for worker in phone.page.workers if worker.url.endswith("/worker.js"))
    worker.evaluate("setTimeout(() => { throw new WebAssembly.RuntimeError('seeded') })")
    expect(phone.notices).to_contain_text("Voice is restarting")
    phone.wait_until_ready(crew.channel)
    check_speech(phone, sound, native)


@contextmanager
def run_own_cluster(directory):
    """Its user `driver` is in the channel `gate`."""
    with run_cluster(directory / "cluster") as cluster:
        cluster.apply_operations(
            {"op": "add_channel", "name": "gate", "site": "site-0"},
            {"op": "add_user", "name": "driver", "site": "site-0"},
            {"op": "join", "user": "driver", "channel": "gate"},
        )
        yield cluster


def create_certificate(stem, *options):
    """Returns the paths of the certificate and of its key."""
    paths = stem.with_suffix(".crt"), stem.with_suffix(".key")
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc".split()
    outputs = ["-subj", f"/CN={stem.name}", "-out", paths[0], "-keyout", paths[1]]
    subprocess.run([*command, *outputs, *options], check=True)
    return paths


def restart_relay(stack, relay):
    # It becomes readable once every thread has ended, and so has released the port and the disk.
    with open(os.pidfd_open(relay["pid"]), "rb") as process_file:
        os.kill(relay["pid"], signal.SIGKILL)
        select.select([process_file], [], [])
    relay["pid"] = stack.enter_context(run_process(*relay["command"])).pid


def test_a_guest_needs_only_a_public_certificate_and_no_control_node(
    tmp_path, browser, open_page, sound
):
    root, root_key = create_certificate(tmp_path / "root")
    extensions = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    chain, key = create_certificate(
        tmp_path / "relay", "-CA", root, "-CAkey", root_key, *extensions
    )
    with ExitStack() as stack:
        cluster = stack.enter_context(run_own_cluster(tmp_path))
        relays = [node for node in cluster.nodes if node["role"] == "relay"]
        for relay in relays:
            path = Path(
                next(word for word in relay["command"] if word.endswith(".toml")).split("=")[-1]
            )
            settings = f'[relay]\npage_certificate = "{chain}"\npage_key = "{key}"'
            path.write_text(path.read_text() + settings)
            restart_relay(stack, relay)
        native = stack.enter_context(
            run_native_client(cluster, "driver", sound.get_environment(NATIVE))
        )
        environment = sound.get_environment(BROWSER)
        launch = launch_voice_browser(
            browser.browser_type, cluster, environment, ca_certificate=root.read_text()
        )
        wait_until(lambda: is_cluster_healthy(cluster))
        url = cluster.run_ctl("guest", "add", "Lorry 7", "--channel=gate", "--expires=2h")["url"]
        # This browser could not complete a handshake with a control node.
        phone = open_page(url, stack.enter_context(launch))
        phone.wait_until_ready("gate")
        check_speech(phone, sound, native)
        phone.click_button("Menu")
        expect(phone.page.get_by_role("dialog")).to_contain_text("Guest until")
        expect(phone.page.get_by_label("Name or employee number")).to_be_hidden()
        phone.click_button("Close")

        os.kill(find_serving_relay(cluster, url)["pid"], signal.SIGKILL)
        phone.page.reload()
        phone.wait_until_ready("gate")
        check_speech(phone, sound, native)
        cluster.run_ctl("guest", "remove", "Lorry 7")
        expect(phone.heading).to_have_text("Your access has ended")


def test_a_guests_access_expires_with_no_control_node(cluster, open_page, crew):
    options = [f"--channel={crew.channel}", "--expires=20s"]
    phone = open_page(cluster.run_ctl("guest", "add", f"Mate {crew.suffix}", *options)["url"])
    phone.wait_until_ready(crew.channel)
    with pause_processes(*(node["pid"] for node in cluster.control_nodes)):
        expect(phone.heading).to_have_text("Your access has ended")


def test_a_new_version_starts_at_a_reload_and_not_before(tmp_path, browser, open_page, sound):
    read_texts = "async () => (await fetch('/page/texts.js')).text()"
    with ExitStack() as stack:
        cluster = stack.enter_context(run_own_cluster(tmp_path))
        launch = launch_voice_browser(browser.browser_type, cluster, sound.get_environment(BROWSER))
        url = cluster.run_ctl("user", "enrol", "driver", "--browser")["url"]
        phone = open_page(url, stack.enter_context(launch))
        phone.wait_until_ready("gate")
        relay, binary = find_serving_relay(cluster, url), tmp_path / "quayvox"
        stack.callback(binary.unlink)
        binary.write_bytes(
            Path(QUAYVOX).read_bytes().replace(b'["Hold to talk"', b'["Push to talk"')
        )
        binary.chmod(0o700)
        relay["command"][0] = binary
        restart_relay(stack, relay)
        update = "async () => (await navigator.serviceWorker.ready).update().catch(() => {})"
        has_update = "async () => (await import('/page/installation.js')).hasUpdate()"
        wait_until(lambda: [phone.page.evaluate(update), phone.page.evaluate(has_update)][1])
        assert "Hold to talk" in phone.page.evaluate(read_texts)
        phone.click_button("Menu")
        phone.click_button("Restart with the new version")
        expect(phone.talk_button).to_contain_text("Push to talk")
        assert len(phone.page.evaluate("caches.keys()")) == 1


def test_follows_a_rotation_of_the_ca(tmp_path, browser, open_page, sound):
    with ExitStack() as stack:
        cluster = stack.enter_context(run_own_cluster(tmp_path))
        launch = launch_voice_browser(browser.browser_type, cluster, sound.get_environment(BROWSER))
        phone = open_page(
            cluster.run_ctl("user", "enrol", "driver", "--browser")["url"],
            stack.enter_context(launch),
        )
        phone.wait_until_ready("gate")
        read_grant = f"async () => JSON.parse({LOAD_ENROLMENT}.grant)"
        first = phone.page.evaluate(read_grant)
        cluster.run_ctl("ca", "rotate")
        wait_until(
            lambda: (
                first["ca_certificate"].strip()
                not in phone.page.evaluate(read_grant)["ca_certificate"]
            ),
            120,
        )
        assert phone.page.evaluate(read_grant)["certificate"] != first["certificate"]
        phone.page.reload()
        phone.wait_until_ready("gate")
