"""One cluster and one browser for each worker. Each test has its own users, channels and pages."""

import itertools
import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from urllib.error import HTTPError

import pytest
from console_browser import launch_browser
from console_page import TIME_ZONE, Console, Crew
from core_count import count_cores
from faults import enter_network_namespace
from local_cluster import TIMEOUT_S, Cluster, Headset, run_cluster, wait_until
from playwright.sync_api import Browser, Error, expect
from stations import BROWSER, NATIVE, OTHER_NATIVE, STATIONS
from voice_testbed import launch_voice_browser, run_native_client, run_sound_server

CREW_NUMBERS = itertools.count(1000)
CORES_PER_WORKER = 2
# Further workers save less time than their clusters and browsers need to start.
MAX_WORKER_COUNT = 8
# It takes 95 s, so it starts first.
SLOWEST_TEST = "test_voice_returns_promptly_after_repeated_outages"


def pytest_configure() -> None:
    enter_network_namespace()


def pytest_xdist_auto_num_workers() -> int:
    return max(1, min(count_cores() // CORES_PER_WORKER, MAX_WORKER_COUNT))


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=lambda item: item.name != SLOWEST_TEST)


def is_cluster_healthy(cluster: Cluster) -> bool:
    """False until the first control node has recovered from the previous test's fault."""
    with suppress(HTTPError):
        status = cluster.call_api("/v1/status")
        return status["has_majority"] and all(
            node["health"] == "healthy" for node in status["nodes"]
        )
    return False


def end_headset_outages(cluster: Cluster, suffix: str) -> None:
    """A site's outage is listed until headsets return, and would displace later problems."""

    def list_sites() -> set[str]:
        problems = cluster.call_api("/v1/status")["problems"]
        return {item["subject"] for item in problems if item["kind"] == "headsets_unreachable"}

    for site in list_sites():
        name = f"Probe {site} {suffix}"
        cluster.apply_operations({"op": "add_user", "name": name, "site": site})
        with cluster.run_headset(name):
            wait_until(lambda site=site: site not in list_sites())
        cluster.apply_operations({"op": "remove_user", "user": name})


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("console") / "cluster"
    with run_cluster(directory, "--sites=2", "--recorders=1") as cluster:
        yield cluster


@pytest.fixture(scope="session")
def browser(cluster: Cluster) -> Iterator[Browser]:
    """It checks certificates, and trusts the root that `ctl console-ca` writes."""
    path = cluster.directory / "console-ca.crt"
    cluster.capture_ctl_output("console-ca", "--host=voice.example", f"--output={path}")
    with launch_browser(path.read_text()) as browser:
        yield browser


@pytest.fixture
def relays(cluster: Cluster) -> list[dict]:
    return [node for node in cluster.nodes if node["role"] == "relay"]


@pytest.fixture
def crew(cluster: Cluster) -> Iterator[Crew]:
    suffix = str(next(CREW_NUMBERS))
    names = ["Søren Ågård", "Anna Bæk", "Kran", "Sjak"]
    crew = Crew(suffix, *(f"{name} {suffix}" for name in names))
    users, channels = [crew.talker, crew.listener], [crew.channel, crew.other_channel]
    cluster.apply_operations(
        *({"op": "add_channel", "name": name, "site": "site-0"} for name in channels),
        *({"op": "add_user", "name": name, "site": "site-0"} for name in users),
        *({"op": "join", "user": name, "channel": crew.channel} for name in users),
    )
    yield crew
    # Every page shows these.
    for channel in cluster.run_ctl("channel", "list", f"--search={suffix}"):
        if channel["safety_critical"]:
            cluster.run_ctl("channel", "remove", channel["name"], "--confirm")
    for alert in cluster.run_ctl("alert", "list"):
        if not alert["acknowledged_by"]:
            cluster.run_ctl("alert", "acknowledge", alert["id"])
    for schedule in cluster.run_ctl("schedule", "list"):
        action = "dismiss" if schedule["state"] in ["applied", "failed"] else "cancel"
        cluster.call_api(f"/v1/schedules/{action}", {"id": schedule["id"]})
    end_headset_outages(cluster, suffix)


@pytest.fixture
def talker(cluster: Cluster, crew: Crew) -> Iterator[Headset]:
    with cluster.run_headset(crew.talker) as headset:
        yield headset


@pytest.fixture
def listener(cluster: Cluster, crew: Crew) -> Iterator[Headset]:
    with cluster.run_headset(crew.listener) as headset:
        yield headset


@pytest.fixture
def open_console(cluster: Cluster, browser: Browser) -> Iterator[Callable[[str], Console]]:
    """Yields a function of a token; an empty token opens the sign-in form."""
    uncaught_errors: list[Error] = []
    wait_until(lambda: is_cluster_healthy(cluster))

    def open_with_token(token: str, **options) -> Console:
        page = browser.new_page(locale="en-GB", timezone_id=TIME_ZONE, **options)
        stack.callback(page.close)
        page.set_default_timeout(TIMEOUT_S * 1000)
        page.on("pageerror", lambda error: uncaught_errors.append(error))
        page.goto(f"{cluster.url}/#token={token}" if token else cluster.url)
        return Console(page)

    with ExitStack() as stack:
        yield open_with_token
    assert not uncaught_errors


@pytest.fixture
def console(cluster: Cluster, crew: Crew, open_console: Callable[[str], Console]) -> Console:
    """An admin's live board, filtered to `crew`."""
    console = open_console(cluster.token)
    expect(console.connection).to_have_text("Live")
    console.search_board(crew.suffix)
    return console


@pytest.fixture
def safety_channel_in_use(console: Console, crew: Crew, talker: Headset, listener: Headset) -> None:
    card = console.find_region(crew.channel)
    card.get_by_role("button", name="Edit").click()
    console.dialog.get_by_label("Safety-critical").check()
    console.submit_dialog()
    expect(card).to_contain_text("Safety-critical")
    expect(card).to_contain_text("2 of 2 online")


@pytest.fixture(scope="module")
def sound(cluster):
    if b"= false" in cluster.fetch_bytes("/voice/build.js"):
        assert not os.environ.get("QUAYVOX_VOICE_MODULE"), "the binary lacks the voice module"
        pytest.skip("this build has no voice module; run `make test`")
    with run_sound_server(len(STATIONS)) as server:
        yield server


@pytest.fixture(scope="module")
def voice_browser(cluster, browser, sound):
    wait_until(lambda: is_cluster_healthy(cluster))
    environment = sound.get_environment(BROWSER)
    with launch_voice_browser(browser.browser_type, cluster, environment) as voice_browser:
        yield voice_browser


@pytest.fixture
def native(cluster, crew, sound):
    with run_native_client(cluster, crew.talker, sound.get_environment(NATIVE)) as headset:
        yield headset


@pytest.fixture
def other_native(cluster, crew, sound):
    """It is alone in `crew.other_channel`."""
    move = {"op": "move", "user": crew.listener, "from": crew.channel, "to": crew.other_channel}
    cluster.apply_operations(move)
    with run_native_client(cluster, crew.listener, sound.get_environment(OTHER_NATIVE)) as headset:
        yield headset
