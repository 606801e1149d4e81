"""Scores codec modes, loss repair, noise suppressors, voice activation and the limiter, offline.

Needs espeak-ng. Run `cargo build --release --example process_speech` first.
"""

import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
from pystoi import stoi  # type: ignore[import-untyped, import-not-found, unused-ignore]
from speech_scoring import (
    SAMPLE_RATE,
    SPEECH_RMS,
    Samples,
    align_audio,
    load_utterances,
    measure_lag,
    measure_pesq,
    measure_rms,
    read_wav,
    resample_audio,
    run_stage,
)

SAMPLES_PER_MILLISECOND = SAMPLE_RATE // 1000


def create_noise(sample_count: int, snr_db: float, seed: int = 1) -> Samples:
    """Returns steady, engine-like noise: flat to 200 Hz, then falling by 6 dB per octave."""
    spectrum = np.fft.rfft(np.random.default_rng(seed).standard_normal(sample_count))
    frequencies = np.fft.rfftfreq(sample_count, 1 / SAMPLE_RATE)
    noise = np.fft.irfft(spectrum / np.hypot(1, frequencies / 200), sample_count)
    return np.asarray(noise * SPEECH_RMS / measure_rms(noise) / 10 ** (snr_db / 20))


def compare_codecs(speech: Samples) -> None:
    loss_percents = [0, 0.1, 1, 5, 9.75]
    print(f"PESQ at packet loss of {loss_percents} percent")
    speech = np.tile(speech, 3)
    for options in [
        "",
        "--complexity 9",
        "--bits-per-second 16000",
        "--celt",
        "--celt --bits-per-second 32000",
        "--celt --bits-per-second 40000",
        "--fec",
        "--fec --bits-per-second 40000",
        "--redundancy",
    ]:
        results = [
            run_stage(speech, f"codec {options} --loss-percent {loss}") for loss in loss_percents
        ]
        scores = " ".join(f"{measure_pesq(speech, output):.2f}" for output, _ in results)
        print(f"  {options or 'default':32} {scores}  {results[0][1]}", flush=True)


def suppress_noise(samples: Samples, stage: str) -> tuple[Samples, float]:
    """Returns the output, and the run time as a percentage of the audio's duration."""
    if stage == "none":
        return samples, 0.0
    sample_rate = 16_000 if stage == "webrtc" else SAMPLE_RATE
    samples = resample_audio(samples, SAMPLE_RATE, sample_rate)
    start_time = time.perf_counter()
    output, _ = run_stage(samples, stage)
    cpu_percent = 100 * (time.perf_counter() - start_time) * sample_rate / len(samples)
    return resample_audio(output, sample_rate, SAMPLE_RATE), cpu_percent


def compare_suppressors(speech: Samples) -> None:
    print("Noise suppressor, then codec")
    for snr_db in [60, 20, 10, 0]:
        for stage in ["none", "webrtc", "rnnoise"]:
            suppressed, cpu_percent = suppress_noise(
                speech + create_noise(len(speech), snr_db), stage
            )
            output, _ = run_stage(suppressed, "codec")
            print(
                f"  SNR {snr_db:2} dB {stage:8} PESQ {measure_pesq(speech, output):.2f}"
                f"  STOI {stoi(speech, align_audio(speech, output), SAMPLE_RATE):.3f}"
                f"  delay {measure_lag(speech, suppressed) / SAMPLES_PER_MILLISECOND:4.1f} ms"
                f"  CPU {cpu_percent:.2f}%"
            )


def find_onset(utterance: Samples) -> int:
    """Finds the first 5 ms whose pre-emphasized power is within 30 dB of the peak."""
    block_length = 5 * SAMPLES_PER_MILLISECOND
    differences = np.diff(utterance)
    blocks = differences[: len(differences) // block_length * block_length].reshape(
        -1, block_length
    )
    powers = np.mean(blocks**2, axis=1)
    return int(np.argmax(powers[1:] > powers.max() / 1000) + 1) * block_length


def synthesize_word(word: str, voice: str) -> Samples:
    with tempfile.NamedTemporaryFile(suffix=".wav") as file:
        subprocess.run(["espeak-ng", "-v", voice, "-w", file.name, word], check=True)
        samples = np.trim_zeros(read_wav(Path(file.name)))
    return np.pad(samples * SPEECH_RMS / measure_rms(samples), SAMPLE_RATE // 10)


def measure_voice_activation(name: str, utterances: list[Samples]) -> None:
    print(f"Voice activation, {name}: milliseconds clipped after the onset, at 10 frame alignments")
    for snr_db in [40, 20, 10, 0]:
        for pre_roll_frame_count in [0, 1, 2]:
            clipped_ms: list[float] = []
            for utterance in utterances:
                for offset_ms in range(6000, 6020, 2):
                    onset = offset_ms * SAMPLES_PER_MILLISECOND
                    samples = np.pad(utterance[find_onset(utterance) :], (onset, SAMPLE_RATE))[
                        : 7 * SAMPLE_RATE
                    ]
                    samples += create_noise(len(samples), snr_db, seed=len(clipped_ms))
                    is_sent, _ = run_stage(samples, f"voice-activation {pre_roll_frame_count}")
                    clipped_ms.append(
                        np.argmax(np.append(is_sent[onset:], 1)) / SAMPLES_PER_MILLISECOND
                    )
            print(
                f"  SNR {snr_db:2} dB, pre-roll {pre_roll_frame_count}:"
                f" median {np.median(clipped_ms):.0f},"
                f" mean {np.mean(clipped_ms):.1f}, max {np.max(clipped_ms):.0f}"
            )


def measure_false_activation() -> None:
    noise = create_noise(300 * SAMPLE_RATE, 10)
    swell = np.sin(2 * np.pi * 0.7 * np.arange(len(noise)) / SAMPLE_RATE)
    for depth_db in [0, 1, 2, 3, 5]:
        is_sent, _ = run_stage(noise * 10 ** (depth_db * swell / 20), "voice-activation 0")
        print(f"Noise alone, swelling by {depth_db} dB: sent {is_sent.mean():.1%} of the time")


def measure_levels(speech: Samples) -> None:
    for gain_db in [-20, 0, 10]:
        output, _ = run_stage(speech * 10 ** (gain_db / 20), "gain-control")
        level_db = 20 * np.log10(measure_rms(output[len(output) // 2 :]))
        print(
            f"Gain control, input {gain_db:+} dB: output {level_db:.1f} dBFS,"
            f" PESQ {measure_pesq(speech, output):.2f}"
        )
    talker = speech / np.abs(speech).max()
    mix = np.sum([np.roll(talker, index * len(talker) // 8) for index in range(8)], axis=0)
    for scale in [1, 4]:
        outputs = {
            "limiter": run_stage(scale * mix, "limiter")[0],
            "clipping": np.clip(scale * mix, -1, 1),
        }
        for name, output in outputs.items():
            print(
                f"Eight talkers, input peak {scale * np.abs(mix).max():.1f}, {name}:"
                f" peak {np.abs(output).max():.3f},"
                f" PESQ {measure_pesq(mix, output):.2f}"
            )


def main() -> None:
    utterances = load_utterances()
    speech = np.concatenate(utterances)
    measure_levels(speech)
    measure_voice_activation(
        "synthetic 'stop'", [synthesize_word("stop", voice) for voice in ["en", "en-us", "en+f3"]]
    )
    commands = ["hold", "hoist", "lower", "free", "clear", "down"]
    measure_voice_activation(
        "synthetic commands",
        [synthesize_word(word, voice) for word in commands for voice in ["en", "en+f3"]],
    )
    measure_voice_activation("all recordings", utterances)
    measure_false_activation()
    compare_suppressors(speech)
    compare_codecs(speech)


if __name__ == "__main__":
    main()
