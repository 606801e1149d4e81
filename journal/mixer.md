# A limiter and a resampler with no delay to spare

## Limiter

Eight talkers can sum to eight times full scale. The usual limiter delays its signal by a few
milliseconds to see peaks coming, which is most of one repair round.

The mixer already holds a whole block, so the limiter looks ahead inside that block, at no cost in
delay. Only a peak in the block's first samples finds the gain too high, and a soft knee rounds it.
PESQ against the unlimited sum of eight recorded talkers, in 2.5 ms blocks:

| Peak of the sum | Hard clipping | Limiter | Limiter's output peak |
| --- | --- | --- | --- |
| 1.4 (each talker peaks at full scale) | 4.60 | 4.60 | 0.85 |
| 5.6 | 2.32 | 4.53 | 0.88 |

The first row was a surprise: peaks of real speech rarely coincide, so even clipping is harmless
there. A delaying limiter was not built, because it could gain at most 0.11.

## Drift resampler

Playout evaluates a six-point Lagrange polynomial at each output sample's position in the frame,
for 3 samples of delay. It does not use `rubato`, which owns its phase: the schedule must own it,
so that headsets that do not decode follow the same schedule. The client does use `rubato` for
device and file rates.

## Edges

A revoked talker's audio must stop at once, and a fade-out would play more of it. The mixer instead
decays from the last sample that it has already played, over 2.5 ms. That removes the step and
carries no further speech.
