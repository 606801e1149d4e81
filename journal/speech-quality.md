# Every frame on time can still sound bad

## Problem

The first run of `tools/measure_speech_quality.py` scored 3.64 to 3.77 between sites, against 4.37
for the codec alone. In the two runs with counters, that listener had played every frame inside its
deadline, so the on-time share did not show the damage.

Playout lets a frame that misses its target play later, up to the deadline. Between sites that is
tens of milliseconds later. The listener concealed 6 and 9 times while waiting for such frames, and
then resampled at 0.5% to get back to the target.

## Is resampling harmless?

We had assumed so. To test it alone, the codec's output was warped offline toward a target delay
that is redrawn every 2 s. PESQ for two seeds:

| Standard deviation of the target | Rate at most 0.5% | 0.05% | 0.01% |
| --- | --- | --- | --- |
| 0.2 ms | 4.38, 4.37 | 4.38, 4.37 | 4.37, 4.37 |
| 3 ms | 4.26, 4.17 | 4.37, 4.36 | 4.37, 4.37 |

No listening test was made, so part of this may be PESQ's sensitivity to alignment.

## Decision

A small excess delay inside the deadline shrinks at 0.05%, and a lossy path's target allows one more
frame for repairs where the deadline has room.

| Three seeds | On site | Between sites | Mean delay between sites |
| --- | --- | --- | --- |
| Before | 4.01, 4.18, 4.14 | 3.77, 3.76, 3.64 | 84 to 86 ms |
| After | 4.37, 4.37, 4.35 | 4.35, 4.32, 4.30 | 86 to 92 ms |

The two changes were measured only together on real clients. They do not explain the on-site column:
there the first runs missed 0.5 to 1.3% of frames and the later ones at most one frame, and both the
machine's load and the engine's repair code changed in between.

## A click that was not one

Each recording peaked near -50 dBFS above 12 kHz, against -83 for the codec. In both recordings
examined, the peak was at the loudest syllable, not at the relay crash, and the limiter alone gives
the same level.

## A wandering target

Later runs scored 4.27 to 4.35 between sites, with almost no frame lost. The lag of each recording
against its source showed a sawtooth: the target follows noisy quantiles, and the delay rose by up to
10 ms at the full rate, then fell at the slow rate.

| Option | PESQ between sites |
| --- | --- |
| Before | 4.27, 4.35, 4.30, 4.28, 4.29 |
| Raise the delay at the slow rate too | 4.30, 4.24, 4.26, 4.24 |
| **Leave errors of up to 15 ms, where the target is over 30 ms below the limit** | 4.34, 4.35, 4.34, 4.33, 4.36, 4.32, 4.35, 4.37 |

The guess that the slow rate is free was wrong. Each new spurt starts at the target, so the error
persists only on an open microphone.
