"""Each check yields a message for each violation of one promise."""

import bisect
import itertools
import math
from collections.abc import Iterator

from .headsets import SAMPLE_RATE, SYMBOL_COUNT, SYMBOL_DURATION_S, WINDOW_LENGTH
from .history import LISTENERS, REVOKED_LISTENER, TALKERS, History, Interval, Tone, Write
from .model import build_routes, is_always_audible, is_routed

# The detector's three windows, and the pipe.
DETECTION_DELAY_S = 0.2
MAX_AGE_S = 0.3
MAX_GAP_S = 1.0
# The link alarm's 1 s, less the interval between a headset's pings.
MIN_OFFLINE_PAUSE_S = 0.65
MAX_CTL_DURATION_S = 5.0


def sum_stalls(history: History, start: float, end: float) -> float:
    """Return how long this tool itself was not scheduled between `start` and `end`."""
    stalls = history.scheduler_stalls
    first_index = bisect.bisect(stalls, start, key=lambda stall: stall.end)
    stalls = stalls[first_index : bisect.bisect(stalls, end, key=lambda stall: stall.start)]
    return sum(max(0.0, min(end, stall.end) - max(start, stall.start)) for stall in stalls)


def get_earliest_play_time(history: History, tone: Tone) -> float:
    return tone.time - DETECTION_DELAY_S - sum_stalls(history, tone.time - 1, tone.time)


def collect_versions_by_key(history: History) -> dict[str, set[int]]:
    pairs = [(write.key, write.version) for write in history.writes if write.version]
    records = (record for record in history.audit_records if record["actor"] != "recovery")
    versions: dict[str, set[int]] = {}
    for key, version in pairs + [(record["key"], record["version"]) for record in records]:
        versions.setdefault(key, set()).add(version)
    return versions


def check_durability(history: History) -> Iterator[str]:
    keys: dict[int, str] = {}
    for key, versions in collect_versions_by_key(history).items():
        for version in versions:
            if keys.setdefault(version, key) != key:
                yield f"version {version} has the keys {keys[version]} and {key}"
    hashes: dict[int, str] = {}
    for record in history.audit_records:
        if hashes.setdefault(record["version"], record["hash"]) != record["hash"]:
            yield f"version {record['version']} has two hashes"


def check_idempotency(history: History) -> Iterator[str]:
    for key, versions in collect_versions_by_key(history).items():
        if len(versions) > 1:
            yield f"key {key} applied as versions {sorted(versions)}"


def check_retries(history: History) -> Iterator[str]:
    acknowledged_keys = set()
    for write in history.writes:
        if write.version:
            acknowledged_keys.add(write.key)
        elif write.outcome == "invalid" and write.key in acknowledged_keys:
            yield f"{write} repeats an acknowledged change"


def check_refusals(history: History) -> Iterator[str]:
    writes, versions = history.writes, collect_versions_by_key(history)
    open_keys = {write.key for write in writes if write.outcome in ("acknowledged", "unknown")}
    for write in writes:
        if write.key in versions and write.key not in open_keys:
            yield f"{write} applied as version {versions[write.key]}"


def check_rejections(history: History) -> Iterator[str]:
    versions = collect_versions_by_key(history)
    for write in history.writes:
        if write.is_rejected and write.key in versions:
            yield f"{write} applied as version {versions[write.key]}"


def check_undo(history: History) -> Iterator[str]:
    """No version between a change and its undo alters the membership or mute that it reverts."""
    routes = build_routes(history)
    for write in history.writes:
        if not (write.version and write.undone_version):
            continue
        name, channel = write.operations[0]["user"], write.operations[0].get("channel")
        # A version that only revokes a credential has no audit record.
        versions = routes.keys() & range(write.undone_version, write.version)
        users = (routes[version][name] for version in versions)
        if len({channel in user.channels if channel else user.is_muted for user in users}) > 1:
            yield f"{write} overwrites a later change"


def check_preconditions(history: History) -> Iterator[str]:
    for write in history.writes:
        if write.version and write.expected_version not in (None, write.version - 1):
            yield f"{write} ignored expected_version"


def check_token_revocation(history: History) -> Iterator[str]:
    versions = collect_versions_by_key(history)
    for write in history.writes:
        if write.uses_revoked_token and write.key in versions:
            yield f"{write} applied with a revoked token"


def collect_answers(history: History) -> list[tuple[float, float, int]]:
    """Return the start, end and version of each read and each key's first acknowledgement."""
    starts = {write.key: write.start for write in reversed(history.writes)}
    writes = {write.key: write for write in reversed(history.writes) if write.version}
    answers = [(starts[key], write.end, write.version) for key, write in writes.items()]
    return answers + [(read.start, read.end, read.user["version"]) for read in history.reads]


def check_real_time_order(history: History) -> Iterator[str]:
    answers, newest_version = collect_answers(history), 0
    events = [(start, False, version) for start, _, version in answers]
    events += [(end, True, version) for _, end, version in answers]
    for time, is_end, version in sorted(events):
        if is_end:
            newest_version = max(newest_version, version)
        elif version < newest_version:
            yield f"a request at {time:.2f} got version {version} after {newest_version}"


def check_read_values(history: History) -> Iterator[str]:
    routes = build_routes(history)
    for read in history.reads:
        expected = routes.get(read.user["version"], {}).get(read.user["name"])
        actual = (frozenset(read.user["channels"]), read.user["muted"])
        if not expected or actual != (expected.channels, expected.is_muted):
            yield f"expected {expected}, got {read}"


def check_majority(history: History) -> Iterator[str]:
    for start, end, version in collect_answers(history):
        if any(outage.start < start and end < outage.end for outage in history.majority_outages):
            yield f"a request at {start:.2f} got version {version} without a majority"


def check_ctl_duration(history: History) -> Iterator[str]:
    for write in (write for write in history.writes if write.uses_ctl):
        duration_s = write.end - write.start - sum_stalls(history, write.start, write.end)
        if duration_s > MAX_CTL_DURATION_S:
            yield f"{write} took {duration_s:.2f} s"


def check_view_order(history: History) -> Iterator[str]:
    """Versions increase within each headset process."""
    versions: dict[str, int] = {}
    for event in history.events:
        if event.fields["event"] == "started":
            versions[event.user] = 0
        elif event.fields["event"] == "view_applied":
            if event.fields["version"] < versions[event.user]:
                yield f"{event} follows version {versions[event.user]}"
            versions[event.user] = event.fields["version"]


def get_applied_version(history: History, listener: str, time: float) -> int:
    views = history.views.get(listener, [])
    count = bisect.bisect(views, time, key=lambda view: view.time)
    return views[count - 1].version if count else 0


def get_play_versions(history: History, tone: Tone) -> range:
    """Return the versions that the listener may have had while `tone` played."""
    times = (get_earliest_play_time(history, tone), tone.time)
    versions = [get_applied_version(history, tone.listener, time) for time in times]
    return range(min(versions), max(versions) + 1)


def check_routing(history: History) -> Iterator[str]:
    routes = build_routes(history)
    for tone in history.tones:
        versions = get_play_versions(history, tone)
        candidates = (routes.get(version, {}) for version in versions)
        if not any(is_routed(candidate, tone.talker, tone.listener) for candidate in candidates):
            yield f"{tone} is unrouted at versions {versions}"


def get_effect_time(history: History, write: Write, listener: str) -> float:
    """`--wait` covers online headsets. An offline one must apply `write` as it resumes."""
    for pause in (outage for outage in history.audio_outages if outage.user == listener):
        if (
            pause.name in ("paused", "killed")
            and pause.start + MIN_OFFLINE_PAUSE_S < write.end < pause.end
        ):
            return pause.end
    return write.end


def check_effect(history: History) -> Iterator[str]:
    """After `--wait`, no view has a route of the named user that the change's version lacks."""
    routes = build_routes(history)
    for write in (write for write in history.writes if write.is_in_effect):
        operation = write.operations[0]
        if operation["op"] not in ("mute", "leave", "move"):
            continue
        for talker, listener in itertools.product(TALKERS, LISTENERS[:-1]):
            users = [talker] if operation["op"] == "mute" else [talker, listener]
            # An event's timestamp is taken when it is printed, after the view has applied.
            time = get_effect_time(history, write, listener)
            deadline = time + DETECTION_DELAY_S + sum_stalls(history, time, time + 1)
            version = get_applied_version(history, listener, deadline)
            if (
                operation["user"] in users
                and version < write.version
                and is_routed(routes[version], talker, listener)
                and not is_routed(routes[write.version], talker, listener)
            ):
                yield f"{listener} still hears {talker} at version {version} after {write}"


def check_audio_after_effect(history: History) -> Iterator[str]:
    """No headset plays a talker from when its mute is in effect until an unmute is requested."""
    versions = collect_versions_by_key(history)
    writes = [write for write in history.writes if write.is_in_effect]
    for write in (write for write in writes if write.operations[0]["op"] == "mute"):
        talker = write.operations[0]["user"]
        unmutes = [
            other.start
            for other in history.writes
            if {"op": "unmute", "user": talker} in other.operations
            and max(versions.get(other.key, {0})) > write.version
        ]
        end = min(unmutes, default=math.inf)
        for tone in history.tones:
            if tone.talker == talker and write.end < tone.time < end:
                if get_earliest_play_time(history, tone) > write.end:
                    yield f"{tone} follows {write}"


def check_unconfirmed_effects(history: History) -> Iterator[str]:
    for effect in history.unconfirmed_effects:
        users = [headset["user"] for headset in effect.get("lagging_headsets", [])]
        if TALKERS[1] not in users or effect["in_effect"] or not effect["lagging_relays"]:
            yield f"expected {TALKERS[1]} and a relay to lag, got {effect}"


def check_damage_reports(history: History) -> Iterator[str]:
    for report in history.damage_reports:
        if not (report.set_aside_file_count and report.is_in_status):
            yield f"expected the damage to be set aside and reported, got {report}"


def find_revocation(history: History) -> Write | None:
    writes = (write for write in history.writes if write.is_in_effect)
    return next((write for write in writes if write.operations[0]["op"] == "revoke_headset"), None)


def check_headset_revocation(history: History) -> Iterator[str]:
    if revocation := find_revocation(history):
        for tone in (tone for tone in history.tones if tone.listener == REVOKED_LISTENER):
            if get_earliest_play_time(history, tone) > revocation.end:
                yield f"{tone} follows the revocation at {revocation.end:.2f}"


def get_symbol_index(tone: Tone) -> int:
    """Return the index of the latest symbol period in which the talker sent `tone`."""
    # A listener that catches up writes in a burst, so `tone.time` can be too early.
    current_index = math.floor((tone.time + DETECTION_DELAY_S) / SYMBOL_DURATION_S)
    return current_index - (current_index - tone.symbol) % SYMBOL_COUNT


def check_audio_order(history: History) -> Iterator[str]:
    indexes: dict[tuple[str, str], int] = {}
    for tone in history.tones:
        if get_symbol_index(tone) < indexes.get((tone.talker, tone.listener), 0):
            yield f"{tone} follows a later symbol"
        indexes[tone.talker, tone.listener] = get_symbol_index(tone)


def check_audio_age(history: History) -> Iterator[str]:
    for tone in history.tones:
        symbol_end = (get_symbol_index(tone) + 1) * SYMBOL_DURATION_S
        # The symbol is in the tone's last window.
        allowance_s = WINDOW_LENGTH / SAMPLE_RATE + sum_stalls(history, symbol_end, tone.time)
        if (age_s := tone.time - allowance_s - symbol_end) > MAX_AGE_S:
            yield f"{tone} is at least {age_s:.2f} s old"


def collect_routed_intervals(history: History) -> Iterator[tuple[str, str, float, float]]:
    """Yield the talker, listener, start and end of each route in a listener's applied views."""
    routes = build_routes(history)
    for talker, listener in itertools.product(TALKERS, LISTENERS[:-1]):
        start = history.start if talker == TALKERS[0] else None
        for view in history.views[listener]:
            if is_always_audible(routes.get(view.version, {}), talker, listener):
                start = start or max(view.time, history.start)
            elif start:
                yield talker, listener, start, view.time
                start = None
        if start:
            yield talker, listener, start, history.end


def collect_deselections(history: History) -> Iterator[Interval]:
    """Yield the intervals in which a talker has no channel. `check_selection` verifies each."""
    starts: dict[str, float] = {}
    for event in (event for event in history.events if event.user in TALKERS):
        if event.fields["event"] == "channel_deselected":
            starts.setdefault(event.user, event.time)
        elif event.fields["event"] == "channel_selected" and event.user in starts:
            yield Interval("deselected", starts.pop(event.user), event.time, event.user)
    yield from (Interval("deselected", start, math.inf, user) for user, start in starts.items())


def collect_silences(history: History) -> Iterator[tuple[str, str, float, float]]:
    """Yield the talker, listener, start and end of each interval between a route's tones."""
    for talker, listener, route_start, route_end in collect_routed_intervals(history):
        tones = (tone for tone in history.tones if route_start < tone.time < route_end)
        times = [tone.time for tone in tones if (tone.talker, tone.listener) == (talker, listener)]
        for start, end in itertools.pairwise([route_start, *times, route_end]):
            yield talker, listener, start, end


def collect_gaps(history: History) -> Iterator[Interval]:
    """Yield each route's silences. An audio outage of either end restarts the interval."""
    outages = [*history.audio_outages, *collect_deselections(history)]
    for talker, listener, start, end in collect_silences(history):
        ends = [
            outage.end
            for outage in outages
            if start < outage.end and outage.start < end and outage.user in (None, talker, listener)
        ]
        yield Interval(f"{talker} to {listener}", min(end, max([start, *ends])), end)


def check_audio_gaps(history: History) -> Iterator[str]:
    for gap in (gap for gap in collect_gaps(history) if gap.end - gap.start > MAX_GAP_S):
        if gap.end - gap.start - sum_stalls(history, gap.start, gap.end) > MAX_GAP_S:
            offset_s = gap.start - history.start
            yield f"{gap.name} was silent for {gap.end - gap.start:.2f} s from {offset_s:.1f} s"


def check_warnings(history: History) -> Iterator[str]:
    for expected in history.expected_events:
        deadline = expected.start + expected.timeout_s
        deadline += sum_stalls(history, expected.start, deadline + 1)
        if not any(
            event.user == expected.user
            # Event times are rounded down to milliseconds.
            and expected.start - 0.001 <= event.time <= deadline
            and expected.fields.items() <= event.fields.items()
            for event in history.events
        ):
            yield f"{expected} did not occur"


def check_restore(history: History) -> Iterator[str]:
    """After a restore, only the valid headset connects, and no revoked token applies a change."""
    restored = history.after_restore or History()
    listeners = {tone.listener for tone in restored.tones}
    if listeners != {LISTENERS[0]}:
        yield f"expected audio only at {LISTENERS[0]} after the restore, got {listeners}"
    yield from check_token_revocation(restored)


def check_processes(history: History) -> Iterator[str]:
    yield from history.process_failures
