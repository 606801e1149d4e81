"""Estimates the on-time share that a scenario's links allow, by Monte Carlo.

The ideal system sends a copy of each frame every millisecond on each hop, forwards the first that
arrives, and needs no jitter buffer.
"""

import math
import random
from dataclasses import dataclass

CODEC_DELAY_MS = 26.5
COPY_INTERVAL_MS = 1.0
SAMPLE_COUNT = 100_000
STANDARD_NORMAL_P99 = 2.326348


@dataclass(frozen=True)
class Link:
    """The keys of a `[network.wifi]` or `[network.wan]` table."""

    loss_percent: float = 0.0
    loss_burst_ms: float = 0.0
    delay_median_ms: float = 0.0
    delay_p99_ms: float = 0.0
    late_percent: float = 0.0
    late_extra_ms: tuple[float, float] = (0.0, 0.0)
    duplicate_percent: float = 0.0

    def draw_delay_ms(self, rng: random.Random) -> float:
        """Return the delay of one packet that is not lost."""
        delay_ms = self.delay_median_ms
        if self.delay_p99_ms > delay_ms > 0:
            sigma = math.log(self.delay_p99_ms / delay_ms) / STANDARD_NORMAL_P99
            delay_ms *= rng.lognormvariate(0, sigma)
        if 100 * rng.random() < self.late_percent:
            delay_ms += rng.uniform(*self.late_extra_ms)
        return delay_ms

    def draw_first_arrival_ms(self, rng: random.Random, timeout_ms: float) -> float:
        """Return the time until the first copy arrives, or `timeout_ms` if that is earlier."""
        sent_ms, arrival_ms = 0.0, timeout_ms
        independent_loss_percent = 0.0 if self.loss_burst_ms else self.loss_percent
        if self.loss_burst_ms and 100 * rng.random() < self.loss_percent:
            sent_ms = rng.expovariate(1 / self.loss_burst_ms)
        while sent_ms < arrival_ms:
            if 100 * rng.random() >= independent_loss_percent:
                arrival_ms = min(arrival_ms, sent_ms + self.draw_delay_ms(rng))
            sent_ms += COPY_INTERVAL_MS
        return arrival_ms


def estimate_limit_percent(hops: list[Link], deadline_ms: float, device_delay_ms: float) -> float:
    """Return the share of frames that can cross `hops` and be heard within `deadline_ms`."""
    rng = random.Random(1)
    budget_ms = deadline_ms - CODEC_DELAY_MS - device_delay_ms
    on_time_count = sum(
        sum(hop.draw_first_arrival_ms(rng, deadline_ms) for hop in hops) <= budget_ms
        for _ in range(SAMPLE_COUNT)
    )
    return 100 * on_time_count / SAMPLE_COUNT
