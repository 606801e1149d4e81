"""Measures browser voice in Chromium, and fails if it misses a target. It needs root. QUAYVOX is
the binary's path. Each result is one line of JSON.

link    delay and concealment in both directions and in a WebRTC call, on the reference link
page    the worker's page: from its link to being heard, its first load, and the delay each way
tcp     the same on a link that blocks UDP, for which the delay has no target
crash   the speech that a crash of the browser's primary relay costs
board   the speech that a busy board costs
alert   the time from the emergency button to the sender's voice
starts  twenty starts in a hidden tab
hour    one hidden tab that plays for an hour
"""

import argparse
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
from console_timing import build_roster
from impaired_link import count_sent_bytes, run_impaired_link, unshare_network
from local_cluster import run_cluster, run_process, wait_until
from playwright.sync_api import BrowserType, Page, sync_playwright
from speech_delay import measure_delays_ms, summarize_delays
from speech_scoring import load_utterances
from voice_testbed import (
    SAMPLE_RATE,
    VoicePage,
    WorkerPage,
    create_account,
    generate_tone,
    launch_voice_browser,
    measure_tone,
    prepare_chromium,
    request_status,
    run_native_client,
    run_sound_server,
)

Result = dict[str, Any]

BROWSER, NATIVE, WEBRTC_TALKER, WEBRTC_LISTENER = range(4)
DIRECTIONS = {"browser_to_native": (BROWSER, NATIVE), "native_to_browser": (NATIVE, BROWSER)}
ACCOUNT, USER, WORKER, CHANNEL = "dispatcher", "driver", "lasher", "measured"
PHONE = {"viewport": {"width": 390, "height": 720}, "has_touch": True, "is_mobile": True}
TONE_FREQUENCY = 2200
HEARD_RMS = 0.005
FRAME_MS = 20
MAX_DELAY_MS = 150
MAX_ENROLMENT_S = 30
MAX_FIRST_LOAD_SIZE = 1_500_000
MAX_CONCEALMENT_RATIO = 0.2
MAX_CRASH_COST_MS = 100
MAX_EMERGENCY_DELAY_MS = 500
# The share of windows with speech that must be found in the output. Resampling hides some.
MIN_MATCHED_PERCENT = 80
START_COUNT = 20
BOARD_USER_COUNT = 9000

CREATE_PEER = """async (offer) => {
  window.peer = new RTCPeerConnection();
  peer.ontrack = ({ track }) =>
    Object.assign((window.player = new Audio()), { srcObject: new MediaStream([track]) }).play();
  peer.addTrack((await navigator.mediaDevices.getUserMedia({ audio: true })).getTracks()[0]);
  if (offer) await peer.setRemoteDescription(offer);
  await peer.setLocalDescription();
  while (!peer.localDescription.sdp.includes(" udp "))
    await new Promise((resolve) => setTimeout(resolve, 10));
  const { type, sdp } = peer.localDescription;
  return { type, sdp: sdp.replace(/a=candidate.* tcp .*\\r\\n/g, "") };
}"""
BLOCK_THREAD = "setInterval(() => { for (const end = Date.now() + 100; Date.now() < end; ); }, 200)"
READ_INBOUND_STATISTICS = """async () =>
  [...(await peer.getStats()).values()].find(({ type }) => type === "inbound-rtp")"""


class Testbed:
    """A cluster, and a native headset in `CHANNEL`."""

    def __init__(
        self,
        stack: ExitStack,
        chromium: BrowserType,
        arguments: argparse.Namespace,
        name: str,
    ) -> None:
        self.stack, self.chromium, self.arguments = stack, chromium, arguments
        self.directory = Path(
            stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
        )
        self.cluster = stack.enter_context(run_cluster(self.directory / "cluster"))
        self.prefixes: list[list[str]] = [[], []]
        self.blocks_udp = name == "tcp"
        if name in ["link", "page", "tcp"]:
            links = (
                run_impaired_link(
                    index, seed=arguments.seed, blocks_udp=self.blocks_udp and index == BROWSER
                )
                for index in range(4)
            )
            self.prefixes = [stack.enter_context(link) for link in links]
        self.sound = stack.enter_context(run_sound_server(len(self.prefixes)))
        self.speech = np.concatenate(load_utterances())
        create_account(self.cluster, ACCOUNT)
        self.cluster.apply_operations(
            {"op": "add_channel", "name": CHANNEL},
            {"op": "add_user", "name": USER},
            {"op": "join", "user": USER, "channel": CHANNEL},
        )
        environment, prefix = self.sound.get_environment(NATIVE), self.prefixes[NATIVE]
        self.native = stack.enter_context(
            run_native_client(self.cluster, USER, environment, prefix=prefix)
        )

    def open_page(self, station: int, **options: Any) -> Page:
        environment, prefix = self.sound.get_environment(station), self.prefixes[station]
        launch = launch_voice_browser(self.chromium, self.cluster, environment, prefix)
        return self.stack.enter_context(launch).new_page(permissions=["microphone"], **options)

    def start_voice(self, page: Page) -> VoicePage:
        voice = VoicePage(page)
        voice.sign_in(self.cluster.url, ACCOUNT)
        voice.click_button("Turn voice on")
        page.get_by_label("Cancel echo").set_checked(not self.arguments.headphones)
        voice.listen_to(CHANNEL)
        voice.select_channel(CHANNEL)
        return voice

    def play_speech(
        self,
        stations: Sequence[int],
        duration_s: float,
        disturb: Callable[[], object] = lambda: None,
    ) -> Result:
        """Plays into the first station's microphone, and listens at the second's loudspeaker."""
        start, length = self.sound.get_position(), round(duration_s * SAMPLE_RATE)
        end = start + length + SAMPLE_RATE
        with self.sound.play_signals({stations[0]: np.resize(self.speech, length)}):
            disturb()
            microphone = self.sound.read_station(stations[0], start, end)[0]
        loudspeaker = self.sound.read_station(stations[1], start, end)[1]
        return summarize_delays(measure_delays_ms(microphone, loudspeaker))

    def measure_burst(
        self,
        voice: VoicePage | WorkerPage,
        direction: str,
        duration_s: float,
        disturb: Callable[[], object] = lambda: None,
    ) -> Result:
        talker, listener = DIRECTIONS[direction]

        def read_counts() -> Any:
            statuses = [voice.get_status(), request_status(self.native)]
            sent, heard = statuses[talker]["counters"], statuses[listener]["counters"]
            counts = [
                sent["captured_frame_count"],
                heard["played_frame_count"],
                heard["concealed_frame_count"],
            ]
            return np.array([*counts, statuses[BROWSER]["output_dropout_count"]])

        initial_counts = read_counts()
        if talker == BROWSER:
            voice.page.keyboard.down("F8")
        else:
            self.native.send_command("press")
        delays = self.play_speech([talker, listener], duration_s, disturb)
        voice.page.keyboard.up("F8")
        self.native.send_command("release")
        time.sleep(1)
        sent_count, played_count, concealed_count, dropout_count = (
            read_counts() - initial_counts
        ).tolist()
        return {
            "direction": direction,
            **delays,
            "sent_frames": sent_count,
            "missed_frames": sent_count - played_count,
            "concealed_frames": concealed_count,
            "browser_dropouts": dropout_count,
        }


def is_audible(result: Result) -> bool:
    return bool(result["matched_percent"] >= MIN_MATCHED_PERCENT)


def measure_link(testbed: Testbed) -> Iterator[Result]:
    voice, duration_s = (
        testbed.start_voice(testbed.open_page(BROWSER)),
        testbed.arguments.duration_s,
    )
    stations = [WEBRTC_TALKER, WEBRTC_LISTENER]
    caller, callee = map(testbed.open_page, stations)
    for page in [caller, callee]:
        page.goto(testbed.cluster.url)
    answer = callee.evaluate(CREATE_PEER, caller.evaluate(CREATE_PEER, None))
    caller.evaluate("(answer) => peer.setRemoteDescription(answer)", answer)
    # WebRTC enables its error correction once it has seen loss.
    testbed.play_speech(stations, min(duration_s, 15))
    for _ in range(testbed.arguments.repeat_count):
        before = callee.evaluate(READ_INBOUND_STATISTICS)
        delays = testbed.play_speech(stations, duration_s)
        sample_count = (
            callee.evaluate(READ_INBOUND_STATISTICS)["concealedSamples"]
            - before["concealedSamples"]
        )
        webrtc_count = round(sample_count * 1000 / SAMPLE_RATE / FRAME_MS)
        yield {
            "direction": "webrtc",
            **delays,
            "concealed_frames": webrtc_count,
            "passed": is_audible(delays),
        }
        for direction in DIRECTIONS:
            result = testbed.measure_burst(voice, direction, duration_s)
            is_clean = result["concealed_frames"] <= MAX_CONCEALMENT_RATIO * webrtc_count
            yield result | {
                "passed": is_audible(result) and is_clean and result["p95_ms"] <= MAX_DELAY_MS
            }


def measure_page(testbed: Testbed) -> Iterator[Result]:
    """Each repeat is a new worker, with a browser that has never seen the page."""
    cluster, sound = testbed.cluster, testbed.sound
    for index in range(testbed.arguments.repeat_count):
        name = f"{WORKER} {index}"
        cluster.apply_operations(
            {"op": "add_user", "name": name}, {"op": "join", "user": name, "channel": CHANNEL}
        )
        url = cluster.run_ctl("user", "enrol", name, "--browser")["url"]
        phone = WorkerPage(testbed.open_page(BROWSER, **PHONE))
        with sound.play_signals({BROWSER: generate_tone(TONE_FREQUENCY, 2 * MAX_ENROLMENT_S)}):
            started_at, initial_size = time.monotonic(), count_sent_bytes(BROWSER)
            phone.page.goto(url)
            phone.wait_until_ready(CHANNEL)
            size = count_sent_bytes(BROWSER) - initial_size
            phone.page.keyboard.down("F8")
            wait_until(
                lambda: (
                    measure_tone(sound.record_loudspeaker(NATIVE, 0.2), TONE_FREQUENCY) > HEARD_RMS
                )
            )
            duration_s = round(time.monotonic() - started_at, 1)
            phone.page.keyboard.up("F8")
        # With TCP impaired, the size includes retransmissions.
        is_small = size < MAX_FIRST_LOAD_SIZE or testbed.blocks_udp
        yield {
            "heard_after_s": duration_s,
            "first_load_bytes": size,
            "passed": duration_s < MAX_ENROLMENT_S and is_small,
        }
        time.sleep(2)
        for direction in DIRECTIONS:
            result = testbed.measure_burst(phone, direction, testbed.arguments.duration_s)
            is_on_time = is_audible(result) and result["p95_ms"] < MAX_DELAY_MS
            yield result | {
                "passed": result["matched_percent"] > 0 if testbed.blocks_udp else is_on_time
            }
        phone.page.close()


def measure_crash(testbed: Testbed) -> Iterator[Result]:
    """Each crashed relay restarts, and is the only survivor of the next crash."""
    voice = testbed.start_voice(testbed.open_page(BROWSER))
    nodes = {node["name"]: node for node in testbed.cluster.nodes}

    def kill_primary() -> None:
        time.sleep(2)
        os.kill(primary["pid"], signal.SIGKILL)

    for direction in [*DIRECTIONS] * testbed.arguments.repeat_count:
        wait_until(
            lambda: voice.get_status()["standby"] and request_status(testbed.native)["standby"]
        )
        primary = nodes[voice.get_status()["primary"]]
        result = testbed.measure_burst(voice, direction, 6, kill_primary)
        cost_ms = FRAME_MS * max(result["missed_frames"], result["concealed_frames"])
        yield result | {
            "cost_ms": cost_ms,
            "passed": is_audible(result) and cost_ms <= MAX_CRASH_COST_MS,
        }
        restart = run_process(*primary["command"], stderr=subprocess.DEVNULL)
        primary["pid"] = testbed.stack.enter_context(restart).pid
        time.sleep(5)


def measure_board(testbed: Testbed) -> Iterator[Result]:
    """The board shows every user, follows changes, and is searched. Its thread is also blocked for
    100 of each 200 ms, as on a slow computer."""
    cluster, duration_s = testbed.cluster, testbed.arguments.duration_s / 2
    (path := testbed.directory / "roster.csv").write_bytes(build_roster(BOARD_USER_COUNT, 0))
    cluster.run_ctl("roster", "apply", str(path), "--create-users", "--create-channels")
    names = [user["name"] for user in cluster.run_ctl("user", "list") if user["name"] != USER]
    operations = (
        {"op": op, "user": name} for name in itertools.cycle(names) for op in ["mute", "unmute"]
    )
    voice = testbed.start_voice(testbed.open_page(BROWSER))
    voice.page.get_by_role("link", name="Board", exact=True).click()
    voice.page.evaluate(BLOCK_THREAD)

    def load_board() -> None:
        deadline = time.monotonic() + duration_s
        for text in itertools.cycle(["1", "", "2", ""]):
            voice.page.get_by_role("searchbox").fill(text)
            for operation in itertools.islice(operations, 15):
                if time.monotonic() > deadline:
                    return
                cluster.call_api("/v1/changes", {"operations": [operation]})

    for direction in [*DIRECTIONS] * testbed.arguments.repeat_count:
        result = testbed.measure_burst(voice, direction, duration_s, load_board)
        yield result | {
            "passed": is_audible(result)
            and result["missed_frames"] == result["browser_dropouts"] == 0
        }


def measure_emergency(testbed: Testbed) -> Iterator[Result]:
    """Times the button to the first 20 ms of the sender's tone. No cue has its frequency."""
    voice, sound = testbed.start_voice(testbed.open_page(BROWSER)), testbed.sound
    phasors = np.exp(2j * np.pi * 2400 * np.arange(SAMPLE_RATE * FRAME_MS // 1000) / SAMPLE_RATE)
    for _ in range(testbed.arguments.repeat_count):
        with sound.play_signals({NATIVE: np.resize(0.2 * phasors.real, 4 * SAMPLE_RATE)}):
            time.sleep(1)
            testbed.native.send_command("emergency")
            blocks = sound.record_loudspeaker(BROWSER, 2).reshape(-1, len(phasors))
        is_heard = abs(blocks @ phasors) / len(phasors) > 0.01
        delay_ms = FRAME_MS * (1 + int(np.append(is_heard, True).argmax()))
        yield {"delay_ms": delay_ms, "passed": delay_ms <= MAX_EMERGENCY_DELAY_MS}
        voice.click_button("Acknowledge")
        wait_until(lambda: not request_status(testbed.native)["is_talking"])


def measure_hidden_tabs(
    testbed: Testbed, start_count: int, burst_count: int, burst_s: float, pause_s: float
) -> Iterator[Result]:
    """A debugger would keep the tab visible and its timers fast, so it attaches last."""
    program = testbed.stack.enter_context(prepare_chromium(testbed.cluster))
    profile, environment = testbed.directory / "profile", testbed.sound.get_environment(BROWSER)
    with testbed.chromium.launch_persistent_context(
        profile, executable_path=program, env={**environment}
    ) as context:
        token = testbed.start_voice(context.new_page()).page.evaluate(
            "sessionStorage['quayvox-token']"
        )
    display = testbed.stack.enter_context(
        run_process("Xvfb", "-displayfd", "1", "-nolisten", "unix", stdout=subprocess.PIPE)
    )
    environment["DISPLAY"] = f":{int(display.stdout.readline() if display.stdout else '')}"
    command = [
        str(program),
        "--no-sandbox",
        "--use-fake-ui-for-media-stream",
        "--remote-debugging-port=0",
    ]
    command += [
        f"--user-data-dir={profile}",
        "about:blank",
        f"{testbed.cluster.url}/#token={token}",
    ]
    for _ in range(start_count):
        wait_until(lambda: testbed.cluster.call_api("/v1/status")["online_user_count"] == 1)
        with run_process(*command, env=environment, stderr=subprocess.DEVNULL):
            wait_until(lambda: testbed.cluster.call_api("/v1/status")["online_user_count"] == 2)
            for _ in range(burst_count):
                time.sleep(pause_s)
                testbed.native.send_command("press")
                result = testbed.play_speech([NATIVE, BROWSER], burst_s)
                testbed.native.send_command("release")
                yield result | {"passed": is_audible(result)}
            port = (profile / "DevToolsActivePort").read_text().split()[0]
            with testbed.chromium.connect_over_cdp(f"http://127.0.0.1:{port}") as browser:
                (page,) = (
                    page for page in browser.contexts[0].pages if page.url.startswith("https:")
                )
                states = page.evaluate(
                    "performance.getEntriesByType('visibility-state').map((item) => item.toJSON())"
                )
            shown_at_s = min(
                (state["startTime"] / 1000 for state in states if state["name"] == "visible"),
                default=np.inf,
            )
            if not states or shown_at_s < burst_count * (burst_s + pause_s):
                raise RuntimeError(f"the tab must stay hidden, got the states {states}")


MEASUREMENTS: dict[str, Callable[[Testbed], Iterator[Result]]] = {
    "link": measure_link,
    "page": measure_page,
    "tcp": measure_page,
    "crash": measure_crash,
    "board": measure_board,
    "alert": measure_emergency,
    "starts": lambda testbed: measure_hidden_tabs(
        testbed, START_COUNT, burst_count=1, burst_s=8, pause_s=1
    ),
    # Chromium treats a tab differently after 30 s of silence.
    "hour": lambda testbed: measure_hidden_tabs(testbed, 1, burst_count=30, burst_s=49, pause_s=70),
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--only", nargs="+", choices=MEASUREMENTS, default=[*MEASUREMENTS])
    parser.add_argument(
        "--duration-s", type=float, default=55, help="of one burst of `link` or `page`; at most 55"
    )
    parser.add_argument("--seed", type=int, default=0, help="of the links' losses and delays")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--headphones", action="store_true", help="turn echo cancellation off")
    arguments, has_passed = parser.parse_args(), True
    unshare_network()
    for name in arguments.only:
        with sync_playwright() as playwright, ExitStack() as stack:
            testbed = Testbed(stack, playwright.chromium, arguments, name)
            for result in MEASUREMENTS[name](testbed):
                print(json.dumps({"name": name, **result}), flush=True)
                has_passed &= result["passed"]
    sys.exit(not has_passed)


if __name__ == "__main__":
    main()
