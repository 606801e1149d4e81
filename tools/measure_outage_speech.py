"""Scores recorded speech between real headsets whose links lose 5% in outages of 40 ms.

Usage: measure_outage_speech.py [--seed N] [--pair-count N]

It runs the program that QUAYVOX names, and needs root. The scores are a model's, not listeners'.
The exit status is 1 if the ESTOI misses its target.
"""

import argparse
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from impaired_link import run_impaired_link, unshare_network
from intelligibility import sounds
from intelligibility.recognizer import Recognizer
from intelligibility.sounds import RATE, Samples
from local_cluster import run_cluster
from pystoi import stoi  # type: ignore[import-untyped, import-not-found, unused-ignore]
from speech_scoring import align_audio, write_wav

MIN_ESTOI = 0.935
OUTAGE_MS = 40
SENTENCE_COUNT = 16
PAUSE = np.zeros(RATE // 2)
LEAD_IN = np.zeros(5 * RATE)


def record_pairs(directory: Path, speech: Samples, pair_count: int, seed: int) -> list[Samples]:
    """Return what each pair's listener hears of `speech`."""
    speech_path = directory / "speech.wav"
    write_wav(speech_path, speech)
    with run_cluster(directory / "cluster") as cluster, ExitStack() as stack:
        listeners = []
        for index in range(2 * pair_count):
            user, channel, is_talker = f"user-{index}", f"pair-{index // 2}", index % 2 == 1
            if not is_talker:
                cluster.run_ctl("channel", "add", channel)
            cluster.run_ctl("user", "add", user)
            cluster.run_ctl("join", user, channel)
            prefix = stack.enter_context(run_impaired_link(index, OUTAGE_MS, seed))
            microphone = speech_path if is_talker else "none"
            headset = stack.enter_context(cluster.run_headset(user, "", microphone, prefix))
            if is_talker:
                headset.send_command("mode open")
            else:
                listeners.append(headset)
        time.sleep(len(speech) / RATE + 1)
        return [np.array(listener.read_audio()) / 32768 for listener in listeners]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--pair-count", type=int, default=6)
    arguments = parser.parse_args()
    speech, sentences = LEAD_IN, []
    for text, audio in sounds.list_sentences()[-SENTENCE_COUNT:]:
        sentences.append((text, audio, slice(len(speech), len(speech) + len(audio) + len(PAUSE))))
        speech = np.concatenate([speech, audio, PAUSE])
    with tempfile.TemporaryDirectory() as name:
        recognizer = Recognizer(Path(name))
        unshare_network()
        recordings = record_pairs(Path(name), speech, arguments.pair_count, arguments.seed)
    scores, counts, margin = [], np.zeros(2), RATE // 20
    for recording in recordings:
        aligned = align_audio(speech, recording)
        for text, audio, span in sentences:
            # The playout delay varies by some milliseconds, and ESTOI assumes a constant one.
            heard = aligned[span.start - margin : span.stop]
            scores.append(stoi(audio, align_audio(audio, heard), RATE, extended=True))
            counts += recognizer.count_errors(text, heard)
    print(f"Errors in {counts[1]:.0f} words, %: {100 * counts[0] / counts[1]:.1f}")
    print(f"ESTOI (at least {MIN_ESTOI}): {np.mean(scores):.3f}")
    return 0 if np.mean(scores) >= MIN_ESTOI else 1


if __name__ == "__main__":
    sys.exit(main())
