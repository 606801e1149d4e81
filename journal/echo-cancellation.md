# Echo cancellation

## Problem

A cabin with a loudspeaker returned the far end's speech. The target is 40 dB less echo, while a "stop" during double talk stays intelligible.

## Library

An earlier prototype measured a linear echo path with no double talk:

| Library | Delay, ms | Attenuation, dB | Build |
| --- | --- | --- | --- |
| **`sonora` 0.4** | 9 | 52 | Rust |
| `aec3` 0.4 | 10 | 49 | Rust |
| `webrtc-audio-processing` 2.1 | 9 | 44 | C++, Meson and Abseil |
| SpeexDSP 1.2.1 | 0 | 31 | C |

## Tuning

The guess that the default tuning would do was wrong: its suppressor needs much of a short word to open. The far end is 36 s of LibriVox speech, through a
simulated room (30 ms of delay, a tail of 150 ms). Twelve synthesized "stop"s overlap it. Each cell has the attenuation after 4 s in dB, the worst word's level
change in dB, and the words' STOI.

| Change | Echo 10 dB below the word | Equal | 6 dB above | Equal, distorting loudspeaker |
| --- | --- | --- | --- | --- |
| None | 47, -10.4, 0.64 | 47, -15.9, 0.49 | 48, -36.6, 0.48 | 47, -15.0, 0.48 |
| Trust the linear filter up to 20 dB | 46, -3.5, 0.75 | 46, -14.6, 0.55 | 48, -37.2, 0.49 | 46, -6.6, 0.53 |
| Pass a band until its echo equals the near end | 47, -5.6, 0.74 | 48, -13.8, 0.56 | 48, -16.3, 0.47 | 44, -10.4, 0.56 |
| Gain rises 8 times per block, not 2 | 47, -2.7, 0.84 | 46, -5.8, 0.67 | 48, -10.8, 0.55 | 44, -5.3, 0.67 |
| All, with 15 dB and 4 times | 45, -0.9, 0.91 | 46, -5.8, 0.77 | 47, -8.3, 0.60 | 39, -1.8, 0.78 |
| **All, with 15 dB and 8 times** | 45, -0.7, 0.94 | 45, -4.1, 0.82 | 47, -6.4, 0.65 | 38, -1.1, 0.83 |
| All, with 20 dB, passing four times the echo | 35, -0.7, 0.96 | 36, -2.1, 0.90 | 35, -3.3, 0.76 | 31, -0.7, 0.91 |

A lost "stop" is worse than a faint echo, so the kept row accepts 38 dB with distortion, and 33 dB instead of 41 in the first 4 s. With noise 29 dB below the
echo, every row ends near the noise, at 28 to 33 dB. No real cabin, and no clock drift between two sound cards, was measured.

## Position

The filter is in the engine, behind a trait, so each shell gets the same timestamps and the browser does not link it. Its 10 ms blocks align with frames, so
only its 9 ms add to their age. Audio that is inside it at a press or a change of channel is replaced with silence, because it was not meant for that channel.
