"""The incident timeline, with real headsets and a recorder."""

import csv
import io
import json
import math
import time
import wave
import zipfile
from array import array
from collections.abc import Iterator

import pytest
from console_page import PHONE, Console, format_local_time
from local_cluster import Cluster, pause_processes, wait_until
from playwright.sync_api import Locator, expect

# Keeps the peak of each buffer that the page plays.
RECORD_PEAKS = """() => {
  window.peaks = [];
  const start = AudioBufferSourceNode.prototype.start;
  AudioBufferSourceNode.prototype.start = function () {
    peaks.push(this.buffer.getChannelData(0).reduce((peak, sample) => Math.max(peak, sample), 0));
    start.call(this);
  };
}"""


@pytest.fixture
def burst_time(cluster: Cluster, crew, tmp_path) -> Iterator[float]:
    """Records one burst that the listener plays, and one during which its headset is paused."""
    cluster.run_ctl("channel", "update", crew.channel, "--recorded=true")
    with wave.open(str(tmp_path / "tone.wav"), "wb") as file:
        file.setparams((1, 2, 8000, 0, "NONE", ""))
        file.writeframes(array("h", (int(6000 * math.sin(index / 2)) for index in range(800_000))))
    with (
        cluster.run_headset(crew.listener) as listener,
        cluster.run_headset(crew.talker, microphone=tmp_path / "tone.wav") as talker,
    ):

        def send_burst():
            talker.send_command("press")
            time.sleep(1.5)
            talker.send_command("release")

        started_at = time.time()
        send_burst()
        wait_until(lambda: listener.find_events("talker_stopped"))
        with pause_processes(listener.process.pid):
            wait_until(lambda: not cluster.run_ctl("user", "show", crew.listener)["online"])
            send_burst()
            time.sleep(0.5)
        cluster.run_ctl("mute", crew.talker)
        arguments = [crew.talker, crew.listener, time.strftime("--at=%FT%T%z")]
        wait_until(lambda: "played" in str(cluster.run_ctl("explain", *arguments)["reasons"]))
        yield started_at + 1


def show_timeline(console: Console, channel: str, from_time: float = 0) -> Locator:
    console.page.get_by_role("link", name="Incidents").click()
    form = console.find_region("Incident timeline")
    form.get_by_label("Channel").fill(channel)
    if from_time:
        form.get_by_label("From").fill(format_local_time(from_time))
    form.get_by_role("button", name="Show").click()
    return console.page.locator(".timeline")


def test_timeline_shows_receipts_plays_and_exports(console, cluster, crew, burst_time):
    page = console.page
    page.evaluate(RECORD_PEAKS)
    timeline = show_timeline(console, crew.channel, burst_time - 5)
    bursts = timeline.get_by_role("row").filter(has_text="Talked for")
    expect(bursts.first).to_contain_text(f"{crew.listener}'s headset played")
    expect(bursts.last).to_contain_text("no receipt")
    expect(bursts.last).to_contain_text("its link was down from")
    expect(bursts.first).to_contain_text(f"frames at {bursts.first.locator('time').inner_text()}")
    expect(timeline.get_by_role("row").filter(has_text="Route change").last).to_contain_text("mute")

    bursts.first.get_by_role("button", name="Play from here").click()
    assert wait_until(lambda: page.evaluate("peaks"))[0] > 0.05
    expect(timeline.get_by_role("timer")).to_contain_text("Playing")
    timeline.get_by_role("button", name="Stop").click()
    expect(timeline.get_by_role("timer")).to_be_hidden()

    with page.expect_download() as download:
        timeline.get_by_role("button", name="Export incident").click()
    with zipfile.ZipFile(download.value.path()) as archive:
        audio_names = [name for name in archive.namelist() if name.endswith(".wav")]
        assert len(audio_names) == 3 and "Søren_Ågård" in audio_names[1]
        for name in audio_names:
            with wave.open(archive.open(name)) as file:
                assert file.getparams()[:3] == (1, 2, 48_000)
                assert max(array("h", file.readframes(file.getnframes()))) > 1500
        rows = csv.DictReader(
            io.StringIO(archive.read("timeline.csv").decode("utf-8-sig")), delimiter=";"
        )
        assert {"burst", "receipt", "route_change", "link_down"} <= {row["kind"] for row in rows}
        assert json.loads(archive.read("timeline.json"))["channel"] == crew.channel
    log = cluster.run_ctl("audit", "--administration", f"--search={crew.channel}")
    assert [record["summary"].split()[0] for record in log] == ["export", "play"]

    page.get_by_role("link", name="Audit").click()
    form = console.find_region("Who hears whom")
    form.get_by_label("Talker").fill(crew.talker)
    form.get_by_label("Listener").fill(crew.listener)
    form.get_by_label("At (default: now)").fill(format_local_time(burst_time))
    form.get_by_role("button", name="Explain").click()
    expect(form).to_contain_text(f"{crew.listener}'s headset played")


def test_playback_is_offered_only_with_the_right(open_console, cluster, crew):
    name = f"viewer-{crew.suffix}"
    console = open_console(cluster.run_ctl("token", "add", name, "--role=viewer")["token"])
    timeline = show_timeline(console, crew.channel)
    expect(timeline).to_contain_text("Playback and export need a right")
    expect(timeline).to_contain_text("The channel was not recorded.")
    show_timeline(console, "No such channel")
    expect(console.find_region("Incident timeline")).to_contain_text("has no channel")

    cluster.run_ctl("recording", "grant", f"token:{name}")
    console.page.reload()
    with console.page.expect_download() as download:
        show_timeline(console, crew.channel).get_by_role("button", name="Export incident").click()
    with zipfile.ZipFile(download.value.path()) as archive:
        assert archive.namelist() == ["timeline.json", "timeline.csv"]


@pytest.fixture
def former_name(cluster: Cluster, crew) -> str:
    name = f"Former {crew.suffix}"
    for old_name, new_name in [(crew.channel, name), (name, crew.channel)]:
        cluster.apply_operations({"op": "update_channel", "channel": old_name, "name": new_name})
    return name


def test_a_burst_after_a_rename_plays_from_the_former_name(console, former_name, burst_time):
    console.page.evaluate(RECORD_PEAKS)
    timeline = show_timeline(console, former_name)
    timeline.get_by_role("button", name="Play", exact=True).first.click()
    wait_until(lambda: console.page.evaluate("peaks.some((peak) => peak > 0.05)"))


def test_a_shown_timeline_plays_its_own_channel_after_its_name_has_passed_on(
    open_console, cluster, crew, former_name, burst_time
):
    console = open_console(cluster.token, **PHONE)
    console.page.evaluate(RECORD_PEAKS)
    timeline = show_timeline(console, former_name)
    play_button = timeline.get_by_role("button", name="Play", exact=True).first
    play_button.scroll_into_view_if_needed()
    expect(play_button).to_be_in_viewport(ratio=1)
    assert timeline.locator(".table").evaluate("table => table.scrollWidth <= table.clientWidth")
    rename = {"op": "update_channel", "channel": crew.other_channel, "name": former_name}
    cluster.apply_operations({**rename, "recorded": True})
    play_button.click()
    wait_until(lambda: console.page.evaluate("peaks.some((peak) => peak > 0.05)"))


def test_playback_starts_before_its_download_ends(console, crew, burst_time):
    # The response stalls after its first second of audio.
    console.page.evaluate("""() => {
      const fetchResponse = fetch;
      window.fetch = async (url, options) => {
        const response = await fetchResponse(url, options);
        if (!String(url).includes("recording.wav")) return response;
        const bytes = new Uint8Array(await response.arrayBuffer()).slice(0, 100_001);
        return new Response(new ReadableStream({ start: (stream) => stream.enqueue(bytes) }));
      };
    }""")
    console.page.evaluate(RECORD_PEAKS)
    show_timeline(console, crew.channel).get_by_role("button", name="Play all").click()
    wait_until(lambda: console.page.evaluate("peaks.some((peak) => peak > 0.05)"))
    expect(console.page.get_by_role("timer")).to_contain_text("Loading")


def test_an_export_outlasts_its_page_and_its_control_node(console, cluster, crew):
    button = show_timeline(console, crew.channel).get_by_role("button", name="Export incident")
    expect(button).to_be_visible()
    with (
        pause_processes(cluster.control_nodes[0]["pid"]),
        console.page.expect_download() as download,
    ):
        button.click()
        console.open_page("Board")
        expect(console.page.get_by_role("progressbar")).to_be_visible()
    with zipfile.ZipFile(download.value.path()) as archive:
        assert json.loads(archive.read("timeline.json"))["channel"] == crew.channel
