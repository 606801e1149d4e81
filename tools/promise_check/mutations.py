"""For each check, a corruption of a recorded history that the check must report."""

from collections.abc import Callable, Iterator
from dataclasses import replace

from . import checks
from .headsets import SYMBOL_COUNT
from .history import REVOKED_LISTENER, TALKERS, History, Interval, Write

Check = Callable[[History], Iterator[str]]


def build_mutations(history: History) -> dict[Check, History]:
    def add_write(added: Write) -> History:
        return replace(history, writes=[*history.writes, added])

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
        checks.check_view_order: replace(history, views=history.views * 2),
        checks.check_routing: replace(
            history, tones=tones + [replace(tone, talker=TALKERS[1]) for tone in tones[::50]]
        ),
        checks.check_effect: replace(
            history, views=[view for view in history.views if view.time < history.start]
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
        checks.check_restore: replace(
            history, after_restore=add_write(replace(write, uses_revoked_token=True))
        ),
        checks.check_processes: replace(
            history, process_failures=[*history.process_failures, "a process exited"]
        ),
    }
