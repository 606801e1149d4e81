"""Generates the talkers' tones, and finds them in a headset's output and in exports."""

import contextlib
import os
import struct
import threading
import wave

import numpy as np

SAMPLE_RATE = 48_000
TONE_AMPLITUDE = 0.08
WINDOW_S = 0.02
WINDOW_SAMPLE_COUNT = round(WINDOW_S * SAMPLE_RATE)
AUDIBLE_LEVEL = 0.12
# A size of 0 means that the data lasts until the end of the stream.
STREAM_HEADER = b"RIFF\0\0\0\0WAVEfmt %bdata\0\0\0\0" % struct.pack(
    "<IHHIIHH", 16, 1, 1, SAMPLE_RATE, 2 * SAMPLE_RATE, 2, 16
)


def generate_tone(frequency_hz, sample_count, start_index=0):
    """Returns 16-bit samples."""
    phases = 2 * np.pi * frequency_hz * (start_index + np.arange(sample_count)) / SAMPLE_RATE
    samples = np.sin(phases) + np.random.normal(0, 0.05, sample_count)
    return (32767 * TONE_AMPLITUDE * samples).astype("<i2").tobytes()


def write_tone_file(path, frequency_hz, duration_s):
    with wave.open(str(path), "wb") as file:
        file.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        file.writeframes(generate_tone(frequency_hz, duration_s * SAMPLE_RATE))


def create_tone_fifo(path, frequency_hz):
    """Creates a FIFO at `path`, whose first reader gets an endless WAV file."""

    def write_samples():
        second = generate_tone(frequency_hz, SAMPLE_RATE)
        with contextlib.suppress(BrokenPipeError), open(path, "wb") as fifo:
            fifo.write(STREAM_HEADER)
            while True:
                fifo.write(second)

    os.mkfifo(path)
    threading.Thread(target=write_samples, daemon=True).start()
    return path


def measure_amplitudes(data, frequency_hz, taper):
    """Returns the amplitude at `frequency_hz` in each window of the 16-bit samples `data`."""
    sample_count = len(data) // 2 // WINDOW_SAMPLE_COUNT * WINDOW_SAMPLE_COUNT
    windows = np.frombuffer(data, "<i2", sample_count).reshape(-1, WINDOW_SAMPLE_COUNT)
    phases = 2 * np.pi * frequency_hz * np.arange(WINDOW_SAMPLE_COUNT) / SAMPLE_RATE
    carriers = (taper * [np.cos(phases), np.sin(phases)]).astype(np.float32)
    return np.hypot(*(carriers @ windows.T)) * 2 / taper.sum()


def measure_tone_levels(chunks, frequency_hz):
    """Returns (times, levels) of the windows in `chunks`, which are (read time, samples). A level
    of 1 is the sent one."""
    if not chunks:
        return np.zeros(0), np.zeros(0)
    data = b"".join(data for _, data in chunks)
    amplitudes = measure_amplitudes(data, frequency_hz, np.hanning(WINDOW_SAMPLE_COUNT))
    times = np.interp(
        (np.arange(len(amplitudes)) + 1) * WINDOW_SAMPLE_COUNT,
        np.cumsum([len(data) // 2 for _, data in chunks]),
        [read_time for read_time, _ in chunks],
    )
    return times, amplitudes / 32767 / TONE_AMPLITUDE


def find_tone_intervals(path, frequency_hz, threshold=500):
    """Returns the (start_s, end_s) offsets in which the WAV file has the tone."""
    with wave.open(str(path)) as file:
        data = file.readframes(file.getnframes())
    has_tone = measure_amplitudes(data, frequency_hz, np.ones(WINDOW_SAMPLE_COUNT)) > threshold
    edges = np.flatnonzero(np.diff(np.concatenate([[0], has_tone, [0]])))
    return [tuple(pair) for pair in np.round(edges * WINDOW_S, 2).reshape(-1, 2).tolist()]
