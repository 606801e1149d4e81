"""Measures the console in Chromium, and prints one JSON object. QUAYVOX is the binary's path.

shift-change   latencies under the load of scenarios/shift-change.toml
talker         the time to show a real headset's talker under that load, with no WAN model
streams COUNT  that scenario's on-time share with COUNT open consoles
idle COUNT     latencies with COUNT users and no voice load, to compare sizes
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
import threading
import time
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any

from console_support import (
    QUAYVOX,
    REPOSITORY,
    Cluster,
    launch_browser,
    run_cluster,
    run_process,
    wait_until,
)
from playwright.sync_api import Browser, Page

SCENARIO = REPOSITORY / "scenarios/shift-change.toml"
REPEAT_COUNT = 3
PRESS_COUNT = 20
# The last unmute follows the end of the events by its `for_s` and the warm-up.
SETTLING_S = 7
ROSTER_PHASE_S = SETTLING_S + 20
USERS_PER_CHANNEL = 15
# Resolves to the page's clock after the first frame that shows `selector`.
PAINT_TIMER = """
window.waitForPaint = (selector) => new Promise((resolve, reject) => {
  setTimeout(() => reject(new Error(selector + document.body.innerText.slice(-500))), 3e4);
  const check = () => document.querySelector(selector)
    ? setTimeout(() => resolve(performance.now())) : requestAnimationFrame(check);
  requestAnimationFrame(check);
});
"""
SEARCH_TIMER = """async (input, text) => {
  const start = performance.now();
  input.value = text;
  input.dispatchEvent(new Event("input", { bubbles: true }));
  return await waitForPaint("body") - start;
}"""
CLICK_TIMER = """async (button, selectors) => {
  const start = performance.now();
  button.click();
  return (await Promise.all(selectors.map(waitForPaint))).map((time) => time - start);
}"""


class Benchmark:
    def __init__(self, cluster: Cluster, browser: Browser) -> None:
        self.cluster = cluster
        self.browser = browser
        self.samples: dict[str, list[float]] = {}

    def record_sample(self, name: str, value: float) -> None:
        self.samples.setdefault(name, []).append(value)

    def summarize_samples(self) -> dict[str, Any]:
        return {
            name: {"median": round(statistics.median(values)), "max": round(max(values))}
            for name, values in self.samples.items()
        }

    def open_board(self) -> Page:
        """Each page has an empty cache and a new TLS connection."""
        page = self.browser.new_page(
            ignore_https_errors=True, viewport={"width": 1440, "height": 900}
        )
        page.add_init_script(PAINT_TIMER + 'window.boardTime = waitForPaint(".member");')
        page.goto(f"{self.cluster.url}/#token={self.cluster.token}")
        self.record_sample("board_ms", page.evaluate("boardTime"))
        return page

    def measure_board(self) -> None:
        for _ in range(REPEAT_COUNT - 1):
            self.open_board().close()
        with self.open_board() as page:
            search = page.locator("[type=search]")
            for text in ["user-8123", "team-41", "absent"]:
                for length in range(1, len(text) + 1):
                    self.record_sample("search_ms", search.evaluate(SEARCH_TIMER, text[:length]))

    def measure_talker(self) -> None:
        """Times a real headset, from its button to the frame that shows it talking."""
        name, site = "0 probe", self.cluster.nodes[-1]["site"]
        self.cluster.apply_operations(
            {"op": "add_channel", "name": name},
            {"op": "add_user", "name": name, "site": site},
            {"op": "join", "user": name, "channel": name},
        )
        selector = f'[aria-label="{name}"] [data-state*=talking]'
        with self.cluster.run_headset(name) as headset, self.open_board() as page:
            for _ in range(PRESS_COUNT):
                page.evaluate(
                    "(selector) => { window.talkTime = waitForPaint(selector).then(Date.now) }",
                    selector,
                )
                press_time_ms = time.time() * 1000
                headset.send_command("press")
                self.record_sample("talker_ms", page.evaluate("talkTime") - press_time_ms)
                headset.send_command("release")
                page.locator(selector).wait_for(state="detached")

    def measure_roster(self, user_count: int, offset: int, should_apply: bool) -> None:
        """Each `offset` puts every user in another channel."""
        with self.open_board() as page:
            page.locator("nav a", has_text="Rosters").click()
            page.locator("[type=file]").set_input_files(
                {
                    "name": "roster.csv",
                    "mimeType": "text/csv",
                    "buffer": build_roster(user_count, offset),
                }
            )
            (preview_ms,) = page.get_by_text("Preview").evaluate(CLICK_TIMER, ["table"])
            self.record_sample("roster_preview_ms", preview_ms)
            if should_apply:
                selectors = [".changes :is(.accent, .success)", ".changes .success"]
                acknowledged_ms, effect_ms = page.get_by_text("Apply now").evaluate(
                    CLICK_TIMER, selectors
                )
                self.record_sample("roster_acknowledgement_ms", acknowledged_ms)
                self.record_sample("roster_effect_ms", effect_ms - acknowledged_ms)


def build_roster(user_count: int, offset: int) -> bytes:
    # Four of the scenario's channels are dispatch channels.
    team_count = user_count // USERS_PER_CHANNEL - 4
    rows = (
        f"user-{index + 1};team-{(index // 4 + offset) % team_count + 1}"
        for index in range(user_count)
    )
    return "\n".join(["Name;Channel", *rows]).encode()


@contextmanager
def run_shift_change(
    directory: Path, time_scale: float, extra_s: int, cluster: Cluster | None = None
) -> Iterator[tuple[Cluster, float]]:
    """Yields the cluster, and the time at which the scenario's events end."""
    scenario = tomllib.loads(SCENARIO.read_text())
    duration_s = round(scenario["duration_s"] * time_scale)
    options = [f"--set=duration_s={duration_s + extra_s}"] + [
        f"--set=events.{index}.{key}={round(event[key] * time_scale)}"
        for index, event in enumerate(scenario["events"])
        for key in ["at_s", "over_s", "count"]
    ]
    options += [f"--write-cluster={directory}/cluster.json", f"--report={directory}/report.json"]
    path = SCENARIO
    if cluster:
        path = directory / "scenario.toml"
        path.write_text(re.sub(r"\[network\.wan\][^[]*", "", SCENARIO.read_text()))
        options.append(f"--cluster={cluster.directory}/cluster.json")
    with run_process(QUAYVOX, "loadtest", path, *options, stdout=subprocess.DEVNULL) as process:
        wait_until(lambda: (directory / "cluster.json").exists() or process.poll(), timeout_s=120)
        yield Cluster(directory), time.monotonic() + duration_s
        process.wait()


def measure_shift_change(directory: Path, time_scale: float) -> dict[str, Any]:
    user_count = tomllib.loads(SCENARIO.read_text())["population"]["enrolled_users"]
    with (
        launch_browser() as browser,
        run_shift_change(directory, time_scale, ROSTER_PHASE_S) as (cluster, end_time),
    ):
        benchmark = Benchmark(cluster, browser)
        benchmark.measure_board()
        for offset in range(REPEAT_COUNT):
            benchmark.measure_roster(user_count, offset, should_apply=False)
        # A roster that moves everyone conflicts with any concurrent move, so it follows the last.
        time.sleep(max(0, end_time + SETTLING_S - time.monotonic()))
        for offset in range(REPEAT_COUNT):
            benchmark.measure_roster(user_count, offset, should_apply=True)
        online_count = cluster.call_api("/v1/status")["online_user_count"]
    return {**benchmark.summarize_samples(), "final_online_user_count": online_count}


def measure_loaded_talker(directory: Path, time_scale: float) -> dict[str, Any]:
    """Uses a `quayvox dev` cluster, because the load test's WAN proxy drops other headsets."""
    with (
        launch_browser() as browser,
        run_cluster(directory / "cluster", "--sites=4", "--control-nodes=5") as cluster,
        run_shift_change(directory, time_scale, 1, cluster) as (_, end_time),
    ):
        benchmark = Benchmark(cluster, browser)
        benchmark.measure_talker()
        return {**benchmark.summarize_samples(), "ended_under_load": time.monotonic() < end_time}


def measure_idle(directory: Path, user_count: int) -> dict[str, Any]:
    with run_cluster(directory / "cluster") as cluster, launch_browser() as browser:
        path = directory / "roster.csv"
        path.write_bytes(build_roster(user_count, REPEAT_COUNT))
        cluster.run_ctl("roster", "apply", str(path), "--create-users", "--create-channels")
        benchmark = Benchmark(cluster, browser)
        benchmark.measure_board()
        for offset in range(REPEAT_COUNT):
            benchmark.measure_roster(user_count, offset, should_apply=True)
        with cluster.open_request("/v1/board") as stream:
            return {**benchmark.summarize_samples(), "snapshot_bytes": len(stream.readline())}


def measure_streams(directory: Path, time_scale: float, stream_count: int) -> dict[str, Any]:
    """Sends each console's requests without a browser, which would run on another machine."""
    byte_counts: list[int] = []

    def follow_stream() -> None:
        with suppress(OSError, HTTPException), cluster.open_request("/v1/board") as stream:
            byte_count, poll_time = 0, 0.0
            for line in stream:
                byte_count += len(line)
                if time.monotonic() > end_time:
                    return byte_counts.append(byte_count)
                if time.monotonic() > poll_time:
                    cluster.call_api("/v1/schedules")
                    poll_time = time.monotonic() + 3

    with run_shift_change(directory, time_scale, extra_s=3) as (cluster, end_time):
        for _ in range(stream_count):
            threading.Thread(target=follow_stream, daemon=True).start()
    report = json.loads((directory / "report.json").read_bytes())
    return {
        **{key: report[key] for key in ["valid", "on_time_percent", "harness"]},
        "unbroken_stream_count": len(byte_counts),
        "bytes_per_stream": max(byte_counts, default=0),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("mode", choices=["shift-change", "talker", "streams", "idle"])
    parser.add_argument("count", type=int, nargs="?", default=0)
    parser.add_argument(
        "--time-scale", type=float, default=1, help="shortens the scenario, at the same event rates"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        if arguments.mode == "idle":
            result = measure_idle(Path(directory), arguments.count or 9000)
        elif arguments.mode == "talker":
            result = measure_loaded_talker(Path(directory), arguments.time_scale)
        elif arguments.mode == "streams":
            result = measure_streams(Path(directory), arguments.time_scale, arguments.count)
        else:
            result = measure_shift_change(Path(directory), arguments.time_scale)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
