# Noise suppression, voice activation and gain control

All figures come from `tools/compare_audio_options.py`: 34 s of recorded speech, plus synthetic
steady noise that is flat to 200 Hz and then falls by 6 dB per octave. There was no recording of a
quay, so impacts, wind and reversing alarms are untested.

## Noise suppressor: none

Each suppressor is followed by the codec, at complexity 9.
Cells are PESQ / STOI; STOI estimates intelligibility.

| Suppressor | Delay | Share of a core | SNR 60 dB | 20 dB | 10 dB | 0 dB |
| --- | --- | --- | --- | --- | --- | --- |
| **None** | 0 | 0 | 4.39 / 0.993 | 2.33 / 0.943 | 1.38 / 0.873 | 1.08 / 0.694 |
| WebRTC (`sonora-ns`) | 6.0 ms | 0.1% | 4.09 / 0.983 | 3.04 / 0.934 | 1.91 / 0.866 | 1.18 / 0.720 |
| RNNoise (`nnnoiseless`) | 10.0 ms | 0.9% | 3.46 / 0.968 | 2.90 / 0.956 | 1.94 / 0.908 | 1.30 / 0.750 |

Both make noisy speech more pleasant, and both damage clean speech. WebRTC's leaves intelligibility
about where it was. RNNoise adds up to 0.056, but takes 10 of the 28 ms that two Wi-Fi legs and
their repairs have. The client therefore has no suppressor. The code for both is in
`crates/audio/examples/process_speech.rs`.

## Voice activation

The deadline leaves little room for pre-roll: a frame that is sent 20 ms late keeps its capture
time and has 8 ms left on site, and one that is 40 ms late cannot play. So the detector itself must
catch the first consonant. It decides at the end of a frame, which gives up to 20 ms of lookahead
at no cost, and it compares three bands with their own noise floors, because an "s" is weak overall
but strong at 5 kHz.

Milliseconds clipped at the sender, mean / maximum over ten frame alignments. "Stop" is three
espeak-ng voices; "seven" and "all" are recordings.

| Detector, pre-roll frames | Speech | SNR 40 dB | 20 dB | 10 dB | 0 dB |
| --- | --- | --- | --- | --- | --- |
| 9 dB in each band, 1 | stop | 0 / 0 | 0 / 0 | 0 / 0 | 100 / 124 |
| 9, 6 and 4.8 dB, 0 | stop | 0 / 0 | 0 / 0 | 0.3 / 4 | 9 / 24 |
| **9, 6 and 4.8 dB, 1** | stop | 0 / 0 | 0 / 0 | 0 / 0 | 0.2 / 4 |
| 9 dB in each band, 1 | seven | 0 / 0 | 0 / 0 | 0 / 0 | 4 / 12 |
| **9, 6 and 4.8 dB, 1** | seven | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| 9 dB in each band, 1 | all | 1.3 / 22 | 12 / 104 | 49 / 270 | 129 / 448 |
| 9, 6 and 4.8 dB, 0 | all | 3.9 / 42 | 2.2 / 28 | 51 / 290 | 108 / 462 |
| **9, 6 and 4.8 dB, 1** | all | 1.3 / 22 | 0.1 / 8 | 41 / 270 | 94 / 442 |
| 9, 6 and 4.8 dB, 2 | all | 0 / 2 | 0 / 0 | 33 / 250 | 82 / 422 |

The first version used one threshold. The power of noise varies less in a wider band, so the upper
bands can use lower ones; neither version sent anything in 300 s of noise alone. The threshold
gained far more than pre-roll does. The onset in "all" is the first sound within 30 dB of the
utterance's peak, which at low SNR can lie under the noise.

### A spectral detector

The table above describes the three-band detector, which is replaced. It also opened for noise whose
level swells slightly. The candidate is a likelihood ratio over 156 FFT bins, prototyped in NumPy:

| Detector | Mean clipped in "all" at 10 dB | Time open in noise swelling by ±2 dB | ±3 dB |
| --- | --- | --- | --- |
| Three bands | 41 ms | 50% | 72% |
| Likelihood ratio | 14 ms | 67% | 83% |
| Normalized by each frame's median bin | 43 ms | 0% | 0% |
| **Normalized by the median of earlier frames** | 8 ms | 4% | 21% |

Normalizing by the frame itself removes a broadband onset along with the swell. An onset is abrupt and
a swell is not, so earlier frames separate them.

The Rust version, with new noise for each trial; mean / maximum ms with one frame of pre-roll. The
unseen words and their voice played no part in choosing the constants.

| Speech | Three bands, 10 dB | Spectral, 10 dB | Three bands, 0 dB | Spectral, 0 dB |
| --- | --- | --- | --- | --- |
| "Stop" | 0 / 0 | 0 / 0 | 0.3 / 4 | 0 / 0 |
| Six synthetic commands | 8.2 / 48 | 3.0 / 46 | 40 / 116 | 27 / 122 |
| Eight unseen words | 3.9 / 54 | 0.8 / 26 | 40 / 102 | 33 / 88 |
| All recordings | 42 / 272 | 14 / 258 | 91 / 442 | 71 / 442 |

The worst recording starts with 260 ms about 20 dB below its speech level, so 10 dB under the noise.
At 40 dB SNR the -56 dBFS floor clipped 72 ms once, so it is now -60 dBFS.

## Gain control

What counts as speech has since changed: see [gain-control.md](gain-control.md).

Gain adapts only on frames that the detector calls speech, and leaves -26 to -16 dBFS alone, so a
well-set microphone is untouched. Inputs of -44, -24 and -14 dBFS leave at -28.3, -24.4 and
-16.4 dBFS, with PESQ 4.56, 4.64 (the scale's maximum) and 4.56.

### Only the wearer

A mean over frames followed anything that the detector passed: +13 dB after a step in the noise, +8 dB for
a neighbour, and 12 dB too low for seconds after a horn. The level now comes from 500 ms segments.

| Rule | Removes |
| --- | --- |
| A segment must rise and fall by 6 dB, and have the shape of speech | Steps and gusts. With gusts discounted only up to 20 dB, the gain still rose by 16 dB |
| One in 24 segments that are 6 dB below the wearer counts, but all in the 2 s after a press | A neighbour: under 2 dB in 30 s. No level tells a neighbour from a slipped microphone, so the gain must follow in the end |
| The middle half of 40 segments, without those 12 dB above the last five | A horn. A median was tried first, and moved by 3.4 to 4.2 dB on a recording of few, unequal words |

Through the codec, inputs of -44, -24 and -14 dBFS give PESQ 4.32, 4.37 and 3.97, against 4.29, 4.37 and 3.98
before. The last input is clipped.

## Voice activation in gusts

Anything above -23 dBFS counted as speech, so loud noise held the microphone open; that rule is gone. Gusts
still opened it. Candidates in NumPy, on synthetic diesel and wind at 0 dB SNR:

| Detector | Open in noise alone | Speech missed | Other cost |
| --- | --- | --- | --- |
| Level against the noise floor | 100% | 0% | |
| Level against the last 100 ms | 99% | 0% | |
| RNNoise's probability over 0.5 as a veto | 2% | 8% | Clips 80 ms of each onset at 10 dB, against 8 |
| A threshold from recent scores | 2% | 3% | Misses 48% of a monologue at 10 dB, which it takes for noise |
| Shape: discount each frame's level and tilt | 0% | 4% | Clips 52 ms in steady noise |
| **Shape, and level too while noise is steady** | 3% | 4% | |

The threshold from recent scores looked best until continuous speech was tried. In the harshest test noise, whose gusts
span ±12 dB and reach 800 Hz, the share of speech sent was:

| Change | Sent |
| --- | --- |
| Shape, also averaged over three frames | 72% |
| Count a tilt that rises 3 dB above recent frames | 79%, but open 28% of the time in place of 14%; rejected |
| Take the noise's shape from its quietest fifth, not only from windows near the floor | 80%; kept |

A longer confirmation period gained nothing. The Rust version, on voices and noise that played no part in choosing
the rule. Cells are percent open in noise alone / percent of speech missed at 0 dB / ms clipped at 10 dB:

| Noise | Before | After |
| --- | --- | --- |
| Steady | 0 / 4 / 36 | 0 / 2 / 31 |
| Swelling by ±5 dB | 76 / 0 / 0 | 2 / 2 / 16 |
| Diesel and wind | 100 / 0 / 0 | 3 / 2 / 49 |
| Faster diesel, stronger gusts | 31 / 1 / 9 | 4 / 3 / 65 |
| Buffeting | 98 / 0 / 0 | 5 / 1 / 0 |
| Traffic, a power plant, a mine, a turbine (sound effects of LinCity-NG) | 77 to 99 / 0 / 0 | 42 to 76 / 0 / 0 |
| A harbour, a train, water (the same) | 99 to 100 / 0 / 0 | 100 / 0 / 0 |

Noise whose shape keeps changing still opens it, so the headset warns once it has been open 30 s longer than closed. It
does not close, because a monologue looks the same.
