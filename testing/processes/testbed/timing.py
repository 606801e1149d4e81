"""Polling, and the time format of `ctl`."""

import time
from datetime import UTC, datetime


def wait_until(condition, timeout_s=30.0, interval_s=0.05):
    """Returns the first truthy result of `condition`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(interval_s)
    return None


def require(condition, description, timeout_s=30.0):
    """Like `wait_until`, but a timeout fails the set-up."""
    result = wait_until(condition, timeout_s)
    assert result, f"timeout of {timeout_s} s while waiting for {description}"
    return result


def format_time(unix_s):
    return datetime.fromtimestamp(unix_s, UTC).isoformat(timespec="milliseconds")


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()
