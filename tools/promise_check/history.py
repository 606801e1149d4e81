"""What the clients sent and received. Times are Unix seconds."""

from dataclasses import dataclass, field
from typing import Any, Literal

Json = dict[str, Any]
Outcome = Literal["acknowledged", "invalid", "refused", "unknown"]

# The first talker's routes never change, so that each gap in its audio is an outage.
TALKERS = [f"talker-{index}" for index in range(4)]
LISTENERS = [f"listener-{index}" for index in range(4)]
REVOKED_LISTENER = LISTENERS[-1]
SIGNALLER = "signaller"
# Its input pipe never gets a sample.
FAULTY_MEMBER = "faulty-member"
DISPATCHER = "dispatcher"
# It starts only after a change, so its own gate cannot enforce that change.
LATE_LISTENER = "late-listener"
CHANNELS = ["crew-0", "crew-1"]
PRIORITY_CHANNEL = "all-call"
LOST_DISK_STATES = ("stale", "empty", "corrupt")


@dataclass
class Write:
    """One attempt of a routing change."""

    key: str
    operations: list[Json]
    start: float
    end: float
    outcome: Outcome
    version: int = 0
    expected_version: int | None = None
    is_in_effect: bool = False
    uses_ctl: bool = False
    uses_revoked_token: bool = False
    # An invalid outcome that is the key's final result.
    is_rejected: bool = False
    # If set, the request is an undo, and `operations` is the inverse that the client expects.
    undone_version: int | None = None


@dataclass
class Read:
    """A linearizable read of one user."""

    start: float
    end: float
    user: Json


@dataclass
class View:
    """A `view_applied` event."""

    time: float
    version: int


@dataclass
class Tone:
    """A talker's symbol in a listener's output."""

    listener: str
    talker: str
    time: float
    symbol: int


@dataclass
class Event:
    """A line that a headset printed, or a `command` or `started` event of this tool."""

    user: str
    time: float
    fields: Json


@dataclass
class ExpectedEvent:
    """`user` must print an event that includes `fields` within `timeout_s` of `start`."""

    user: str
    start: float
    timeout_s: float
    fields: Json


@dataclass
class Interval:
    name: str
    start: float
    end: float
    # The only user whom an audio outage affects, or `None` for all users.
    user: str | None = None


@dataclass
class AlertListing:
    """The alerts on record at `time`, when each earlier press has been acknowledged."""

    time: float
    alerts: list[Json]


@dataclass
class DamageReport:
    """What a node showed after it started on a corrupt disk."""

    node: str
    set_aside_file_count: int
    is_in_status: bool


@dataclass
class History:
    start: float = 0.0
    end: float = 0.0
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    views: dict[str, list[View]] = field(default_factory=dict)
    tones: list[Tone] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    expected_events: list[ExpectedEvent] = field(default_factory=list)
    # Intervals in which a fault leaves no path for audio.
    audio_outages: list[Interval] = field(default_factory=list)
    audit_records: list[Json] = field(default_factory=list)
    alert_listings: list[AlertListing] = field(default_factory=list)
    damage_reports: list[DamageReport] = field(default_factory=list)
    # The effect of each mute of `TALKERS[1]` while its headset and a relay were both stopped.
    unconfirmed_effects: list[Json] = field(default_factory=list)
    faults: list[Interval] = field(default_factory=list)
    majority_outages: list[Interval] = field(default_factory=list)
    scheduler_stalls: list[Interval] = field(default_factory=list)
    # A restore reverts changes, so the other checks do not apply to what follows it.
    after_restore: "History | None" = None
    process_failures: list[str] = field(default_factory=list)
