"""Counts a recognizer's word errors in a real headset's announcements, in quiet and in noise.

It runs the program that QUAYVOX names. The scores are a model's, not listeners'.
"""

import argparse
import difflib
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from intelligibility import sounds
from intelligibility.recognizer import Recognizer, count_word_errors, normalize_text
from intelligibility.sounds import RATE, Samples
from local_cluster import Cluster, Headset, run_cluster, wait_until

SNR_DB = 10
NAMES = {
    "en": ["Peter Hansen", "Maria Lopez", "David Clark", "Sarah Miller", "Thomas Green"],
    "da": ["Peter Hansen", "Søren Madsen", "Mette Larsen", "Anna Nielsen", "Lars Jensen"],
}
CHANNELS = {
    "en": ["Crane 3", "North Gate", "Vessel 8", "Workshop", "Rail Yard", "Tower 5"],
    "da": ["Kran Nord", "Porten", "Skib Syd", "Værksted", "Lager Vest", "Kontoret"],
}
# An alarm's tone, and then the pause before its repetition.
TONE_DURATIONS_S = {"channel": 0.0, "caller": 0.6, "lost_members": 0.65, "emergency": 0.9}
ALARM_PERIOD_S = 3


def record_announcement(headset: Headset, start_offset: int, topic: str) -> Samples:
    """Returns the output from the end of the first tone after `start_offset` until the next."""

    def read_from_onset() -> Samples:
        samples: Samples = np.array(headset.read_audio()[start_offset:]) / 32768
        return samples[next(iter(np.flatnonzero(samples)), len(samples)) :]

    wait_until(lambda: len(read_from_onset()) > ALARM_PERIOD_S * RATE)
    return read_from_onset()[int(TONE_DURATIONS_S[topic] * RATE) : int(2.95 * RATE)]


def wait_for_silence(headset: Headset) -> int:
    """Returns the length of the output, once that ends with a second of silence."""
    time.sleep(1)
    wait_until(lambda: not any(headset.read_audio()[-RATE:]))
    return len(headset.read_audio())


def collect_announcements(cluster: Cluster, language: str) -> Iterator[tuple[str, Samples]]:
    def record_topic(topic: str) -> tuple[str, Samples]:
        samples = record_announcement(listener, offset, topic)
        return listener.find_events("announcement", topic=topic)[-1]["text"], samples

    cluster.run_ctl("channel", "add", "lift", "--safety-critical")
    cluster.run_ctl("user", "add", "listener", "--dispatcher")
    for channel in CHANNELS[language]:
        cluster.run_ctl("channel", "add", channel)
    for channel in ["lift", *CHANNELS[language]]:
        cluster.run_ctl("join", "listener", channel)
    with cluster.run_headset("listener") as listener:
        listener.send_command(f"announcements {language}")
        for channel in [*CHANNELS[language], "lift"]:
            offset = wait_for_silence(listener)
            listener.send_command(f"channel {channel}")
            yield record_topic("channel")
        for name in NAMES[language]:
            cluster.run_ctl("user", "add", name)
            cluster.run_ctl("join", name, "lift")
            with cluster.run_headset(name) as member:
                offset = wait_for_silence(listener)
                member.send_command("call listener")
                yield record_topic("caller")
                member.send_command("hang-up")
                offset = wait_for_silence(listener)
                member.send_command("emergency")
                yield record_topic("emergency")
                listener.send_command("acknowledge-emergency")
                offset = wait_for_silence(listener)
                member.process.kill()
                yield record_topic("lost_members")
            cluster.run_ctl("user", "remove", name, "--confirm")
            listener.send_command("acknowledge")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("language", choices=NAMES)
    language = parser.parse_args().language
    with tempfile.TemporaryDirectory() as name:
        with run_cluster(Path(name)) as cluster:
            announcements = list(collect_announcements(cluster, language))
        (Path(name) / "model").mkdir()
        recognizer = Recognizer(Path(name) / "model")
        candidates = [normalize_text(text) for text, _ in announcements]
        for condition, noise_gain in [("quiet", 0), ("noise", 10 ** (-SNR_DB / 20))]:
            totals = np.zeros(3, int)
            for seed, (text, samples) in enumerate(announcements):
                level = noise_gain * sounds.measure_weighted_rms(np.trim_zeros(samples))
                noisy = samples + level * sounds.generate_noise("engine", seed, len(samples))
                heard = normalize_text(recognizer.transcribe_speech(noisy, language))
                nearest = difflib.get_close_matches(heard, candidates, n=1, cutoff=0)
                totals += [*count_word_errors(text, heard), nearest == [candidates[seed]]]
                print(f"  {text} -> {heard[:80]}")
            print(
                f"{language}, {condition}: {totals[0]} errors in {totals[1]} words; "
                f"{totals[2]} of {len(candidates)} transcripts are nearest to their own text"
            )


if __name__ == "__main__":
    main()
