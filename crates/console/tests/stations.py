"""The sound devices of the voice tests. Each station speaks at its own frequency."""

from contextlib import contextmanager

from local_cluster import wait_until
from voice_testbed import measure_tone

BROWSER, NATIVE, OTHER_NATIVE = STATIONS = range(3)
# By station. They are above every cue.
FREQUENCIES = [2200, 2400, 3000]
HEARD_RMS = 0.005
SILENT_RMS = 0.0005


def measure_level(sound, listener, talker):
    return measure_tone(sound.record_loudspeaker(listener, 0.5), FREQUENCIES[talker])


def wait_until_heard(sound, listener, talker):
    wait_until(lambda: measure_level(sound, listener, talker) > HEARD_RMS)


def wait_until_silent(sound, listener, talker):
    """The timeout is far below that of the engine for a stuck button."""
    wait_until(lambda: measure_level(sound, listener, talker) < SILENT_RMS, timeout_s=10)


def assert_silent(sound, listener, talker):
    assert measure_level(sound, listener, talker) < SILENT_RMS


@contextmanager
def hold_talk_button(voice):
    voice.talk_button.hover()
    voice.page.mouse.down()
    yield
    voice.page.mouse.up()
