"""Times the console's features in the page, in the API and in `quayvox ctl`."""

import statistics
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from local_cluster import Cluster
from playwright.sync_api import Browser, Page

REPEAT_COUNT = 3
PRESS_COUNT = 10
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

FRAME_TIMER = """async (durationMs) => {
  const times = [performance.now()];
  while (times.at(-1) - times[0] < durationMs) times.push(await waitForPaint("body"));
  return times.slice(1).map((time, index) => time - times[index]);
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

    def measure_frames(self, page: Page, duration_s: float) -> None:
        """The time between two frames bounds the page's reaction to a click."""
        for interval_ms in page.evaluate(FRAME_TIMER, duration_s * 1000):
            self.record_sample("frame_ms", interval_ms)

    def measure_mute(self) -> None:
        """Times another dispatcher's request, until the frame that shows its result."""
        name = "0 mute probe"
        self.cluster.apply_operations(
            {"op": "add_channel", "name": name},
            {"op": "add_user", "name": name},
            {"op": "join", "user": name, "channel": name},
        )
        with self.open_board() as page:
            page.locator("[type=search]").fill(name)
            for operation, state in PRESS_COUNT * [("mute", ":is"), ("unmute", ":not")]:
                page.evaluate(
                    "(selector) => { window.muteTime = waitForPaint(selector).then(Date.now) }",
                    f'[aria-label="{name}"] .member{state}([data-state*=muted])',
                )
                request_time_ms = time.time() * 1000
                body = {"operations": [{"op": operation, "user": name}]}
                self.cluster.call_api("/v1/changes", body)
                self.record_sample("mute_request_ms", time.time() * 1000 - request_time_ms)
                self.record_sample("mute_shown_ms", page.evaluate("muteTime") - request_time_ms)
                time.sleep(0.13)
            page.locator("[type=search]").fill("")
            self.measure_frames(page, duration_s=5)

    def measure_group_acknowledgement(self, page: Page) -> None:
        page.get_by_role("button", name="Acknowledge all").first.click()
        selector = '.attention [aria-label^="acknowledged at"]'
        (closed_ms,) = self.time_click(
            page, "Acknowledge all", f"body:not(:has(dialog)) {selector}"
        )
        self.record_sample("group_acknowledgement_ms", closed_ms)

    def time_click(self, page: Page, label: str, *selectors: str) -> list[float]:
        """Returns the milliseconds from the click to the frame that shows each of `selectors`."""
        button = page.get_by_role("button", name=label, exact=True).first
        return list(button.evaluate(CLICK_TIMER, selectors))

    def time_change(self, page: Page, label: str, name: str) -> None:
        """Times the acknowledgement, and from there the effect; or else the failure."""
        badge = ".changes li:first-child :is(.danger, .warning, .success{})"
        answer, end = badge.format(", .accent"), badge.format("")
        answer_ms, end_ms = self.time_click(page, label, answer, end)
        outcome = page.locator(end).inner_text().lower().replace(" ", "_")
        if outcome == "in_effect":
            self.record_sample(f"{name}_acknowledgement_ms", answer_ms)
            self.record_sample(f"{name}_effect_ms", end_ms - answer_ms)
        else:
            self.record_sample(f"{name}_{outcome}_ms", answer_ms)
        if outcome == "outcome_unknown" and label != "Retry":
            self.time_change(page, "Retry", name)

    def measure_roster(self, user_count: int, offset: int) -> None:
        """Previews and applies a roster. Each `offset` puts every user in another channel."""
        with self.open_board() as page:
            page.locator("nav a", has_text="Rosters").click()
            content = build_roster(user_count, offset)
            page.locator("[type=file]").set_input_files(
                {"name": "roster.csv", "mimeType": "text/csv", "buffer": content}
            )
            page.get_by_label("Create unknown channels").check()
            for _ in range(REPEAT_COUNT):
                self.record_sample(
                    "roster_preview_ms",
                    *self.time_click(page, "Preview", "[aria-label=Import] table"),
                )
            self.time_change(page, "Apply now", "roster")
            if page.locator("button", has_text="Apply other rows").count():
                self.time_change(page, "Apply other rows", "roster")

    def measure_other_pages(self) -> None:
        with self.open_board() as page:
            page.locator(".member").first.click()
            self.time_change(page, "Mute", "mute")
            self.time_change(page, "Undo", "undo")
            for name, selector in [("Cluster", "figure"), ("Access", "td"), ("Audit", "td")]:
                timer = page.locator("nav a", has_text=name).evaluate
                (elapsed_ms,) = timer(CLICK_TIMER, [f".{name.lower()} {selector}"])
                self.record_sample(f"{name.lower()}_page_ms", elapsed_ms)
            page.get_by_label("Talker").fill("user-1")
            page.get_by_label("Listener").fill("user-2")
            self.record_sample("explain_ms", *self.time_click(page, "Explain", "main .row .badge"))

    def time_call(self, name: str, call: Callable[[], object]) -> None:
        start_time = time.monotonic()
        call()
        self.record_sample(name, (time.monotonic() - start_time) * 1000)

    def measure_api_and_ctl(self, user_count: int, offset: int, past_time: str) -> None:
        cluster = self.cluster
        roster, output = build_roster(user_count, offset), cluster.directory / "output"
        (path := cluster.directory / "roster.csv").write_bytes(roster)
        explain = "/v1/explain?talker=user-1&listener=user-2"
        for name, url, command in [
            ("preview", "/v1/rosters/preview", f"roster preview {path}"),
            ("export_csv", "/v1/rosters/export?format=csv", f"roster export --output {output}.csv"),
            ("export_xlsx", "/v1/rosters/export", f"roster export --output {output}.xlsx"),
            ("audit_search", "/v1/changes?search=user-812", "audit --search user-812"),
            ("audit_export", "/v1/audit.csv", f"audit --output {output}"),
            ("explain", explain, "explain user-1 user-2"),
            ("explain_at", f"{explain}&at={past_time}", f"explain user-1 user-2 --at {past_time}"),
            ("status", "/v1/status", "status"),
        ]:
            body = roster if name == "preview" else None
            self.time_call(f"api_{name}_ms", partial(cluster.fetch_bytes, url, body))
            self.time_call(f"ctl_{name}_ms", partial(cluster.capture_ctl_output, *command.split()))
        self.time_call(
            "ctl_apply_ms", lambda: cluster.run_ctl("roster", "apply", str(path), "--wait")
        )


def build_roster(user_count: int, offset: int) -> bytes:
    # Four of the scenario's channels are dispatch channels.
    team_count = user_count // USERS_PER_CHANNEL - 4
    rows = (
        f"user-{index + 1};team-{(index // 4 + offset) % team_count + 1}"
        for index in range(user_count)
    )
    return "\n".join(["Name;Channel", *rows]).encode()
