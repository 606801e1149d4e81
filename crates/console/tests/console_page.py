"""Actions and locators that the tests share."""

from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from urllib.parse import urlsplit
from zoneinfo import ZoneInfo

from local_cluster import TIMEOUT_S
from playwright.sync_api import Locator, Page, Request, expect

PASSWORD = "correct-horse"
TIME_ZONE = "Europe/Copenhagen"
# That of `pointer.js`, and two of its sample intervals.
MOUSE_REACTION_MS = 1200
PHONE = {"viewport": {"width": 390, "height": 720}, "has_touch": True, "is_mobile": True}

expect.set_options(timeout=TIMEOUT_S * 1000)


def format_local_time(unix_time: float) -> str:
    """Returns the value of a `datetime-local` input, which omits zero seconds."""
    local_time = datetime.fromtimestamp(unix_time, ZoneInfo(TIME_ZONE))
    return f"{local_time:%Y-%m-%dT%H:%M:%S}".removesuffix(":00")


def get_center(locator: Locator) -> tuple[float, float]:
    box = locator.bounding_box()
    return box["x"] + box["width"] / 2, box["y"] + box["height"] / 2


@dataclass
class Crew:
    """Names that only one test uses. Both users start in `channel`; `other_channel` is empty."""

    suffix: str
    talker: str
    listener: str
    channel: str
    other_channel: str


class Console:
    def __init__(self, page: Page) -> None:
        self.page = page
        self.dialog = page.get_by_role("dialog").last
        self.last_change = page.locator(".changes li").first
        self.connection = page.locator("#connection")
        self.attention = page.locator(".attention")
        self.toolbar = page.get_by_role("toolbar")
        self.toast = page.locator(".toast")
        self.write_paths: list[str] = []
        page.on("request", lambda request: self.record_request(request))

    def record_request(self, request: Request) -> None:
        if request.method == "POST":
            self.write_paths.append(urlsplit(request.url).path)

    def freeze_clock(self) -> None:
        """Stops the pointer's timeouts from expiring, however slowly the test runs."""
        self.page.evaluate("() => { const time = performance.now(); performance.now = () => time }")

    def reload_with_throttled_timers(self) -> None:
        """Imitates Chromium's throttling of hidden pages, which Playwright turns off."""
        self.page.add_init_script("""
          for (const name of ["setTimeout", "setInterval"]) {
            const startTimer = window[name];
            window[name] = (callback, delayMs) => startTimer(callback, delayMs ? 60_000 : 0);
          }
        """)
        self.page.reload()

    def open_page(self, name: str) -> None:
        link = self.page.get_by_role("navigation").get_by_role("link", name=name)
        link.click()
        expect(link).to_have_attribute("aria-current", "page")

    def click_button(self, name: str) -> None:
        self.page.get_by_role("button", name=name, exact=True).click()

    def confirm_change(self) -> None:
        """The page discards a prompt click if this button has covered the one that was clicked."""
        button = self.page.get_by_role("button", name="Change anyway")
        button.hover()
        self.page.wait_for_timeout(MOUSE_REACTION_MS)
        button.click()

    def submit_dialog(self, **values: str) -> None:
        """`values` maps the names of inputs to their text."""
        for name, value in values.items():
            self.dialog.locator(f"[name={name}]").fill(value)
        self.dialog.locator("button.primary").click()

    def submit_sign_in(self, name: str, password: str = PASSWORD) -> None:
        self.page.get_by_label("Name").fill(name)
        self.page.get_by_label("Password").fill(password)
        self.click_button("Sign in")

    def find_region(self, name: str) -> Locator:
        return self.page.get_by_role("region", name=name, exact=True)

    def find_member(self, channel: str, user: str) -> Locator:
        return self.find_region(channel).locator(".member", has_text=user)

    def find_row(self, text: str) -> Locator:
        return self.page.get_by_role("row").filter(has_text=text)

    def search_board(self, text: str) -> None:
        self.page.get_by_role("searchbox").fill(text)

    def move_selection(self, channel: str) -> None:
        self.click_button("Move")
        self.submit_dialog(name=channel)

    def expect_change(self, summary: str, state: str = "In effect") -> None:
        expect(self.last_change).to_contain_text(summary)
        expect(self.last_change).to_contain_text(state)

    def preview_roster(self, content: bytes, name: str = "roster.csv") -> None:
        self.page.get_by_label("CSV or XLSX file").set_input_files(
            {"name": name, "mimeType": "application/octet-stream", "buffer": content}
        )
        self.click_button("Preview")

    def download_file(self, button_name: str) -> bytes:
        with self.page.expect_download() as download:
            self.click_button(button_name)
        return Path(download.value.path()).read_bytes()
