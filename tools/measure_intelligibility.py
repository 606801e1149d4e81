"""Checks gain control in port noise, and counts word errors among open microphones.

Usage: measure_intelligibility.py [gain | words] [--seed N]

`gain` runs the `process_speech` example that PROCESS_SPEECH names. `words` runs real headsets of
the program that QUAYVOX names. The scores are a model's, not listeners'. The exit status is 1 if a
target is missed.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from intelligibility import sounds
from intelligibility.recognizer import Recognizer
from intelligibility.sounds import RATE, Samples
from local_cluster import REPOSITORY, run_cluster
from scipy import signal
from scipy.io import wavfile

PROCESS_SPEECH = os.environ.get(
    "PROCESS_SPEECH", str(REPOSITORY / "target/release/examples/process_speech")
)
NOISE_SAMPLE_COUNT = 300 * RATE
SNR_DB = 10
VOICES = ["es_MX_f_Allison", "fr_CA_f_June", "it_IT_m_Carlo", "ru_RU_f_IvrvoiceRU"]
QUIET_GAIN = 0.2
PAUSE = np.zeros(RATE * 6 // 10)
LEAD_IN = np.zeros(6 * RATE)
SENTENCES_PER_GROUP = 3
# Microphones, and the first one's position in the noise.
CREWS = [(1, 0), (4, 0), (4, 1), (4, 2)]

Result = tuple[str, float, bool]


def run_stage(samples: Samples, stage: str) -> Samples:
    data = samples.astype("<f4").tobytes()
    output = subprocess.run([PROCESS_SPEECH, stage], input=data, capture_output=True, check=True)
    return np.frombuffer(output.stdout, "<f4").astype(np.float64)


def measure_gains_db(samples: Samples) -> Samples:
    """Return the gain of each frame."""
    output_powers = sounds.measure_frame_powers(run_stage(samples, "gain-control"))
    return np.asarray(10 * np.log10(output_powers / sounds.measure_frame_powers(samples)))


def check_gain(noise_rms: float, seed: int) -> Iterator[Result]:
    noises = {
        kind: noise_rms * sounds.generate_noise(kind, seed, NOISE_SAMPLE_COUNT)
        for kind in sounds.NOISE_KINDS
    }
    for kind, noise in noises.items():
        gain_db = max(measure_gains_db(scale * noise).max() for scale in (QUIET_GAIN, 1))
        yield f"Greatest gain in 300 s of {kind}, dB (at most 1)", gain_db, gain_db <= 1
    for voice in VOICES:
        paths = sorted((sounds.PROMPT_DIRECTORY / voice).glob("vm-*.g722"))[:40]
        speech = np.concatenate(
            [part for path in paths for part in (sounds.read_sound(path), PAUSE)]
        )
        mixes = [speech[: 15 * RATE] + noise[: 15 * RATE] for noise in noises.values()]
        gain_db = min(measure_gains_db(QUIET_GAIN * mix)[-1] for mix in mixes)
        label = f"Least gain after 15 s of a voice 14 dB too quiet, {voice}, dB (at least 9)"
        yield label, gain_db, gain_db >= 9
    for name, sound in sounds.list_warning_sounds().items():
        idle_count = 0
        for noise in noises.values():
            warning = np.concatenate([LEAD_IN, 0.5 * sound])
            is_idle = run_stage(warning + noise[: len(warning)], "activity")[::960] < 0
            is_audible = sounds.measure_frame_powers(warning) > 2 * noise_rms**2
            idle_count += int(np.sum(is_idle[: len(is_audible)] & is_audible))
        label = f"Frames of {name}, 3 dB above the noise, that could be lowered (none)"
        yield label, idle_count, idle_count == 0


def record_crews(directory: Path, speech: Samples, noise_rms: float, seed: int) -> list[Samples]:
    """Return what a listener hears in each of `CREWS`, whose first microphone has `speech`."""
    for index, (microphone_count, first_position) in enumerate(CREWS):
        for member in range(microphone_count):
            noise = sounds.generate_port_noise((first_position + member) % 5, seed, len(speech))
            samples = np.clip(noise_rms * noise + speech * (member == 0), -1, 1)
            wavfile.write(directory / f"{index}-{member}.wav", RATE, np.int16(32767 * samples))
    with run_cluster(directory / "cluster") as cluster, ExitStack() as stack:
        listeners = []
        for index, (microphone_count, _) in enumerate(CREWS):
            cluster.run_ctl("channel", "add", f"crew-{index}")
            for role in ["listener", *range(microphone_count)]:
                user = f"{index}-{role}"
                cluster.run_ctl("user", "add", user)
                cluster.run_ctl("join", user, f"crew-{index}")
            listeners.append(stack.enter_context(cluster.run_headset(f"{index}-listener")))
            for member in range(microphone_count):
                path = directory / f"{index}-{member}.wav"
                headset = stack.enter_context(cluster.run_headset(path.stem, microphone=path))
                headset.send_command("mode open")
        time.sleep(len(speech) / RATE)
        return [np.array(listener.read_audio()) / 32768 for listener in listeners]


def check_words(
    sentences: list[tuple[str, Samples]], noise_rms: float, seed: int
) -> Iterator[Result]:
    speech, groups = LEAD_IN, []
    for index in range(0, len(sentences), SENTENCES_PER_GROUP):
        texts, recordings = zip(*sentences[index : index + SENTENCES_PER_GROUP], strict=True)
        start = len(speech) - len(PAUSE) // 2
        speech = np.concatenate([speech, *(x for audio in recordings for x in (audio, PAUSE))])
        groups.append((" ".join(texts), slice(start, len(speech) - len(PAUSE) // 2)))
    speech = np.concatenate([speech, LEAD_IN])
    with tempfile.TemporaryDirectory() as name:
        heard = record_crews(Path(name), speech, noise_rms, seed)
        recognizer = Recognizer(Path(name))
    counts = {microphone_count: np.zeros(2) for microphone_count, _ in CREWS}
    for (microphone_count, _), samples in zip(CREWS, heard, strict=True):
        lag = np.argmax(abs(signal.correlate(samples, speech))) - len(speech) + 1
        aligned = np.roll(samples, -lag)
        for text, span in groups:
            counts[microphone_count] += recognizer.count_errors(text, aligned[span])
    for microphone_count, (error_count, word_count) in counts.items():
        percent = float(100 * error_count / word_count)
        label = f"Errors in {word_count:.0f} words, {microphone_count} microphones, % (at most 14)"
        yield label, percent, percent <= 14


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("check", nargs="?", choices=["gain", "words"], help="default: both")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    sentences = sounds.list_sentences()
    speech_rms = sounds.measure_weighted_rms(np.concatenate([audio for _, audio in sentences]))
    noise_rms = speech_rms * 10 ** (-SNR_DB / 20)
    checks = {
        "gain": check_gain(noise_rms, arguments.seed),
        "words": check_words(sentences, noise_rms, arguments.seed),
    }
    are_all_met = True
    for name in [arguments.check] if arguments.check else checks:
        for label, figure, is_met in checks[name]:
            print(f"{label}: {figure:.1f}{'' if is_met else ', missed'}", flush=True)
            are_all_met &= bool(is_met)
    return 0 if are_all_met else 1


if __name__ == "__main__":
    sys.exit(main())
