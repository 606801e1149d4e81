"""For each check, a corruption of a recorded history that the check must report."""

from collections.abc import Callable, Iterator
from dataclasses import replace

from . import checks, safety_checks
from .headsets import SYMBOL_COUNT
from .history import (
    CHANNELS,
    DISPATCHER,
    LISTENERS,
    PRIORITY_CHANNEL,
    REVOKED_LISTENER,
    TALKERS,
    Event,
    History,
    Interval,
    Json,
    Write,
)

Check = Callable[[History], Iterator[str]]


def build_mutations(history: History) -> dict[Check, History]:
    def add_write(added: Write) -> History:
        return replace(history, writes=[*history.writes, added])

    def add_events(user: str, *added: Json) -> History:
        return replace(
            history,
            events=history.events + [Event(user, history.start, fields) for fields in added],
        )

    def replace_events(kind: str, **fields: str) -> History:
        events = [
            replace(event, fields=event.fields | fields) if event.fields["event"] == kind else event
            for event in history.events
        ]
        return replace(history, events=events)

    press = {"event": "command", "command": "emergency"}
    write = next(write for write in history.writes if write.version)
    undo = next(write for write in history.writes if write.version and write.undone_version)
    tones, reads, end = history.tones, history.reads, history.end
    old_tones = [replace(tone, symbol=(tone.symbol - 2) % SYMBOL_COUNT) for tone in tones[::50]]
    return {
        checks.check_durability: add_write(replace(write, key="overwritten")),
        checks.check_idempotency: add_write(replace(write, version=write.version + 1)),
        checks.check_retries: add_write(replace(write, version=0, outcome="invalid")),
        checks.check_refusals: replace(
            history, writes=[replace(write, outcome="refused") for write in history.writes]
        ),
        checks.check_rejections: add_write(replace(write, version=0, is_rejected=True)),
        checks.check_undo: add_write(replace(undo, undone_version=write.version)),
        checks.check_preconditions: add_write(replace(write, expected_version=write.version)),
        checks.check_token_revocation: add_write(replace(write, uses_revoked_token=True)),
        checks.check_real_time_order: add_write(replace(write, key="old", start=end, end=end)),
        checks.check_read_values: replace(
            history, reads=[replace(read, user=read.user | {"muted": False}) for read in reads]
        ),
        checks.check_majority: replace(history, majority_outages=[Interval("", 0, end)]),
        checks.check_ctl_duration: add_write(replace(write, uses_ctl=True, start=end, end=end + 6)),
        checks.check_view_order: add_events(LISTENERS[0], {"event": "view_applied", "version": 1}),
        checks.check_routing: replace(
            history, tones=tones + [replace(tone, talker=TALKERS[1]) for tone in tones[::50]]
        ),
        checks.check_effect: replace(
            history, views={user: views[:1] for user, views in history.views.items()}
        ),
        checks.check_headset_revocation: replace(
            history, tones=[replace(tone, listener=REVOKED_LISTENER) for tone in tones]
        ),
        checks.check_audio_order: replace(
            history, tones=sorted(tones + old_tones, key=lambda tone: tone.time)
        ),
        checks.check_audio_age: replace(history, tones=tones + old_tones),
        checks.check_audio_gaps: replace(history, end=end + 1.5),
        checks.check_warnings: replace(
            history, events=[replace(event, time=event.time + 2) for event in history.events]
        ),
        checks.check_audio_after_effect: replace(
            history, tones=tones + [replace(tone, talker=TALKERS[1]) for tone in tones[::5]]
        ),
        checks.check_unconfirmed_effects: replace(
            history,
            unconfirmed_effects=[
                effect | {"in_effect": True} for effect in history.unconfirmed_effects
            ],
        ),
        checks.check_damage_reports: replace(
            history,
            damage_reports=[
                replace(report, is_in_status=False) for report in history.damage_reports
            ],
        ),
        safety_checks.check_speech_or_alarm: replace_events("member_dropped", user=DISPATCHER),
        safety_checks.check_false_alarms: add_events(
            LISTENERS[0], {"event": "member_dropped", "user": TALKERS[0]}
        ),
        safety_checks.check_selection: replace_events(
            "channel_deselected", event="channel_selected", channel=PRIORITY_CHANNEL
        ),
        safety_checks.check_burst_audience: replace_events("burst_started", channel=CHANNELS[0]),
        safety_checks.check_alert_lifetime: add_events(
            DISPATCHER, press, {"event": "emergency_acknowledged"}
        ),
        safety_checks.check_alert_records: replace(
            history,
            alert_listings=[replace(listing, alerts=[]) for listing in history.alert_listings],
        ),
        checks.check_restore: replace(
            history, after_restore=add_write(replace(write, uses_revoked_token=True))
        ),
        checks.check_processes: replace(
            history, process_failures=[*history.process_failures, "a process exited"]
        ),
    }
