"""Sign-in through a real OpenID provider, which the control nodes check every second."""

import itertools
import json
import os
import subprocess
from contextlib import ExitStack, suppress
from urllib.error import HTTPError
from urllib.parse import parse_qsl, urlsplit

import pytest
from conftest import is_cluster_healthy
from console_page import PASSWORD, Console
from local_cluster import TIMEOUT_S, pause_processes, wait_until
from openid_testbed import CLIENT_SECRET, create_client, run_openid_cluster, run_provider
from playwright.sync_api import expect
from voice_testbed import VoicePage, create_account, launch_voice_browser, run_sound_server

SUBJECT_NUMBERS = itertools.count()
BUTTON = "Sign in with Port directory"


@pytest.fixture(scope="module")
def testbed(tmp_path_factory):
    directory = tmp_path_factory.mktemp("openid")
    with run_provider(directory) as provider, run_openid_cluster(directory, provider) as cluster:
        yield provider, cluster


@pytest.fixture
def provider(testbed):
    yield testbed[0]
    for person in testbed[0].people.values():
        person["is_disabled"] = True
    testbed[0].change_settings(resets=True)


@pytest.fixture
def port(testbed):
    """The cluster that uses `provider`."""
    cluster = testbed[1]
    wait_until(lambda: is_cluster_healthy(cluster) and cluster.run_ctl("session", "list") == [])
    yield cluster
    for account in cluster.run_ctl("account", "list"):
        cluster.run_ctl("account", "remove", account["name"])


@pytest.fixture
def subject(provider):
    """A dispatcher of site-0."""
    subject = f"mette{next(SUBJECT_NUMBERS)}"
    provider.put_person(subject, groups=["lashers", "north"])
    return subject


@pytest.fixture
def open_sign_in(port, browser):
    uncaught_errors = []

    def open_page(url=port.url, browser=browser, **options):
        # Closing a page that is reloading can hang, so its context is closed instead.
        context = stack.enter_context(browser.new_context(ignore_https_errors=True, **options))
        page = context.new_page()
        page.set_default_timeout(TIMEOUT_S * 1000)
        page.on("pageerror", lambda error: uncaught_errors.append(error))
        page.goto(url)
        return Console(page)

    with ExitStack() as stack:
        yield open_page
    assert not uncaught_errors


def submit_subject(console, subject):
    console.click_button(BUTTON)
    console.page.get_by_label("Subject").fill(subject)
    console.click_button("Continue")


def sign_in(console, subject):
    """Returns the session token."""
    submit_subject(console, subject)
    expect(console.page.locator(".account")).to_contain_text("sso:")
    return console.page.evaluate("sessionStorage.getItem('quayvox-token')")


def expect_notice(console, text):
    expect(console.page.locator(".sign-in .banner")).to_contain_text(text)


def get_session_status(cluster, token, node=None):
    try:
        create_client(cluster, token, node).call_api("/v1/session")
        return 200
    except HTTPError as error:
        return error.code


def wait_for_checks(provider, count=3):
    expected = provider.read_log()["refresh_count"] + count
    wait_until(lambda: provider.read_log()["refresh_count"] >= expected)


def list_provider_problems(cluster):
    clients = [create_client(cluster, cluster.token, node) for node in cluster.control_nodes]
    problems = [item for client in clients for item in client.call_api("/v1/status")["problems"]]
    return [item["message"] for item in problems if item["kind"] == "identity_provider_failing"]


def pause_majority(cluster):
    return pause_processes(*(node["pid"] for node in cluster.control_nodes[1:]))


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"has_groups_in_id_token": True},
        {"has_groups_in_id_token": True, "refreshes_id_token": False},
    ],
    ids=["userinfo", "ID token", "first ID token only"],
)
def test_groups_decide_the_rights_throughout_a_session(
    port, provider, subject, open_sign_in, settings
):
    provider.change_settings(**settings)
    console = open_sign_in()
    token = sign_in(console, subject)
    expect(console.page.locator(".account")).to_have_text(f"sso:{subject} (dispatcher, site-0)")
    assert urlsplit(console.page.url).query == ""
    change = {"operations": [{"op": "add_user", "name": subject, "site": "site-0"}]}
    create_client(port, token, port.control_nodes[2]).call_api("/v1/changes", change)
    assert f"sso:{subject}" in port.capture_ctl_output("audit")

    provider.put_person(subject, groups=["staff"])
    expect(console.page.locator(".account")).to_have_text(f"sso:{subject} (viewer)")
    wait_until(lambda: port.run_ctl("account", "list")[0]["role"] == "viewer")
    provider.put_person(subject, groups=["lashers"])
    expect_notice(console, "Your session has ended")


def test_refused_sign_ins_name_their_cause_and_create_nothing(
    port, provider, subject, open_sign_in
):
    console = open_sign_in()
    submit_subject(console, "")
    expect_notice(console, "access_denied")
    for settings, text in [
        ({"issues_refresh_tokens": False}, "issued no refresh token"),
        ({"client_secret": "another secret"}, "invalid_client"),
        ({"clock_offset_s": -3600}, "check both clocks"),
    ]:
        provider.change_settings(resets=True, **settings)
        console = open_sign_in()
        submit_subject(console, subject)
        expect_notice(console, text)
    provider.change_settings(resets=True)
    provider.put_person(subject, groups=["lashers"])
    console = open_sign_in()
    submit_subject(console, subject)
    expect_notice(console, "none of them has a role here")
    assert port.run_ctl("account", "list") == port.run_ctl("session", "list") == []


def test_a_name_never_takes_over_another_account(port, provider, subject, open_sign_in):
    create_account(port, subject, "admin")
    owner = open_sign_in()
    token = sign_in(owner, subject)
    assert create_client(port, token).call_api("/v1/session")["role"] == "dispatcher"

    provider.put_person(subject, name="renamed")
    renamed = open_sign_in()
    renamed_token = sign_in(renamed, subject)
    assert create_client(port, renamed_token).call_api("/v1/session")["name"] == f"sso:{subject}"

    provider.put_person("namesake", name=subject.upper(), groups=["it"])
    console = open_sign_in()
    submit_subject(console, "namesake")
    expect_notice(console, "belongs to another identity")
    with pytest.raises(subprocess.CalledProcessError):
        port.run_ctl(
            "account", "update", f"sso:{subject}", "--new-password", standard_input=PASSWORD
        )

    port.run_ctl("account", "remove", f"sso:{subject}")
    for page in (owner, renamed):
        expect_notice(page, "Your session has ended")
    assert get_session_status(port, token) == 401
    assert [account["name"] for account in port.run_ctl("account", "list")] == [subject]


def test_a_replayed_code_gives_no_session_and_ends_none(port, provider, subject, open_sign_in):
    console = open_sign_in()
    requests = []
    console.page.on("request", lambda request: requests.append(request))
    token = sign_in(console, subject)
    callback = next(request.url for request in requests if "code=" in request.url)
    body = next(item.post_data_json for item in requests if item.url.endswith("/openid/session"))
    code_count = provider.read_log()["code_count"]

    expect_notice(open_sign_in(callback), "already used, or started in another tab")
    other = port.call_api("/v1/openid/authorization", {"redirect_uri": f"{port.url}/"})
    for replay, text in [
        (body, "already used"),
        ({**body, "flow": other["flow"]}, "did not start"),
    ]:
        with pytest.raises(HTTPError) as error:
            port.call_api("/v1/openid/session", replay)
        assert (error.value.code, text in json.load(error.value)["message"]) == (401, True)
    assert provider.read_log()["code_count"] == code_count
    wait_for_checks(provider)
    assert get_session_status(port, token) == 200

    # The provider refuses the code for any other flow, and at any other node.
    state = dict(parse_qsl(urlsplit(other["url"]).query))["state"]
    for replay in [{**body, "flow": other["flow"], "state": state}, body]:
        with pytest.raises(HTTPError) as error:
            create_client(port, "", port.control_nodes[1]).call_api("/v1/openid/session", replay)
        assert "invalid_grant" in json.load(error.value)["message"]


@pytest.mark.parametrize(
    "settings",
    [{"rotates_key": True}, {"clock_offset_s": -7200}, {"clock_offset_s": 7200}],
    ids=["key rotation", "slow clock", "fast clock"],
)
def test_a_session_is_still_checked_after_a_change_at_the_provider(
    port, provider, subject, open_sign_in, settings
):
    provider.change_settings(has_groups_in_id_token=True)
    console = open_sign_in()
    sign_in(console, subject)
    provider.change_settings(**settings)
    provider.put_person(subject, groups=["it"])
    expect(console.page.locator(".account")).to_contain_text("(admin)")
    if settings.get("clock_offset_s", 0) >= 0:
        sign_in(open_sign_in(), subject)


def test_an_outage_of_the_provider_ends_no_session(port, provider, subject, open_sign_in):
    provider.change_settings(has_single_use_tokens=True)
    create_account(port, "night")
    console, newcomer = open_sign_in(), open_sign_in()
    token = sign_in(console, subject)
    wait_for_checks(provider, 1)
    with pause_processes(provider.process.pid):
        newcomer.click_button(BUTTON)
        expect(newcomer.page.get_by_role("alert").first).to_contain_text("use a local account")
        newcomer.submit_sign_in("night")
        expect(newcomer.connection).to_have_text("Live")
        wait_until(lambda: len(list_provider_problems(port)) == len(port.control_nodes))
    for settings, text in [
        ({"token_endpoint_status": 503}, "503"),
        ({"token_endpoint_status": 0, "client_secret": "expired"}, "invalid_client"),
    ]:
        provider.change_settings(**settings)
        wait_until(lambda text=text: text in str(list_provider_problems(port)))
    provider.change_settings(client_secret=CLIENT_SECRET)
    wait_until(lambda: not list_provider_problems(port))
    wait_for_checks(provider)
    assert get_session_status(port, token) == 200
    expect(console.connection).to_have_text("Live")

    provider.put_person(subject, is_disabled=True)
    expect_notice(console, "Your session has ended")


def test_sign_in_and_checks_need_no_majority(port, provider, subject, open_sign_in):
    provider.put_person("leaver", groups=["it"], is_disabled=False)
    console, leaver = open_sign_in(), open_sign_in()
    with pause_majority(port):
        token, leaver_token = sign_in(console, subject), sign_in(leaver, "leaver")
        expect(console.connection).to_have_text("No majority")
        provider.put_person("leaver", is_disabled=True)
        expect_notice(leaver, "Your session has ended")
    for node in port.control_nodes:
        wait_until(lambda node=node: get_session_status(port, leaver_token, node) == 401)
        wait_until(lambda node=node: get_session_status(port, token, node) == 200)
    wait_until(lambda: port.run_ctl("session", "list"))
    assert [session["account"] for session in port.run_ctl("session", "list")] == [f"sso:{subject}"]


def test_single_use_tokens_survive_a_lost_majority_and_a_new_leader(
    port, provider, subject, open_sign_in
):
    provider.change_settings(has_single_use_tokens=True)
    console = open_sign_in()
    tokens = [sign_in(console, subject)]
    wait_for_checks(provider)
    with pause_majority(port):
        expect(console.connection).to_have_text("No majority")
        tokens.append(sign_in(open_sign_in(), subject))
    wait_until(lambda: is_cluster_healthy(port))
    wait_for_checks(provider, 6)
    leader = port.run_ctl("status")["leader"]
    with pause_processes(next(node["pid"] for node in port.nodes if node["name"] == leader)):
        wait_for_checks(provider, 6)
    wait_for_checks(provider, 4)
    for token, node in itertools.product(tokens, port.control_nodes):
        assert get_session_status(port, token, node) == 200


def test_a_disabled_person_loses_voice_without_help_from_the_page(
    port, provider, subject, open_sign_in, browser
):
    if b"= false" in port.fetch_bytes("/voice/build.js"):
        assert not os.environ.get("QUAYVOX_VOICE_MODULE"), "the binary lacks the voice module"
        pytest.skip("this build has no voice module; run `make test`")
    with (
        run_sound_server(1) as sound,
        launch_voice_browser(browser.browser_type, port, sound.get_environment(0)) as voice_browser,
    ):
        console = open_sign_in(browser=voice_browser, permissions=["microphone"])
        sign_in(console, subject)
        console.open_page("Voice")
        voice = VoicePage(console.page)
        voice.click_button("Turn voice on")
        expect(voice.talk_button).to_contain_text("No talk channel")

        def count_relay_sessions():
            relays = [node for node in port.run_ctl("status")["nodes"] if node["role"] == "relay"]
            return sum(relay["load"]["headset_count"] for relay in relays)

        wait_until(count_relay_sessions)
        # The page never learns that its session has ended.
        console.page.evaluate("() => { window.fetch = () => new Promise(() => {}) }")
        provider.put_person(subject, is_disabled=True)
        wait_until(lambda: count_relay_sessions() == 0)
        expect(console.page.locator(".account")).to_be_visible()


def test_no_secret_reaches_a_log_a_disk_a_backup_or_the_audit(
    port, provider, subject, open_sign_in, tmp_path
):
    provider.change_settings(has_single_use_tokens=True)
    console = open_sign_in()
    token = sign_in(console, subject)
    wait_for_checks(provider)
    port.capture_ctl_output("backup", f"--output={tmp_path}/backup")
    provider.put_person(subject, is_disabled=True)
    expect_notice(console, "Your session has ended")
    wait_until(lambda: not port.run_ctl("session", "list"))
    administration_log = port.fetch_bytes("/v1/administration-log")
    assert b"identity provider" in administration_log
    contents = [
        administration_log,
        port.fetch_bytes("/v1/audit.csv"),
        (tmp_path / "backup").read_bytes(),
    ]
    for path in (port.directory / "nodes").rglob("*"):
        with suppress(IsADirectoryError, FileNotFoundError):
            contents.append(path.read_bytes())
    assert any(b"ending an OpenID session" in content for content in contents)
    for secret in [CLIENT_SECRET, token, *provider.read_log()["secrets"]]:
        assert not any(secret.encode() in content for content in contents)
