"""What the clients sent and received. Times are Unix seconds. Headsets have their first names."""

from dataclasses import dataclass, field

# The talkers whose routes change, and the channel of each.
CREW_TALKERS = {"Anna": "Gang", "Ben": "Yard"}
CREW_LISTENERS = ["Day", "Night", "Pool", "Leaver", "Mate (guest)"]
# No change alters these routes: (talker, listener).
FIXED_ROUTES = [("Driver", "Signaller"), ("Caller", "Dora"), ("Lorry (guest)", "Clerk")]
# They are at north from the start to the end.
EVACUATED_HEADSETS = [
    *CREW_TALKERS,
    *["Day", "Night", "Pool", "Driver", "Signaller", "Dora", "Lorry (guest)", "Clerk"],
]
ESCALATION_TIMEOUT_S = 2
EMPTY_DISK_FAULT, FULL_ROLLBACK_FAULT = "relay and control disks empty", "rollback to the start"


@dataclass
class Interval:
    start: float
    end: float
    name: str = ""


@dataclass
class StablePeriod:
    """From when a change is in effect until the next is requested."""

    start: float
    end: float
    step: str
    # The talkers whom each of `CREW_LISTENERS` must hear.
    routes: dict[str, list[str]]


@dataclass
class Listing:
    """A read, and what the acknowledged commands before it imply."""

    time: float
    step: str
    expected: dict
    actual: dict


@dataclass
class Change:
    """An acknowledged attempt."""

    key: str
    version: int
    start: float
    end: float


@dataclass
class Evacuation:
    # The order's request and its answer, and those of the all-clear.
    start: float
    ordered_at: float = 0
    end: float = 0
    ended_at: float = 0
    # Employee numbers, or names of those who have none.
    confirmations: list[str] = field(default_factory=list)
    # The result of `ctl evacuation status` after the round's fault.
    roll_call: dict = field(default_factory=dict)


@dataclass
class Emergency:
    sender: str
    start: float
    # The first request to acknowledge it.
    end: float = 0


@dataclass
class History:
    start: float = 0
    end: float = 0
    events: dict[str, list[dict]] = field(default_factory=dict)
    # By listener and talker. The listener "Radio" and the talker "Message" are the evacuation's.
    audio: dict[str, dict[str, list[Interval]]] = field(default_factory=dict)
    stable_periods: list[StablePeriod] = field(default_factory=list)
    route_listings: list[Listing] = field(default_factory=list)
    record_listings: list[Listing] = field(default_factory=list)
    changes: list[Change] = field(default_factory=list)
    evacuations: list[Evacuation] = field(default_factory=list)
    emergencies: list[Emergency] = field(default_factory=list)
    webhook_events: list[dict] = field(default_factory=list)
    # What sounds on each headset at the end of each round.
    status_listings: list[Listing] = field(default_factory=list)
    # From each start of the headset "Restarter" until it is killed.
    restarts: list[Interval] = field(default_factory=list)
    # The listings at the end of the run.
    alerts: list[dict] = field(default_factory=list)
    roll_calls: list[dict] = field(default_factory=list)
    administration_records: list[dict] = field(default_factory=list)
    problems: list[dict] = field(default_factory=list)
    faults: list[Interval] = field(default_factory=list)
    # No relay runs; north and south are cut apart; the call is down; this tool is not scheduled.
    relay_outages: list[Interval] = field(default_factory=list)
    site_cuts: list[Interval] = field(default_factory=list)
    bridge_outages: list[Interval] = field(default_factory=list)
    scheduler_stalls: list[Interval] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
