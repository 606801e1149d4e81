"""Real sound devices and real browsers, for the tests and the benchmark of browser voice."""

import os
import shlex
import shutil
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import numpy as np
from console_browser import trust_authority
from local_cluster import QUAYVOX, TIMEOUT_S, Cluster, Headset, run_process, wait_until
from numpy.typing import NDArray
from playwright.sync_api import Browser, BrowserType, Locator, Page, expect

Samples = NDArray[np.float64]

SAMPLE_RATE = 48_000
PASSWORD = "correct-horse"
# About -70 dBFS. A microphone with no noise counts as dead.
NOISE_VOLUME = 5400
CHROMIUM_FLAGS = ["--disable-gpu", "--disable-background-networking", "--disable-sync"]
CHROMIUM_FLAGS += ["--disable-component-update", "--no-first-run", "--no-proxy-server"]
CHROMIUM_FLAGS += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 10.*"]


class SoundServer:
    """A private PulseAudio server. Each station has a microphone and a loudspeaker, and all are
    channels of one device, so one recording has them on one sample clock."""

    def __init__(self, directory: Path, station_count: int) -> None:
        self.directory = directory
        self.channel_count = 2 * station_count
        self.address = f"unix:{directory}/socket"
        self.channel_map = ",".join(f"aux{index}" for index in range(self.channel_count))
        self.recording_path = directory / "recording.pcm"

    def get_environment(self, station: int) -> dict[str, str]:
        devices = {"PULSE_SOURCE": f"microphone{station}", "PULSE_SINK": f"loudspeaker{station}"}
        return {**os.environ, "PULSE_SERVER": self.address, **devices}

    def build_stream_command(self, program: str, device: str, *options: str) -> list[str]:
        layout = [f"--channels={self.channel_count}", f"--channel-map={self.channel_map}"]
        encoding = ["--raw", "--format=s16le", f"--rate={SAMPLE_RATE}"]
        return [
            program,
            f"--server={self.address}",
            f"--device={device}",
            *layout,
            *encoding,
            *options,
        ]

    def list_modules(self) -> Iterator[str]:
        yield f"module-native-protocol-unix socket={self.directory}/socket auth-anonymous=1"
        layout = f"channels={self.channel_count} channel_map={self.channel_map}"
        yield f"module-null-sink sink_name=bus rate={SAMPLE_RATE} format=s16le norewinds=1 {layout}"
        for station in range(self.channel_count // 2):
            for kind, name, master, channel in [
                ("source", "microphone", "bus.monitor", 2 * station),
                ("sink", "loudspeaker", "bus", 2 * station + 1),
            ]:
                yield (
                    f"module-remap-{kind} {kind}_name={name}{station} master={master} remix=no "
                    f"channels=1 channel_map=mono master_channel_map=aux{channel}"
                )

    @contextmanager
    def play_signals(self, signals: dict[int, Samples]) -> Iterator[subprocess.Popen[str]]:
        """Plays each signal into the microphone of its station."""
        frames = np.zeros((max(map(len, signals.values())), self.channel_count), np.int16)
        for station, samples in signals.items():
            frames[: len(samples), 2 * station] = np.clip(samples, -1, 1) * 32767
        with tempfile.NamedTemporaryFile(dir=self.directory) as file:
            frames.tofile(file.name)
            command = self.build_stream_command("pacat", "bus", "--latency-msec=300", file.name)
            with run_process(*command) as player:
                yield player

    def get_position(self) -> int:
        """Returns the number of recorded samples of each channel."""
        return self.recording_path.stat().st_size // (2 * self.channel_count)

    def read_station(self, station: int, start: int, end: int) -> tuple[Samples, Samples]:
        """Returns the microphone's and the loudspeaker's samples, once they are recorded."""
        wait_until(lambda: self.get_position() >= end, TIMEOUT_S + (end - start) / SAMPLE_RATE)
        count, offset = (end - start) * self.channel_count, 2 * start * self.channel_count
        frames = np.fromfile(self.recording_path, np.int16, count, offset=offset)
        channels = frames.reshape(-1, self.channel_count).T
        return channels[2 * station] / 32768, channels[2 * station + 1] / 32768

    def record_loudspeaker(self, station: int, duration_s: float) -> Samples:
        start = self.get_position()
        return self.read_station(station, start, start + round(duration_s * SAMPLE_RATE))[1]


@contextmanager
def run_sound_server(station_count: int) -> Iterator[SoundServer]:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        server = SoundServer(directory, station_count)
        # Chromium opens devices at the server's default rate.
        (directory / "daemon.conf").write_text(f"default-sample-rate = {SAMPLE_RATE}\n")
        names = ["HOME", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME", "PULSE_CONFIG_PATH"]
        environment = {"PATH": os.environ["PATH"]} | dict.fromkeys(names, str(directory))
        command = [
            "pulseaudio",
            "-n",
            "--exit-idle-time=-1",
            "--use-pid-file=no",
            "--log-level=error",
        ]
        command += [f"--load={module}" for module in server.list_modules()]
        stack.enter_context(run_process(*command, env=environment))
        wait_until((directory / "socket").exists)
        server.recording_path.touch()
        for command in [
            ["pacat", "bus", "--latency-msec=100", f"--volume={NOISE_VOLUME}", "/dev/urandom"],
            ["parec", "bus.monitor", "--latency-msec=5", str(server.recording_path)],
        ]:
            stack.enter_context(run_process(*server.build_stream_command(*command)))
        wait_until(server.get_position)
        yield server


def generate_tone(frequency: float, duration_s: float) -> Samples:
    """It pulses like syllables, because noise suppression removes a steady tone."""
    times = np.arange(round(duration_s * SAMPLE_RATE)) / SAMPLE_RATE
    return np.asarray(0.2 * np.sin(2 * np.pi * frequency * times) * np.sin(4 * np.pi * times) ** 2)


def measure_tone(samples: Samples, frequency: float) -> float:
    """Returns the RMS within 15 Hz of `frequency`."""
    is_in_band = abs(np.fft.rfftfreq(len(samples), 1 / SAMPLE_RATE) - frequency) <= 15
    window = np.hanning(len(samples))
    power = np.sum(abs(np.fft.rfft(samples * window)[is_in_band]) ** 2)
    return float(np.sqrt(2 * power / len(samples) / np.sum(window**2)))


@contextmanager
def run_native_client(
    cluster: Cluster,
    user: str,
    environment: dict[str, str],
    *options: str,
    prefix: Sequence[str] = (),
) -> Iterator[Headset]:
    """Enrols and starts a headset on the sound devices that `environment` names."""
    credentials = f"--credentials={cluster.directory / user}.json"
    token = cluster.run_ctl("user", "enrol", user)["token"]
    subprocess.check_output([QUAYVOX, "headset", "enrol", token, credentials])
    # Synthesized speech has energy at every frequency that is measured.
    command = [*prefix, QUAYVOX, "headset", credentials, "--announcements=off", *options]
    event_path = cluster.directory / f"{user}.events"
    with (
        event_path.open("w") as events,
        run_process(*command, stdin=subprocess.PIPE, stdout=events, env=environment) as process,
    ):
        headset = Headset(process, event_path)
        wait_until(lambda: headset.find_events("ready"))
        yield headset


def request_status(headset: Headset) -> Any:
    index = len(headset.find_events("status"))
    headset.send_command("status")
    return wait_until(lambda: headset.find_events("status")[index:])[0]


@contextmanager
def prepare_chromium(
    cluster: Cluster, prefix: Sequence[str] = (), ca_certificate: str = ""
) -> Iterator[Path]:
    """Yields a program that runs Chromium behind `prefix`. It trusts `ca_certificate`, or else the
    cluster's CA."""
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium") or "chromium"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        ca_certificate = ca_certificate or cluster.fetch_bytes("/v1/console-ca").decode()
        trust_authority(Path(directory), ca_certificate)
        command = shlex.join([*prefix, chromium, *CHROMIUM_FLAGS])
        (program := Path(directory, "chromium")).touch(0o700)
        program.write_text(f'#!/bin/sh\nHOME={shlex.quote(directory)} exec {command} "$@"\n')
        yield program


@contextmanager
def launch_voice_browser(
    browser_type: BrowserType,
    cluster: Cluster,
    environment: dict[str, str],
    prefix: Sequence[str] = (),
    ca_certificate: str = "",
) -> Iterator[Browser]:
    with prepare_chromium(cluster, prefix, ca_certificate) as program:
        with browser_type.launch(
            executable_path=program, env={**environment}, ignore_default_args=["--mute-audio"]
        ) as browser:
            yield browser


def create_account(cluster: Cluster, name: str, role: str = "dispatcher", *sites: str) -> None:
    options = [f"--role={role}", *(f"--site={site}" for site in sites)]
    cluster.run_ctl("account", "add", name, *options, standard_input=PASSWORD)


class VoicePage:
    """The console's voice controls."""

    def __init__(self, page: Page) -> None:
        self.page = page
        page.set_default_timeout(TIMEOUT_S * 1000)
        self.controls = page.get_by_role("region", name="Voice", exact=True)
        self.talk_button = self.controls.locator(".talk-button")
        self.alarm = self.controls.locator(".voice-alarm")

    def click_button(self, name: str) -> None:
        self.page.get_by_role("button", name=name, exact=True).click()

    def sign_in(self, url: str, account: str) -> None:
        self.page.goto(f"{url}/#voice")
        self.page.get_by_label("Name").fill(account)
        self.page.get_by_label("Password").fill(PASSWORD)
        self.click_button("Sign in")

    def find_channel(self, channel: str) -> Locator:
        return self.controls.get_by_role("listitem", name=channel, exact=True)

    def listen_to(self, channel: str) -> None:
        self.click_button("Listen to…")
        self.page.get_by_label("To channel").fill(channel)
        self.click_button("Listen")
        self.find_channel(channel).wait_for()

    def select_channel(self, channel: str) -> None:
        self.find_channel(channel).get_by_role("button", name="Talk here").click()
        expect(self.talk_button).to_contain_text(channel, timeout=TIMEOUT_S * 1000)

    def get_status(self) -> Any:
        return self.page.evaluate(
            "async () => (await import('/voice/client.js')).voice.client?.status"
        )


class WorkerPage:
    """The worker's page."""

    def __init__(self, page: Page) -> None:
        self.page = page
        page.set_default_timeout(TIMEOUT_S * 1000)
        self.talk_button = page.locator(".talk-button")
        self.emergency_button = page.locator(".emergency")
        self.link = page.locator(".link")
        self.talkers = page.locator(".talkers")
        self.notices = page.locator(".notices")
        self.heading = page.get_by_role("heading", level=1)

    def click_button(self, name: str) -> None:
        self.page.get_by_role("button", name=name, exact=True).click()

    def wait_until_ready(self, channel: str) -> None:
        self.page.locator(".talk-button[data-state=ready]", has_text=channel).wait_for()

    def get_status(self) -> Any:
        return self.page.evaluate("async () => (await import('/page/session.js')).getStatus()")
