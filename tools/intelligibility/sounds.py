"""Speech, noise and warning sounds, at 48 kHz.

Speech is from Debian's asterisk-core-sounds, machinery from lincity-ng-data, and screams from
scratch. The product's constants were chosen on other recordings and other seeds.
"""

import functools
import gzip
import re
from pathlib import Path

import av
import numpy as np
from numpy.typing import NDArray
from scipy import signal

Samples = NDArray[np.float64]

RATE = 48_000
SPEECH_RMS = 10 ** (-26 / 20)
PROMPT_DIRECTORY = Path("/usr/share/asterisk/sounds")
PROMPT_LISTING = Path("/usr/share/doc/asterisk-core-sounds-en/core-sounds-en.txt.gz")
EFFECT_DIRECTORY = Path("/usr/share/games/lincity-ng/sounds")
SCREAM_DIRECTORY = Path("/usr/share/scratch/Media/Sounds/Human")
EFFECTS = """Blacksmith1 Blacksmith2 CoalMine1 CoalMine3 IndustryHigh3 IndustryLight1 IndustryLight2
Mill1 OreMine2 PowerCoalMed RailTrain2 Recycle1 Recycle2 TraficHigh1 TraficHigh3
WindMillHTech2""".split()
NOISE_KINDS = ["engine", "wind", "alarm", "impacts", "machinery"]
A_WEIGHTING_POLES = -2 * np.pi * np.array([20.6, 20.6, 107.7, 737.9, 12194, 12194])
A_WEIGHTING = signal.zpk2sos(*signal.bilinear_zpk([0] * 4, A_WEIGHTING_POLES, 7.39705e9, RATE))


def read_sound(path: Path) -> Samples:
    """Return the file's audio, with its active frames at `SPEECH_RMS`."""
    resampler = av.AudioResampler("dbl", "mono", RATE)
    with av.open(str(path), format="g722" if path.suffix == ".g722" else None) as container:
        frames = [part for frame in container.decode(audio=0) for part in resampler.resample(frame)]
    samples = np.concatenate([frame.to_ndarray()[0] for frame in frames])
    samples -= samples.mean()
    powers = measure_frame_powers(samples)
    return np.asarray(samples * SPEECH_RMS / np.sqrt(powers[powers > powers.max() / 1000].mean()))


def measure_frame_powers(samples: Samples) -> Samples:
    """Return the mean square of each 20 ms frame."""
    return np.asarray(np.mean(samples[: len(samples) // 960 * 960].reshape(-1, 960) ** 2, axis=1))


def list_sentences() -> list[tuple[str, Samples]]:
    """Return the text and audio of the English prompts of 8 to 14 words."""
    listing = gzip.decompress(PROMPT_LISTING.read_bytes()).decode()
    return [
        (text, read_sound(path))
        for name, text in re.findall(r"^([\w-]+): ([A-Z][A-Za-z ,.]+\.)$", listing, re.M)
        if 8 <= len(text.split()) <= 14
        if (path := PROMPT_DIRECTORY / "en" / f"{name}.g722").exists()
    ]


def filter_audio(samples: Samples, order: int, cutoff_hz: float, kind: str = "low") -> Samples:
    sections = signal.butter(order, cutoff_hz, kind, fs=RATE, output="sos")
    return np.asarray(signal.sosfilt(sections, samples))


def measure_weighted_rms(samples: Samples) -> float:
    return float(np.sqrt(np.mean(signal.sosfilt(A_WEIGHTING, samples) ** 2)))


def normalize_noise(samples: Samples) -> Samples:
    return samples / measure_weighted_rms(samples)


def draw_curve(rng: np.random.Generator, count: int, period_s: float) -> Samples:
    """Return a curve with unit variance at points that are `period_s` apart."""
    points = rng.normal(size=int(count / RATE / period_s) + 2)
    return np.asarray(np.interp(np.arange(count) / RATE / period_s, range(len(points)), points))


def generate_engine(rng: np.random.Generator, count: int) -> Samples:
    """Return firing harmonics at about 45 Hz, knock and a turbocharger, which follow the load."""
    load = draw_curve(rng, count, 4.0)
    phase = 2 * np.pi * np.cumsum(45 * 2 ** (0.25 * load)) / RATE
    cycle = np.linspace(0, 2 * np.pi, 4096, endpoint=False)
    waveform = np.sum(
        [rng.uniform(0.3, 1) / n * np.sin(n * cycle + rng.uniform(0, 7)) for n in range(1, 60)], 0
    )
    harmonics = waveform[(phase / (4 * np.pi) % 1 * 4096).astype(int)]
    knock = filter_audio(filter_audio(rng.normal(size=count), 1, 1200), 1, 5000)
    knock *= 0.4 + np.exp(-(phase % (2 * np.pi)) / 1.5)
    engine = 0.5 * normalize_noise(harmonics) + normalize_noise(knock) + 0.15 * np.sin(60 * phase)
    return np.asarray(engine * 10 ** (load / 10))


def generate_wind(rng: np.random.Generator, count: int) -> Samples:
    """Return gusts with a standard deviation of 5 dB, which are brighter as they grow."""
    gust, source = draw_curve(rng, count, 1.2), rng.normal(size=count)
    weight = 1 / (1 + np.exp(1 - 1.5 * gust))
    dull, bright = (normalize_noise(filter_audio(source, 2, cutoff)) for cutoff in (250, 800))
    gain_db = 5 * gust + 3 * draw_curve(rng, count, 0.06)
    return np.asarray(((1 - weight) * dull + weight * bright) * 10 ** (gain_db / 20))


def generate_alarm(rng: np.random.Generator, count: int) -> Samples:
    """Return a reversing alarm, whose frequency and rate change every 20 s."""
    times, parts = np.arange(20 * RATE) / RATE, []
    for _ in range(count // len(times) + 1):
        phase, rate = 2 * np.pi * rng.uniform(1000, 1400) * times, rng.uniform(1.0, 1.5)
        tone = np.sin(phase) + 0.2 * np.sin(2 * phase) + 0.15 * np.sin(3 * phase)
        parts.append(tone * filter_audio((times * rate % 1 < 0.5).astype(float), 1, 40))
    return np.asarray(np.concatenate(parts)[:count])


def generate_impacts(rng: np.random.Generator, count: int) -> Samples:
    """Return steel on steel, once a second on average."""
    samples, times = np.zeros(count + RATE), np.arange(RATE) / RATE
    for start in rng.integers(count, size=count // RATE):
        impact = 5 * rng.normal(size=RATE) * np.exp(-times / 0.015)
        for frequency in 150 * 30 ** rng.random(12):
            decay_s = rng.uniform(0.02, 0.2)
            impact += np.sin(2 * np.pi * frequency * times) * np.exp(-times / decay_s)
        samples[start : start + RATE] += impact * 10 ** rng.normal(0, 0.2)
    return filter_audio(samples[:count], 1, 5000)


def generate_machinery(rng: np.random.Generator, count: int) -> Samples:
    """Return two overlapping sequences of recorded machines."""
    clips = [normalize_noise(read_sound(EFFECT_DIRECTORY / f"{name}.wav")) for name in EFFECTS]
    orders = rng.integers(len(clips), size=(2, 2 * count // RATE))
    tracks = [np.concatenate([clips[index] for index in order])[:count] for order in orders]
    return np.asarray(np.sum(tracks, axis=0))


@functools.cache
def generate_noise(kind: str, seed: int, count: int) -> Samples:
    """Return noise with an A-weighted RMS of 1. All but machinery have an engine behind them."""
    rng = np.random.default_rng([seed, NOISE_KINDS.index(kind)])
    generate_samples, engine_gain = {
        "engine": (generate_engine, 0.0),
        "wind": (generate_wind, 0.25),
        "alarm": (generate_alarm, 0.6),
        "impacts": (generate_impacts, 0.6),
        "machinery": (generate_machinery, 0.0),
    }[kind]
    noise = normalize_noise(generate_samples(rng, count))
    if engine_gain:
        noise += engine_gain * normalize_noise(generate_engine(rng, count))
    # A headset's microphone falls off below 100 Hz.
    return normalize_noise(filter_audio(noise, 2, 100, "high"))


def generate_port_noise(position: int, seed: int, count: int) -> Samples:
    """Return noise whose kind changes every 17 s, and differs for each `position`."""
    kind_indices = (np.arange(count) // (17 * RATE) + position) % len(NOISE_KINDS)
    noises = [generate_noise(kind, seed, count) for kind in NOISE_KINDS]
    shifted = [np.roll(noise, position * 41 * RATE) for noise in noises]
    return np.asarray(np.choose(kind_indices, shifted))


def list_warning_sounds() -> dict[str, Samples]:
    """Return recorded screams and sirens."""
    paths = [*SCREAM_DIRECTORY.glob("Scream*"), *EFFECT_DIRECTORY.glob("FireStation*.wav")]
    return {path.stem: read_sound(path) for path in sorted(paths)}
