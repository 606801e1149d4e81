"""The checks of promises 6 to 8."""

from collections.abc import Iterator
from datetime import datetime

from .checks import (
    DETECTION_DELAY_S,
    MAX_AGE_S,
    collect_silences,
    get_earliest_play_time,
    get_play_versions,
    sum_stalls,
)
from .faults import WARNING_TIMEOUT_S
from .history import (
    CHANNELS,
    DISPATCHER,
    LISTENERS,
    LOST_DISK_STATES,
    TALKERS,
    Event,
    History,
    Interval,
)
from .model import User, build_routes

# A headset reports an age, which omits the time before its restart.
MAX_PRESS_TIME_ERROR_S = 6.0

# This tool feeds each headset's devices, so its stall is their fault. Such a run is invalid.
DEVICE_STALL_S = 0.4


def find_events(history: History, **fields: str) -> list[Event]:
    return [event for event in history.events if fields.items() <= event.fields.items()]


def is_warning(event: Event, peer: str) -> bool:
    if event.fields["event"] == "member_dropped":
        return bool(event.fields["user"] == peer)
    return event.fields.get("cue") in ("link_lost", "microphone_lost", "earpiece_lost")


def check_speech_or_alarm(history: History) -> Iterator[str]:
    """Whatever silences the safety-critical channel for 2 s, each running end is warned by then."""
    for talker, listener, start, end in collect_silences(history):
        if talker != TALKERS[0] or end - start < WARNING_TIMEOUT_S:
            continue
        # Speech can outlast its last detected tone by the detector's windows.
        deadline = start + DETECTION_DELAY_S + WARNING_TIMEOUT_S
        deadline += sum_stalls(history, start, deadline + 1)
        outages = [
            outage
            for outage in history.audio_outages
            if start < outage.end and outage.start < deadline
        ]
        # The detector takes partial speech for silence; `check_warnings` applies its limit of 4 s.
        if end < deadline or any(outage.name == "lossy" for outage in outages):
            continue
        stopped_users = [outage.user for outage in outages if outage.name in ("paused", "killed")]
        for user, peer in ((talker, listener), (listener, talker)):
            events = (event for event in history.events if start <= event.time <= deadline)
            if user not in stopped_users and not any(
                event.user == user and is_warning(event, peer) for event in events
            ):
                yield f"{user} had no warning about {peer} from {start - history.start:.1f} s"


def check_false_alarms(history: History) -> Iterator[str]:
    """A member alarm between permanent members follows an audio outage of either."""
    for event in find_events(history, event="member_dropped"):
        if sum_stalls(history, event.time - WARNING_TIMEOUT_S, event.time + 1) > DEVICE_STALL_S:
            continue
        users = {event.user, event.fields["user"]}
        start = event.time - WARNING_TIMEOUT_S - sum_stalls(history, event.time - 3, event.time)
        if users <= {TALKERS[0], *LISTENERS[:-1]} and not any(
            outage.start < event.time and start < outage.end and outage.user in (None, *users)
            for outage in history.audio_outages
        ):
            yield f"{event} at {event.time - history.start:.1f} s has no cause"


def check_selection(history: History) -> Iterator[str]:
    """Each announcement and burst names the channel to which the talker's choice resolves."""
    routes = build_routes(history)
    for talker in TALKERS[1:]:
        user, chosen_channel, right_id = User(), CHANNELS[0], None
        command = announced_channel = None
        for event in (event for event in history.events if event.user == talker):
            kind, channel = event.fields["event"], event.fields.get("channel", "")
            if kind == "view_applied":
                user = routes[event.fields["version"]][talker]
                right_id = right_id or user.right_ids[chosen_channel]
                # A former channel that the talker has beside the selected one is no fallback.
                if chosen_channel in user.channels:
                    chosen_channel = user.resolve_selection(right_id, chosen_channel)
            elif kind == "command":
                command = event.fields["command"]
            elif kind in ("started", "channel_selected", "channel_deselected"):
                announced_channel = channel
            if kind == "channel_selected" and command == f"channel {channel}":
                chosen_channel, right_id, command = channel, user.right_ids.get(channel), None
            if kind in ("channel_selected", "channel_deselected", "burst_started"):
                expected = user.resolve_selection(right_id, chosen_channel)
                if not channel == expected == announced_channel:
                    yield f"{event}: expected {expected!r}, announced {announced_channel!r}"
                elif kind == "burst_started":
                    chosen_channel, right_id = channel, user.right_ids[channel]


def collect_bursts(history: History, talker: str) -> list[Interval]:
    """Return each burst of `talker`, named after its channel."""
    bursts: list[Interval] = []
    for event in (event for event in history.events if event.user == talker):
        if bursts and event.fields["event"] in ("burst_started", "burst_ended", "started"):
            bursts[-1].end = min(bursts[-1].end, event.time)
        if event.fields["event"] == "burst_started":
            bursts.append(Interval(event.fields["channel"], event.time, float("inf")))
    return bursts


def check_burst_audience(history: History) -> Iterator[str]:
    """A tone plays only for members of its burst's channel, whatever else they share."""
    routes = build_routes(history)
    bursts = {talker: collect_bursts(history, talker) for talker in TALKERS}
    for tone in history.tones:
        earliest_time = get_earliest_play_time(history, tone)
        channels = {
            burst.name
            for burst in bursts[tone.talker]
            if burst.start <= tone.time and earliest_time - MAX_AGE_S <= burst.end
        }
        versions = (version for version in get_play_versions(history, tone) if version in routes)
        if not any(channels & routes[version][tone.listener].channels for version in versions):
            yield f"{tone} belongs to a burst on {channels}"


def check_alert_lifetime(history: History) -> Iterator[str]:
    """An alert ends only after an acknowledgement, and a running headset never starts it again."""
    is_open, ended_users = False, set[str]()
    # Event times are rounded down to milliseconds, so commands are moved back by as much.
    for event in sorted(
        history.events, key=lambda event: event.time - 0.001 * ("command" in event.fields)
    ):
        kind, command = event.fields["event"], event.fields.get("command")
        if command == "emergency":
            is_open, ended_users = True, set()
        elif command == "acknowledge-emergency":
            is_open = False
        elif kind == "started":
            ended_users.discard(event.user)
        elif kind == "emergency" and event.user in ended_users:
            yield f"{event} follows the end of that alert"
        elif kind == "emergency_acknowledged":
            ended_users.add(event.user)
            if is_open:
                yield f"{event} precedes the acknowledgement"


def check_alert_records(history: History) -> Iterator[str]:
    """Each press has one logged, acknowledged record, until a majority of the disks is lost."""
    losses = [
        outage.start for outage in history.majority_outages if outage.name in LOST_DISK_STATES
    ]
    for listing in history.alert_listings:
        closed_alerts = [
            alert
            for alert in listing.alerts
            if alert["logged"] and alert["acknowledged_by"] == DISPATCHER
        ]
        if closed_alerts != listing.alerts:
            yield f"{listing} has an alert that is open or not logged"
        times = [datetime.fromisoformat(alert["raised_at"]).timestamp() for alert in closed_alerts]
        presses = [
            press
            for press in find_events(history, command="emergency")
            if press.time < listing.time
        ]
        if len(times) > len(presses):
            yield f"{listing} has more records than the {len(presses)} presses"
        # A relay that returns an earlier alert after a loss can understate its age.
        loss_time = max((time for time in losses if time < listing.time), default=0)
        for press in (press for press in presses if press.time > loss_time):
            record_count = sum(-1 < time - press.time < MAX_PRESS_TIME_ERROR_S for time in times)
            if record_count != 1:
                yield f"{press} has {record_count} records in {listing}"
