"""The targets of each scenario, and how each figure is read from a report."""

import statistics
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Literal

Report = dict[str, Any]
Bound = Literal["at least", "at most"]

MAX_GROWTH_RATIO = 1.1
# The audit record and key of one change, from docs/development/control.md.
RETAINED_BYTES_PER_CHANGE = 100


@dataclass(frozen=True)
class Target:
    """A limit on one figure of a run. A figure with no `bound` is only shown."""

    label: str
    read_figure: Callable[[Report], float | None]
    bound: Bound | None = None
    limit: float = 0

    def is_met_by(self, figure: float) -> bool:
        """Return whether `figure` is within the limit."""
        if self.bound is None:
            return True
        return figure >= self.limit if self.bound == "at least" else figure <= self.limit

    def format_limit(self) -> str:
        """Return the limit as text."""
        return f"{self.bound} {self.limit:g}" if self.bound else "none"


@dataclass(frozen=True)
class Suite:
    """The runs of one scenario. The default suites take minutes on one 8-core machine."""

    targets: list[Target]
    seed_count: int = 3
    is_default: bool = True
    is_always_simulated: bool = False
    is_always_real: bool = False


def read_field(report: Report, path: str) -> float | None:
    """Return the field at the dotted `path`, or None if it has no samples."""
    value: Any = report
    for key in path.split("."):
        value = None if value is None else value[key]
    return None if value is None else float(value)


def limit_field(path: str, bound: Bound | None = None, limit: float = 0) -> Target:
    """Return a target for the report field at the dotted `path`."""
    return Target(f"`{path}`", lambda report: read_field(report, path), bound, limit)


def limit_on_time(limit: float, *keys: str) -> list[Target]:
    """Return a lower limit for each of the `keys` of `on_time_percent`."""
    return [limit_field(f"on_time_percent.{key}", "at least", limit) for key in keys]


def limit_events(label: str, is_match: Callable[[Report], bool], path: str, limit: float) -> Target:
    """Return an upper limit for the field at `path` of each event that `is_match` accepts."""

    def read_maximum(report: Report) -> float | None:
        figures = [read_field(event, path) for event in report["events"] if is_match(event)]
        return None if None in figures else max(filter(None, figures), default=0)

    return Target(f"`{path}`, {label}", read_maximum, "at most", limit)


def limit_gap(quantile: str, limit_ms: float) -> Target:
    """Return an upper limit for the gap at each relay fault."""
    path = f"gap_ms.{quantile}"
    return limit_events("worst event", lambda event: "relay" in event["action"], path, limit_ms)


def limit_control_outage(label: str, times_s: set[float], path: str, limit_ms: float) -> Target:
    """Return an upper limit for the events that start at `times_s`."""
    return limit_events(label, lambda event: event["at_s"] in times_s, path, limit_ms)


def read_usage_samples(report: Report, role: str, key: str) -> list[float]:
    """Return the greatest value of `key` among the nodes of `role`, for each sample of a run."""
    return [float(entry[role][key] or 0) for entry in report["server_timeline"]]


def compute_growth_ratio(samples: list[float]) -> float:
    """Return the peak of the last third of `samples` over that of the middle third."""
    third = len(samples) // 3
    return max(samples[-third:]) / max(samples[third:-third])


def limit_growth(role: str, key: str) -> Target:
    """Return a limit on the peak of a run's last third, relative to that of its middle third."""

    def read_ratio(report: Report) -> float:
        return compute_growth_ratio(read_usage_samples(report, role, key))

    return Target(
        f"{role} `{key}`, last third over middle third", read_ratio, "at most", MAX_GROWTH_RATIO
    )


def read_control_bytes_per_change(report: Report) -> float:
    """Return the control disks' growth after a run's first third, for evenly spaced changes."""
    samples = read_usage_samples(report, "control", "disk_mb")
    third = len(samples) // 3
    change_count = int(report["changes"]["acknowledged"]) * (1 - third / len(samples))
    return (max(samples) - max(samples[:third])) * 1e6 / change_count


def limit_disk_use(role: str, limit_mb: float) -> Target:
    """Return a limit on the disk use of any node of `role`, at any time of a run."""

    def read_peak(report: Report) -> float:
        return max(read_usage_samples(report, role, "disk_mb"))

    return Target(f"{role} `disk_mb`, peak", read_peak, "at most", limit_mb)


def split_hours(report: Report) -> list[list[Report]]:
    """Return the timeline entries of each hour of a run."""
    hours: dict[int, list[Report]] = {}
    for entry in report["timeline"]:
        hours.setdefault(entry["at_s"] // 3600, []).append(entry)
    return list(hours.values())


def read_worst_hour(report: Report) -> float:
    """Return the lowest on-time percentage of any hour."""
    return min(
        statistics.fmean(
            [entry["on_time_percent"] for entry in hour], [entry["pair_count"] for entry in hour]
        )
        for hour in split_hours(report)
    )


def read_delay_change(report: Report) -> float:
    """Return how far the last hour's median delay is from the first hour's, in milliseconds."""
    first, *_, last = (
        statistics.median(float(entry["delay_p50_ms"]) for entry in hour)
        for hour in split_hours(report)
    )
    return abs(last - first)


def limit_group(name: str, key: str, limit: float, bound: Bound = "at least") -> Target:
    """Return a limit for `key` of the channel group `name`."""

    def read_figure(report: Report) -> float | None:
        return read_field(next(group for group in report["groups"] if group["name"] == name), key)

    return Target(f"`{key}`, group {name}", read_figure, bound, limit)


def limit_each_second(from_s: int, limit: float) -> Target:
    """Return a lower limit for the on-time percentage of each second from `from_s` on."""

    def read_minimum(report: Report) -> float:
        return min(float(entry["on_time_percent"] or 0) for entry in report["timeline"][from_s:])

    return Target(f"worst second from {from_s} s", read_minimum, "at least", limit)


NO_FALSE_ALARM = limit_field("false_alarm_count", "at most", 0)
COMMON_TARGETS = [
    Target("violations", lambda report: sum(report["violations"].values()), "at most", 0)
]
RELAY_CPU = limit_field("relay_cpu_us_per_pair")
FAILOVER_TARGETS = [*limit_on_time(99.8, "all"), limit_gap("p99", 60), limit_gap("max", 200)]
SLOW_LINE = "{at_s=15,action='set_network',link='wan',capacity_mbit_s=0.6,for_s=20}"
CRASH_AND_RESTART = "{at_s=10,action='kill_relay',site=0,for_s=8}"

# A name is that of a scenario file, followed by "+KEY=VALUE" for each key that the suite replaces.
SUITES = {
    "peak": Suite(
        [
            *limit_on_time(99.9, "on_site", "cross_site", "worst_group", "worst_site"),
            *limit_on_time(99.9, "first_frame", "last_frame"),
            *limit_on_time(99.5, "listener_p1"),
            *limit_on_time(99.99, "all"),
            limit_field("datagrams_per_pair", "at most", 1.4),
            NO_FALSE_ALARM,
            RELAY_CPU,
        ]
    ),
    "peak+population.device_delay_ms=10": Suite(limit_on_time(99, "on_site")),
    "peak-clean": Suite(
        [
            *limit_on_time(99.99, "all"),
            limit_field("delay_ms.on_site.p50", "at most", 51),
            limit_field("datagrams_per_pair", "at most", 1.1),
        ]
    ),
    "shift-change": Suite(
        [
            *limit_on_time(99.8, "all"),
            limit_field("changes.ack_ms.p99", "at most", 150),
            limit_field("changes.effect_ms.p99", "at most", 150),
        ]
    ),
    "relay-faults": Suite(FAILOVER_TARGETS, seed_count=5),
    "dispatch-failover": Suite(FAILOVER_TARGETS),
    "slow-relay": Suite([*limit_on_time(99, "worst_site"), limit_gap("max", 500)]),
    "drain-crash": Suite([limit_field("silence_ms.max", "at most", 200)]),
    "sweep+network.wifi.delay_median_ms=5+network.wifi.delay_p99_ms=40": Suite(
        limit_on_time(99, "all")
    ),
    "sweep+network.wifi.loss_percent=0.5": Suite(limit_on_time(99.99, "all")),
    "bursty-wifi": Suite(
        [
            *limit_on_time(93.9, "on_site"),
            limit_field("failover_count", "at most", 10),
            limit_field("roam_recovery_ms.p95", "at most", 100),
        ]
    ),
    "dual-link": Suite(
        [
            *limit_on_time(99.8, "on_site"),
            limit_field("cellular_datagrams_per_pair", "at most", 1.3),
            NO_FALSE_ALARM,
        ]
    ),
    "dual-link+network.cellular.delay_median_ms=15+network.cellular.delay_p99_ms=40": Suite(
        limit_on_time(98, "on_site")
    ),
    "peak-clean+network.cellular={loss_percent=0.5,delay_median_ms=7,delay_p99_ms=18}": Suite(
        [*limit_on_time(99.99, "all"), limit_field("cellular_datagrams_per_pair", "at most", 0.05)]
    ),
    "control-faults": Suite(
        [
            *limit_on_time(99.8, "all"),
            limit_control_outage("leader crash", {5, 24}, "ack_after_start_ms", 1500),
            limit_control_outage("majority's return", {35, 85}, "ack_after_end_ms", 3000),
        ],
        seed_count=5,
    ),
    "cell-crews": Suite(limit_on_time(99, "all")),
    f"cell-flood+duration_s=60+events=[{CRASH_AND_RESTART}]": Suite([limit_gap("p99", 60)]),
    "cell-dispatch": Suite(limit_on_time(99, "all")),
    "cell-crews-lossy": Suite(limit_on_time(99, "all")),
    "cell-dispatch-lossy": Suite(limit_on_time(99, "all")),
    "cell-hidden": Suite([*limit_on_time(99, "all"), NO_FALSE_ALARM]),
    "cell-lifts": Suite([*limit_on_time(99, "all"), NO_FALSE_ALARM]),
    "cell-power-save": Suite(limit_on_time(99.9, "all", "first_frame")),
    "cell-flood": Suite([limit_each_second(13, 99)]),
    "cell-overload": Suite(
        [
            limit_field("played_percent", "at least", 99),
            limit_field("delay_ms.on_site.p99", "at most", 150),
            limit_group("lift", "on_time_percent", 99),
        ]
    ),
    "peak-cells": Suite([*limit_on_time(99.9, "all"), limit_gap("p99", 60)]),
    "wan-limited": Suite([*limit_on_time(99, "cross_site"), *limit_on_time(99.9, "on_site")]),
    "wan-limited+network.wan.capacity_mbit_s=0.6": Suite(
        [
            *(limit_group(name, "on_time_percent", 99) for name in ("lift", "all_call")),
            *limit_on_time(50, "cross_site"),
            *limit_on_time(99.9, "on_site"),
            limit_field("shed_bursts.count", "at least", 1),
            limit_field("shed_bursts.uncued_count", "at most", 0),
        ]
    ),
    f"wan-limited+network.wan.capacity_mbit_s=0+events=[{SLOW_LINE}]": Suite(
        [limit_each_second(37, 99.9)]
    ),
    "wan-transfers": Suite(
        [
            *limit_on_time(99.9, "all"),
            limit_field("changes.refused", "at most", 0),
            limit_field("changes.ack_ms.max", "at most", 60_000),
            limit_field("election_count", "at most", 0),
            limit_field("node_recovery_ms.max", "at most", 60_000),
            limit_field("changes.batch_ms.max", "at most", 60_000),
            limit_field("changes.all_mute_ms.max", "at most", 1000),
        ]
    ),
    "wan-fallback+network.wan.capacity_mbit_s=0": Suite(
        [limit_field("silence_ms.max", "at most", 1000)]
    ),
    "wan-fallback": Suite(
        [
            limit_group("lift", "played_percent", 97),
            limit_group("lift", "silence_ms.max", 1000, "at most"),
            limit_group("team", "played_percent", 60),
        ]
    ),
    "wan-detour": Suite(
        [
            limit_field("played_percent", "at least", 99),
            limit_field("silence_ms.max", "at most", 1000),
            limit_field("changes.mute_ms.max", "at most", 1000),
            limit_field("emergency_ms.max", "at most", 1000),
            limit_each_second(37, 99.9),
        ]
    ),
    "maintenance": Suite(limit_on_time(99.9, "all")),
    "full-shift": Suite(
        [
            Target("on-time percentage, worst hour", read_worst_hour, "at least", 99.9),
            Target("median delay, change over the run (ms)", read_delay_change, "at most", 2),
        ],
        is_default=False,
        is_always_simulated=True,
    ),
    # With no loss and no fault, only drift can drop a frame.
    "full-shift+events=[]+network={wifi={delay_median_ms=2,delay_p99_ms=4}}": Suite(
        limit_on_time(100, "all"), seed_count=1, is_default=False, is_always_simulated=True
    ),
    "ten-times": Suite(
        [
            *limit_on_time(99.8, "worst_group"),
            *limit_on_time(99.5, "worst_site"),
            limit_gap("p99", 60),
            limit_field("changes.effect_ms.p99", "at most", 200),
            RELAY_CPU,
        ],
        seed_count=1,
        is_default=False,
    ),
    "thousand-nodes": Suite(
        [*limit_on_time(99.8, "all"), RELAY_CPU], seed_count=1, is_default=False
    ),
    "thousand-nodes+cluster.active_relays_per_site=25": Suite(
        limit_on_time(99.9, "all"), seed_count=1, is_default=False
    ),
    "spare-takeover": Suite([limit_gap("max", 1000)]),
    "soak": Suite(
        [
            *(limit_growth("relay", key) for key in ("rss_mb", "disk_mb", "descriptor_count")),
            *(limit_growth("control", key) for key in ("rss_mb", "descriptor_count")),
            # An hour reaches no retention limit. `measure_growth.py` checks the sizes past them.
            Target(
                "control disk, bytes per change",
                read_control_bytes_per_change,
                "at most",
                RETAINED_BYTES_PER_CHANGE * MAX_GROWTH_RATIO,
            ),
            limit_disk_use("relay", 1.65),
            limit_disk_use("control", 3.1),
        ],
        seed_count=1,
        is_default=False,
    ),
}
