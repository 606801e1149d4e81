"""Measures mouth-to-ear delay in a recording of a microphone and a loudspeaker."""

import numpy as np
from voice_testbed import SAMPLE_RATE, Samples

WINDOW_SIZE = SAMPLE_RATE // 4
MAX_LAG = SAMPLE_RATE // 2
FFT_SIZE = 65536
MIN_SPEECH_RMS = 0.03
# A window of noise has a ratio of about 4.
MIN_PEAK_RATIO = 9


def measure_delays_ms(microphone: Samples, loudspeaker: Samples) -> Samples:
    """Returns the delay of each window with speech, by GCC-PHAT; NaN if it was not played."""
    frequencies = np.fft.rfftfreq(FFT_SIZE, 1 / SAMPLE_RATE)
    is_in_band = (frequencies > 300) & (frequencies < 4000)
    delays = []
    for start in range(0, len(microphone) - WINDOW_SIZE - MAX_LAG, WINDOW_SIZE):
        reference = microphone[start : start + WINDOW_SIZE]
        if reference.std() < MIN_SPEECH_RMS:
            continue
        spectrum = np.fft.rfft(loudspeaker[start : start + WINDOW_SIZE + MAX_LAG], FFT_SIZE)
        spectrum *= np.fft.rfft(reference * np.hanning(WINDOW_SIZE), FFT_SIZE).conj()
        phases = spectrum * is_in_band / (abs(spectrum) + 1e-12)
        envelope = abs(np.fft.ifft(phases, FFT_SIZE)[:MAX_LAG])
        is_matched = envelope.max() > MIN_PEAK_RATIO * envelope.mean()
        delays.append(envelope.argmax() * 1000 / SAMPLE_RATE if is_matched else np.nan)
    return np.array(delays)


def summarize_delays(delays_ms: Samples) -> dict[str, float]:
    matched = delays_ms[np.isfinite(delays_ms)]
    median, p95 = np.percentile(matched, [50, 95]) if len(matched) else (np.inf, np.inf)
    figures = {
        "p50_ms": median,
        "p95_ms": p95,
        "matched_percent": 100 * len(matched) / len(delays_ms),
    }
    return {name: round(float(value), 1) for name, value in figures.items()}
