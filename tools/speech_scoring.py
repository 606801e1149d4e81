"""Recorded speech (Debian's pocketsphinx-testdata), and wideband PESQ scoring against it."""

import subprocess
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from pesq import pesq  # type: ignore[import-untyped, import-not-found, unused-ignore]
from scipy import signal  # type: ignore[import-untyped, import-not-found, unused-ignore]
from scipy.io import wavfile  # type: ignore[import-untyped, import-not-found, unused-ignore]

Samples = NDArray[np.float64]

SAMPLE_RATE = 48_000
RELEASE_DIRECTORY = Path(__file__).resolve().parent.parent / "target" / "release"
SPEECH_DIRECTORY = Path("/usr/share/pocketsphinx/test/data")
SPEECH_RMS = 0.06
SEGMENT_LENGTH = 8 * SAMPLE_RATE


def measure_rms(samples: Samples) -> float:
    return float(np.sqrt(np.mean(samples**2)))


def resample_audio(samples: Samples, input_rate: int, output_rate: int) -> Samples:
    return np.asarray(signal.resample_poly(samples, output_rate, input_rate))


def read_wav(path: Path) -> Samples:
    sample_rate, samples = wavfile.read(path)
    return resample_audio(samples / 32768, sample_rate, SAMPLE_RATE)


def write_wav(path: Path, samples: Samples) -> None:
    wavfile.write(path, SAMPLE_RATE, (samples * 32767).astype(np.int16))


def load_utterances() -> list[Samples]:
    """Returns the recordings of two speakers, each scaled to `SPEECH_RMS`."""
    recordings = [read_wav(path) for path in sorted(SPEECH_DIRECTORY.glob("*/*.wav"))]
    if not recordings:
        raise SystemExit(f"no WAV file in {SPEECH_DIRECTORY}; install pocketsphinx-testdata")
    centered = [samples - samples.mean() for samples in recordings]
    return [samples * SPEECH_RMS / measure_rms(samples) for samples in centered]


def run_stage(samples: Samples, arguments: str) -> tuple[Samples, str]:
    """Returns the output and the diagnostics of the `process_speech` example."""
    result = subprocess.run(
        [RELEASE_DIRECTORY / "examples" / "process_speech", *arguments.split()],
        input=samples.astype("<f4").tobytes(),
        capture_output=True,
        check=True,
    )
    return np.frombuffer(result.stdout, "<f4").astype(np.float64), result.stderr.decode().strip()


def measure_lag(reference: Samples, degraded: Samples) -> int:
    return max(0, int(np.argmax(signal.correlate(degraded, reference))) - len(reference) + 1)


def align_audio(reference: Samples, degraded: Samples) -> Samples:
    padded = np.pad(degraded, (0, len(reference)))
    return padded[measure_lag(reference, degraded) :][: len(reference)]


def measure_pesq(reference: Samples, degraded: Samples) -> float:
    """Returns the mean wideband PESQ of segments of at least 8 s."""
    segment_count = len(reference) // SEGMENT_LENGTH
    pairs = zip(
        np.array_split(reference, segment_count),
        np.array_split(align_audio(reference, degraded), segment_count),
        strict=True,
    )
    scores = [
        pesq(16_000, *(resample_audio(samples, SAMPLE_RATE, 16_000) for samples in pair), "wb")
        for pair in pairs
    ]
    return float(np.mean(scores))
