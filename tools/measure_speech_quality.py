"""Scores recorded speech through real headsets on the reference link, with a relay crash,
and through the devices of a sound server.

Exits with status 1 if a listener's mean PESQ is more than 0.1 below that of the codec alone.
Usage: measure_speech_quality.py [SEED ...]
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from speech_scoring import (
    RELEASE_DIRECTORY,
    Samples,
    load_utterances,
    measure_pesq,
    read_wav,
    run_stage,
    write_wav,
)

MAX_PESQ_DECREASE = 0.1
RECORDINGS = ["site-0", "site-1", "sound-server"]


def measure_click_level(samples: Samples) -> float:
    """Returns the peak above 12 kHz in dBFS. The codec stops at 8 kHz, and a click does not."""
    offsets = np.arange(-63, 64)
    high_pass = (offsets == 0) - 0.5 * np.sinc(0.5 * offsets) * np.blackman(len(offsets))
    return float(20 * np.log10(np.abs(np.convolve(samples, high_pass, "valid")).max()))


def run_cargo(arguments: str, **variables: str) -> None:
    subprocess.run(
        ["cargo", "-q", *arguments.split()],
        cwd=RELEASE_DIRECTORY.parent.parent,
        env=os.environ | variables,
        check=True,
    )


def score_recording(name: str, speech: Samples, recording: Samples) -> float:
    score = measure_pesq(speech, recording)
    print(
        f"{name}: PESQ {score:.2f}, click level {measure_click_level(recording):.0f} dBFS",
        flush=True,
    )
    return score


def main() -> None:
    run_cargo("build --release -p quayvox-audio --example process_speech")
    speech = np.concatenate(load_utterances())
    decoded, _ = run_stage(speech, "codec")
    codec_score = score_recording("codec alone", speech, decoded)
    score_recording("codec and limiter", speech, run_stage(decoded, "limiter")[0])
    scores = []
    with tempfile.TemporaryDirectory() as directory:
        speech_path = Path(directory, "speech.wav")
        write_wav(speech_path, speech)
        for seed in sys.argv[1:] or ["1", "2", "3"]:
            run_cargo(
                "test --release -p quayvox --test headset speech_survives --"
                " --ignored --nocapture --test-threads 1",
                QUAYVOX_SPEECH=str(speech_path),
                QUAYVOX_SEED=seed,
            )
            scores.append(
                [
                    score_recording(
                        f"seed {seed}, {name}", speech, read_wav(speech_path.with_stem(name))
                    )
                    for name in RECORDINGS
                ]
            )
    decrease = codec_score - np.mean(scores, axis=0).min()
    if decrease > MAX_PESQ_DECREASE:
        sys.exit(f"PESQ decrease must be at most {MAX_PESQ_DECREASE}, got {decrease:.2f}")


if __name__ == "__main__":
    main()
