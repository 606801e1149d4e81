"""Speech between Chromium and native headsets, judged from what their sound devices carry."""

import copy
import json
import re
import time
from contextlib import ExitStack, contextmanager
from subprocess import CalledProcessError
from urllib.error import HTTPError

import pytest
from console_page import PHONE, Console, get_center
from faults import block_udp
from local_cluster import pause_processes, wait_until
from playwright.sync_api import expect
from stations import (
    BROWSER,
    FREQUENCIES,
    HEARD_RMS,
    NATIVE,
    OTHER_NATIVE,
    STATIONS,
    assert_silent,
    hold_talk_button,
    measure_level,
    wait_until_heard,
    wait_until_silent,
)
from voice_testbed import (
    PASSWORD,
    VoicePage,
    create_account,
    generate_tone,
    measure_tone,
    request_status,
)


@pytest.fixture
def account(cluster, crew):
    create_account(cluster, f"mette{crew.suffix}", "dispatcher", "site-0")
    yield f"mette{crew.suffix}"
    cluster.run_ctl("account", "remove", f"mette{crew.suffix}")


@pytest.fixture
def open_voice(cluster, voice_browser, sound, account):
    """Everyone speaks throughout, each at the frequency of their station."""
    uncaught_errors = []

    def open_page(permissions=("microphone",), **options):
        page = stack.enter_context(voice_browser.new_page(permissions=permissions, **options))
        page.on("pageerror", lambda error: uncaught_errors.append(error))
        page.on("console", lambda message: print(message.text))
        voice = VoicePage(page)
        voice.sign_in(cluster.url, account)
        voice.click_button("Turn voice on")
        expect(voice.talk_button).to_contain_text("No talk channel")
        return voice

    tones = {station: generate_tone(FREQUENCIES[station], 180) for station in STATIONS}
    with sound.play_signals(tones), ExitStack() as stack:
        yield open_page
    assert not uncaught_errors


@pytest.fixture
def voice(open_voice, crew):
    voice = open_voice()
    voice.listen_to(crew.channel)
    voice.select_channel(crew.channel)
    return voice


def test_hears_several_channels_and_talks_on_one(voice, sound, crew, native, other_native):
    for headset in [native, other_native]:
        headset.send_command("mode open")
    wait_until_heard(sound, BROWSER, NATIVE)
    assert measure_level(sound, BROWSER, OTHER_NATIVE) < HEARD_RMS
    assert_silent(sound, NATIVE, BROWSER)
    # A dropout in one tone can exceed SILENT_RMS at the other's frequency, so stop it meanwhile.
    native.send_command("mode off")
    wait_until_silent(sound, BROWSER, NATIVE)
    assert_silent(sound, BROWSER, OTHER_NATIVE)
    native.send_command("mode open")
    wait_until_heard(sound, BROWSER, NATIVE)

    Console(voice.page).open_page("Board")
    voice.listen_to(crew.other_channel)
    voice.find_channel(crew.channel).get_by_label("Volume").fill("0")
    wait_until_silent(sound, BROWSER, NATIVE)
    wait_until_heard(sound, BROWSER, OTHER_NATIVE)

    with hold_talk_button(voice):
        wait_until_heard(sound, NATIVE, BROWSER)
        assert_silent(sound, OTHER_NATIVE, BROWSER)
    wait_until_silent(sound, NATIVE, BROWSER)

    voice.select_channel(crew.other_channel)
    voice.page.reload()
    expect(voice.talk_button).to_contain_text(re.compile(f"Hold to talk.*{crew.other_channel}"))
    expect(voice.find_channel(crew.channel)).to_contain_text("volume off")
    voice.page.keyboard.down("F8")
    wait_until_heard(sound, OTHER_NATIVE, BROWSER)
    assert_silent(sound, NATIVE, BROWSER)
    voice.page.keyboard.up("F8")

    voice.find_channel(crew.other_channel).get_by_label("Stop listening").click()
    wait_until_silent(sound, BROWSER, OTHER_NATIVE)
    expect(voice.talk_button).to_contain_text("No talk channel")


def test_the_microphone_never_latches(voice, sound, native):
    page, keyboard = voice.page, voice.page.keyboard
    keyboard.down("F8")
    wait_until_heard(sound, NATIVE, BROWSER)
    page.evaluate("dispatchEvent(new Event('blur'))")
    wait_until_silent(sound, NATIVE, BROWSER)
    keyboard.up("F8")

    # The key repeats once, and its release is lost.
    keyboard.down("F8")
    wait_until_heard(sound, NATIVE, BROWSER)
    keyboard.down("F8")
    wait_until_silent(sound, NATIVE, BROWSER)
    keyboard.up("F8")

    with hold_talk_button(voice):
        wait_until_heard(sound, NATIVE, BROWSER)
        page.evaluate("for (const end = Date.now() + 2500; Date.now() < end; );")
        wait_until_silent(sound, NATIVE, BROWSER)


def test_talks_by_a_pedal_and_by_touch(open_voice, sound, crew, native):
    voice = open_voice(**PHONE)
    page = voice.page
    voice.listen_to(crew.channel)
    voice.select_channel(crew.channel)
    expect(voice.talk_button).to_be_in_viewport(ratio=1)
    assert voice.talk_button.bounding_box()["height"] > PHONE["viewport"]["height"] / 3
    (x, y), devtools = get_center(voice.talk_button), page.context.new_cdp_session(page)
    devtools.send(
        "Input.dispatchTouchEvent", {"type": "touchStart", "touchPoints": [{"x": x, "y": y}]}
    )
    wait_until_heard(sound, NATIVE, BROWSER)
    devtools.send("Input.dispatchTouchEvent", {"type": "touchCancel", "touchPoints": []})
    wait_until_silent(sound, NATIVE, BROWSER)

    voice.click_button("Talk key or pedal: F8")
    page.evaluate(
        "window.pedal = {pressed: true}; navigator.getGamepads = () => [{buttons: [pedal]}]"
    )
    expect(page.get_by_text("Talk key or pedal: Pedal 1")).to_be_visible()
    page.evaluate("pedal.pressed = false; setTimeout(() => (pedal.pressed = true), 100)")
    wait_until_heard(sound, NATIVE, BROWSER)
    page.evaluate("navigator.getGamepads = () => [null]")
    wait_until_silent(sound, NATIVE, BROWSER)


def test_survives_one_relay_and_sounds_an_alarm_with_none(cluster, voice, sound, relays, native):
    native.send_command("mode open")
    wait_until_heard(sound, BROWSER, NATIVE)
    (primary,) = (relay for relay in relays if relay["name"] == voice.get_status()["primary"])
    with pause_processes(primary["pid"]), hold_talk_button(voice):
        wait_until_heard(sound, NATIVE, BROWSER)
        wait_until_heard(sound, BROWSER, NATIVE)

    with block_udp(relays, cluster.nodes, invert_peers=True):
        expect(voice.alarm).to_contain_text("Cannot hear or talk")
        expect(voice.page).to_have_title(re.compile("^Cannot hear or talk"))
        wait_until(lambda: sound.record_loudspeaker(BROWSER, 0.5).std() > 0.02)
    wait_until_heard(sound, BROWSER, NATIVE)
    expect(voice.alarm).to_be_hidden()


def test_a_blocked_microphone_is_an_alarm_until_it_is_allowed(open_voice, sound, crew, native):
    voice = open_voice(permissions=[])
    expect(voice.alarm).to_contain_text(re.compile("Cannot talk.*microphone is blocked"))
    wait_until(lambda: sound.record_loudspeaker(BROWSER, 0.5).std() > 0.02)
    voice.listen_to(crew.channel)
    native.send_command("mode open")
    wait_until_heard(sound, BROWSER, NATIVE)

    voice.page.context.grant_permissions(["microphone"])
    expect(voice.alarm).to_be_hidden()
    voice.select_channel(crew.channel)
    with hold_talk_button(voice):
        wait_until_heard(sound, NATIVE, BROWSER)


def test_a_failed_worker_is_reported_and_restarted(voice, sound, native):
    native.send_command("mode open")
    voice.page.workers[-1].evaluate(
        "setTimeout(() => { throw new WebAssembly.RuntimeError('seeded') })"
    )
    expect(voice.alarm).to_contain_text("seeded")
    expect(voice.alarm).to_be_hidden()
    wait_until_heard(sound, BROWSER, NATIVE)
    with hold_talk_button(voice):
        wait_until_heard(sound, NATIVE, BROWSER)


def test_a_page_with_throttled_timers_restarts_its_voice(voice):
    Console(voice.page).reload_with_throttled_timers()
    expect(voice.talk_button).to_contain_text("Hold to talk")
    worker = [worker for worker in voice.page.workers if "/voice/" in worker.url][-1]
    worker.evaluate("setTimeout(() => { throw new WebAssembly.RuntimeError('seeded') })")
    expect(voice.alarm).to_contain_text("seeded")
    expect(voice.alarm).to_be_hidden()


def test_listening_is_visible_and_ends_with_the_site_or_the_session(
    cluster, console, voice, sound, account, crew, native
):
    user = f"{account} (console)"
    expect(console.find_member(crew.channel, user)).to_contain_text(re.compile("browser", re.I))
    records = cluster.capture_ctl_output("audit", f"--search={user}")
    assert crew.channel in records and f'"{account}"' in records

    native.send_command("mode open")
    wait_until_heard(sound, BROWSER, NATIVE)
    cluster.run_ctl("account", "update", account, "--site=site-1")
    wait_until_silent(sound, BROWSER, NATIVE)
    with pytest.raises(CalledProcessError):
        cluster.apply_operations({"op": "join", "user": user, "channel": crew.channel})

    cluster.run_ctl("account", "update", account, "--site=site-0")
    cluster.apply_operations({"op": "join", "user": user, "channel": crew.channel})
    wait_until_heard(sound, BROWSER, NATIVE)
    # The page does not learn of the revocation, so only the relays can end its voice.
    voice.page.evaluate("() => { window.fetch = () => new Promise(() => {}) }")
    cluster.run_ctl("session", "revoke", f"--account={account}")
    wait_until_silent(sound, BROWSER, NATIVE)
    expect(console.find_member(crew.channel, user)).to_be_hidden()


def test_voice_needs_a_dispatchers_session(cluster, sound, console, open_console, account):
    console.open_page("Voice")
    expect(console.page.locator("main")).to_contain_text("Voice needs an account")
    version = cluster.call_api("/v1/status")["version"]
    client = copy.copy(cluster)

    def request_voice():
        with pytest.raises(HTTPError) as error:
            client.call_api("/v1/voice", {"certificate_request": "malformed"})
        return json.load(error.value)["code"]

    assert request_voice() == "forbidden"
    client.token = cluster.call_api("/v1/session", {"name": account, "password": PASSWORD})["token"]
    assert request_voice() == "invalid"
    assert "(console)" not in cluster.capture_ctl_output("audit", f"--after={version}")
    cluster.run_ctl("account", "update", account, "--role=viewer", "--all-sites")
    wait_until(lambda: request_voice() == "forbidden")
    viewer = open_console(client.token)
    viewer.open_page("Voice")
    expect(viewer.page.locator("main")).to_contain_text("Voice needs the dispatcher role")


def test_a_build_without_the_module_says_how_to_add_it(console):
    script = {"body": "export const HAS_VOICE_MODULE = false;", "content_type": "text/javascript"}
    console.page.route("**/voice/build.js", lambda route: route.fulfill(**script))
    console.page.reload()
    console.open_page("Voice")
    expect(console.page.locator("main")).to_contain_text("make build")


def test_hears_and_answers_an_emergency(voice, sound, crew, native, other_native):
    other_native.send_command("emergency")
    wait_until_heard(sound, BROWSER, OTHER_NATIVE)
    expect(voice.talk_button).to_contain_text(crew.channel)
    Console(voice.page).attention.get_by_role("button", name="Answer").click()
    expect(voice.talk_button).to_contain_text(f"Emergency: {crew.listener}")
    with hold_talk_button(voice):
        wait_until_heard(sound, OTHER_NATIVE, BROWSER)
        assert_silent(sound, NATIVE, BROWSER)
    voice.click_button("Hang up")
    expect(voice.talk_button).to_contain_text(crew.channel)


def test_addresses_everyone_in_an_evacuation(voice, cluster, sound, crew, native, other_native):
    console = Console(voice.page)
    console.open_page("Evacuation")
    cluster.run_ctl("evacuation", "start", "site-0", "--drill")
    try:
        console.click_button("Address everyone")
        expect(voice.talk_button).to_contain_text("evacuation of site-0")
        with hold_talk_button(voice):
            wait_until_heard(sound, NATIVE, BROWSER)
            wait_until_heard(sound, OTHER_NATIVE, BROWSER)
        voice.click_button("Hang up")
        expect(voice.talk_button).to_contain_text(crew.channel)
    finally:
        cluster.run_ctl("evacuation", "end", "site-0")


def test_makes_and_takes_a_private_call(voice, sound, account, crew, native, other_native):
    voice.click_button("Call…")
    Console(voice.page).submit_dialog(name=crew.listener)
    wait_until(lambda: other_native.find_events("call_changed", state="ringing"))
    other_native.send_command("answer\npress")
    wait_until_heard(sound, BROWSER, OTHER_NATIVE)
    other_native.send_command("release")
    voice.click_button("Hang up")
    wait_until(lambda: other_native.find_events("call_ended"))

    other_native.send_command(f"call {account} (console)")
    expect(voice.controls).to_contain_text(f"Call from {crew.listener}")
    with hold_talk_button(voice):
        wait_until_heard(sound, NATIVE, BROWSER)
        assert_silent(sound, OTHER_NATIVE, BROWSER)
    call = voice.page.get_by_role("listitem", name=f"Call from {crew.listener}")
    call.get_by_role("button", name="Answer", exact=True).click()
    expect(voice.talk_button).to_contain_text(f"Call: {crew.listener}")
    with hold_talk_button(voice):
        wait_until_heard(sound, OTHER_NATIVE, BROWSER)
        assert_silent(sound, NATIVE, BROWSER)


def start_lift(cluster, voice, crew):
    cluster.apply_operations(
        {"op": "update_channel", "channel": crew.channel, "safety_critical": True}
    )
    # Supervision starts with the first contact.
    voice.page.wait_for_timeout(2000)


def test_a_page_that_closes_gives_its_crew_the_departure_cue(cluster, voice, crew, native):
    start_lift(cluster, voice, crew)
    voice.page.goto("about:blank")
    wait_until(lambda: native.find_events("member_left"))


def test_a_crew_is_warned_when_the_page_fails_but_not_when_it_closes(cluster, voice, crew, native):
    start_lift(cluster, voice, crew)
    voice.page.workers[-1].evaluate("for (const end = Date.now() + 3000; Date.now() < end; );")
    wait_until(lambda: native.find_events("member_dropped"))
    wait_until(lambda: not request_status(native)["lost_members"])
    assert not native.find_events("member_left")
    voice.page.goto("about:blank")
    wait_until(lambda: native.find_events("member_left"))


@pytest.mark.parametrize("is_refusing", [True, False])
def test_voice_starts_after_the_pages_control_node_has_failed(
    cluster, voice, sound, native, is_refusing
):
    voice.click_button("Turn voice off")
    with fail_origin_node(cluster, voice, is_refusing):
        voice.click_button("Turn voice on")
        expect(voice.talk_button).to_contain_text("Hold to talk")
        native.send_command("mode open")
        wait_until_heard(sound, BROWSER, NATIVE)


def test_the_talk_button_says_that_there_is_no_microphone(open_voice, crew):
    voice = open_voice(permissions=[])
    voice.listen_to(crew.channel)
    voice.select_channel(crew.channel)
    with hold_talk_button(voice):
        expect(voice.talk_button).to_contain_text("Cannot talk: no microphone")
        expect(voice.talk_button).to_have_attribute("aria-pressed", "false")


def test_the_talk_button_says_that_the_callee_is_offline(voice, crew, other_native):
    voice.click_button("Call…")
    Console(voice.page).submit_dialog(name=crew.listener)
    expect(voice.talk_button).to_contain_text(re.compile(f"Hold to talk.*Call: {crew.listener}"))
    other_native.process.kill()
    with hold_talk_button(voice):
        expect(voice.talk_button).to_contain_text(f"Cannot talk: {crew.listener} is offline")


def test_the_voice_bar_shows_an_acknowledgement(voice, crew, other_native):
    other_native.send_command("emergency")
    expect(voice.controls).to_contain_text(f"EMERGENCY: {crew.listener}")
    voice.click_button("Acknowledge")
    expect(voice.controls).to_contain_text(f"Acknowledged: {crew.listener}")


@pytest.mark.xfail(raises=AssertionError, reason="failed handshakes delay later ones by up to 60 s")
def test_voice_returns_promptly_after_repeated_outages(cluster, voice, relays):
    for _ in range(3):
        with block_udp(relays, cluster.nodes, invert_peers=True):
            voice.page.wait_for_timeout(40_000)
        healed_at = time.monotonic()
        while not voice.get_status()["is_link_up"]:
            assert time.monotonic() - healed_at < 10
            voice.page.wait_for_timeout(200)


def suspend_pages(browser):
    session = browser.new_browser_cdp_session()
    processes = session.send("SystemInfo.getProcessInfo")["processInfo"]
    with pause_processes(*(item["id"] for item in processes if item["type"] == "renderer")):
        time.sleep(6)


def test_a_silenced_microphone_alarm_does_not_hide_a_suspension(open_voice, voice_browser, sound):
    voice = open_voice(permissions=[])
    silence_button = voice.alarm.get_by_role("button", name="Silence")
    expect(voice.alarm).to_contain_text("microphone is blocked")
    silence_button.press("Enter")
    expect(silence_button).to_be_disabled()
    suspend_pages(voice_browser)
    expect(voice.alarm).to_contain_text("page was suspended")
    # Any cue of the resumption has ended by then.
    time.sleep(4)
    wait_until(lambda: measure_tone(sound.record_loudspeaker(BROWSER, 0.5), 660) > HEARD_RMS)
    silence_button.press("Enter")
    expect(voice.alarm).to_contain_text("microphone is blocked")
    expect(silence_button).to_be_disabled()


def test_a_page_that_was_suspended_alarms_until_it_is_acknowledged(voice, voice_browser):
    suspend_pages(voice_browser)
    banner = voice.page.locator(".voice-alarm:visible")
    expect(banner).to_contain_text("page was suspended")
    banner.get_by_role("button", name="Silence").press("Enter")
    expect(banner).to_be_hidden()
    assert voice.page.evaluate("navigator.locks.query().then(({ held }) => held.length)") == 1


def step_worker_clock(voice):
    [worker] = (worker for worker in voice.page.workers if "voice/worker" in worker.url)
    worker.evaluate("{ const getTime = Date.now; Date.now = () => getTime() + 60_000; } 0")


def test_a_step_of_the_clock_gives_no_alarm(voice):
    step_worker_clock(voice)
    time.sleep(3)
    assert voice.page.locator(".voice-alarm:visible").count() == 0


@pytest.mark.xfail(raises=AssertionError, reason="only a control node's clock excludes a sleep")
def test_a_step_of_the_clock_gives_no_alarm_without_a_control_node(voice):
    voice.page.route("**/v1/session", lambda route: None)
    step_worker_clock(voice)
    voice.page.wait_for_timeout(5000)
    assert voice.page.locator(".voice-alarm:visible").all_inner_texts() == []


@pytest.mark.parametrize("is_online", [True, False])
def test_a_sleep_that_stops_the_monotonic_clock_gives_an_alarm(voice, voice_browser, is_online):
    [worker] = (worker for worker in voice.page.workers if "voice/worker" in worker.url)
    for context in [voice.page, worker]:
        context.evaluate("""() => {
          const readTime = performance.now.bind(performance);
          let [previousTime, sleepMs] = [readTime(), 0];
          performance.now = () => {
            const time = readTime();
            if (time - previousTime > 5000) sleepMs += time - previousTime;
            previousTime = time;
            return time - sleepMs;
          };
        }""")
    if not is_online:
        voice.page.route("**/v1/session", lambda route: None)
    suspend_pages(voice_browser)
    expect(voice.alarm).to_contain_text("page was suspended")


@contextmanager
def fail_origin_node(cluster, voice, is_refusing=True):
    """Yields once the page follows another control node than the one that served it."""
    if is_refusing:
        voice.page.context.route(f"{cluster.url}/**", lambda route: route.abort())
    with pause_processes(cluster.control_nodes[0]["pid"]):
        names = "|".join(node["name"] for node in cluster.control_nodes[1:])
        expect(Console(voice.page).connection).to_have_attribute("title", re.compile(names))
        yield


def test_the_talk_channel_survives_a_move_to_another_control_node(cluster, voice, crew):
    voice.listen_to(crew.other_channel)
    voice.select_channel(crew.other_channel)
    voice.click_button("Turn voice off")
    with fail_origin_node(cluster, voice):
        voice.click_button("Turn voice on")
        expect(voice.talk_button).to_contain_text("Hold to talk")
        assert crew.other_channel in voice.talk_button.inner_text()


def test_an_answer_survives_a_move_to_another_control_node(cluster, voice, crew, other_native):
    voice.click_button("Turn voice off")
    other_native.send_command("emergency")
    voice.page.get_by_role("button", name="Answer").wait_for()
    # The timeout of a selection would otherwise include an election.
    voice.page.context.add_init_script("""
      const readTime = performance.now.bind(performance);
      performance.now = () => readTime() / 5;
    """)
    with fail_origin_node(cluster, voice):
        voice.page.get_by_role("button", name="Answer").press("Enter")
        expect(voice.talk_button).to_contain_text(crew.listener)


def test_moving_a_crew_leaves_the_dispatchers_talk_channel(console, cluster, voice, account, crew):
    expect(console.find_member(crew.channel, account)).to_be_visible()
    console.click_button(crew.channel)
    console.move_selection(crew.other_channel)
    console.expect_change("Move")
    assert cluster.run_ctl("user", "show", f"{account} (console)")["channels"] == [crew.channel]
    expect(voice.talk_button).to_contain_text(crew.channel)


@pytest.mark.parametrize("mutes_dispatcher", [False, True])
def test_muting_a_crew_asks_about_its_dispatcher(
    console, cluster, voice, account, crew, mutes_dispatcher
):
    expect(console.find_member(crew.channel, account)).to_be_visible()
    console.click_button(crew.channel)
    console.click_button("Mute")
    console.dialog.get_by_label(f"Also mute {account}").set_checked(mutes_dispatcher)
    console.submit_dialog()
    console.expect_change("Mute")
    assert cluster.run_ctl("user", "show", crew.talker)["muted"]
    assert cluster.run_ctl("user", "show", f"{account} (console)")["muted"] == mutes_dispatcher


@pytest.mark.parametrize("signs_in_again", [False, True])
def test_a_sign_out_does_not_block_the_undo_of_a_channels_removal(
    console, cluster, open_voice, voice, account, crew, signs_in_again
):
    user = f"{account} (console)"
    mute_version = cluster.run_ctl("mute", user)["version"]
    console.find_region(crew.channel).get_by_role("button", name="Edit").click()
    console.click_button("Remove channel")
    console.click_button("Confirm")
    console.expect_change("Remove channel")
    version = re.search(r"Version (\d+)", console.last_change.inner_text())[1]
    cluster.run_ctl("session", "revoke", f"--account={account}")
    expect(voice.page.get_by_text("Your session has ended")).to_be_visible()
    if signs_in_again:
        open_voice()
    assert cluster.call_api(f"/v1/changes/{version}/undo")["users"] == [crew.listener, crew.talker]
    console.click_button("Undo")
    console.expect_change("Undo: Remove channel")
    expect(console.find_region(crew.channel).locator(".member")).to_have_count(2)
    with pytest.raises(HTTPError, match="409"):
        cluster.call_api(f"/v1/changes/{mute_version}/undo")


def test_an_answer_waits_for_the_relays_of_another_site(cluster, voice, relays, crew, other_native):
    voice.click_button("Turn voice off")
    other_native.send_command("emergency")
    voice.page.get_by_role("button", name="Answer").wait_for()
    with pause_processes(*(relay["pid"] for relay in relays if relay["site"] == "site-0")):
        voice.page.get_by_role("button", name="Answer").press("Enter")
        expect(voice.talk_button).to_contain_text(f"Emergency: {crew.listener}")


def test_the_end_of_a_session_with_voice_sounds_an_alarm(cluster, voice, sound, account):
    session = copy.copy(cluster)
    session.token = voice.page.evaluate("sessionStorage.getItem('quayvox-token')")
    session.fetch_bytes("/v1/session/end", {})
    expect(voice.page.get_by_text("Your session has ended")).to_be_visible()
    # A cue of the previous page has ended by then.
    time.sleep(1)
    wait_until(lambda: measure_tone(sound.record_loudspeaker(BROWSER, 0.5), 660) > HEARD_RMS)


@pytest.mark.parametrize("keeps_other_channel", [True, False])
def test_a_new_tab_does_not_select_a_former_talk_channel(voice, crew, keeps_other_channel):
    voice.listen_to(crew.other_channel)
    voice.select_channel(crew.other_channel)
    if not keeps_other_channel:
        voice.find_channel(crew.other_channel).get_by_label("Stop listening").click()
        expect(voice.talk_button).to_contain_text("No talk channel")
    voice.page.add_init_script(
        "for (const key of Object.keys(sessionStorage))"
        " if (key.startsWith('quayvox-voice-state')) sessionStorage.removeItem(key)"
    )
    voice.page.reload()
    expect(voice.find_channel(crew.channel)).to_be_visible()
    expect(voice.talk_button).to_contain_text("No talk channel")
    voice.select_channel(crew.channel)


def test_the_voice_bar_is_true_for_a_device_with_no_holder(cluster, voice, crew):
    label = f"A{crew.suffix}"
    cluster.apply_operations({"op": "add_device", "label": label, "site": "site-0"})
    token = cluster.run_ctl("device", "enrol", label)["token"]
    with cluster.run_headset(label, token) as device:
        device.send_command("emergency")
        Console(voice.page).attention.get_by_role("button", name="Answer").click()
        expect(voice.talk_button).to_contain_text(f"Emergency: {label}")
        voice.click_button("Acknowledge")
        with hold_talk_button(voice):
            expect(voice.talk_button).to_contain_text(f"{label} cannot hear you")
        expect(voice.controls).to_contain_text(f"Acknowledged: {label}")
        cluster.run_ctl("user", "update", crew.listener, f"--badge=B{crew.suffix}")
        device.send_command(f"sign-in B{crew.suffix}")
        expect(voice.talk_button).not_to_contain_text("nobody is signed in")


def test_the_talk_button_says_that_the_sender_is_offline(voice, crew, other_native):
    other_native.send_command("emergency")
    Console(voice.page).attention.get_by_role("button", name="Answer").click()
    expect(voice.talk_button).to_contain_text(f"Emergency: {crew.listener}")
    expect(voice.talk_button).not_to_contain_text("offline")
    voice.click_button("Acknowledge")
    other_native.process.kill()
    expect(voice.talk_button).to_contain_text(f"{crew.listener} (offline)")


def test_leaving_the_page_binds_no_talk_key(open_voice):
    voice = open_voice()
    voice.click_button("Talk key or pedal: F8")
    Console(voice.page).open_page("Board")
    voice.page.get_by_role("searchbox").press_sequentially("kran")
    expect(voice.page.get_by_role("searchbox")).to_have_value("kran")
    Console(voice.page).open_page("Voice")
    expect(voice.page.get_by_text("Talk key or pedal: F8")).to_be_visible()
