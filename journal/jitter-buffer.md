# Jitter buffer and playout

## Problem

On site, a frame must play within 60 ms, and every millisecond before that is time for repair. A
buffer that follows the worst recent delay passes the deadline, and a fixed one wastes a clean link.

## Design

Each talker has a *target* and a *limit*. A frame starts at its capture time plus the target. One that
misses the target still plays on arrival, up to the limit, and resampling steers back. So the target
decides the delay and the smoothness, and the limit decides the on-time share.

The target is the first NACK's time plus the time for repair: one median round trip on a clean path,
and three 90th-percentile round trips plus one frame on a lossy one. Quantiles cover the last 128
frames that no hop repaired. A new talker inherits the latest statistics from the same site.
In simulation, the on-site median is 47.3 ms on `peak-clean`, and about 58.5 ms on the reference link.

A first estimator followed a decaying peak and added fixed margins of 2 and 25 ms (commit ef60f97). It
was replaced before any comparison, because the NACK timers need quantiles anyway and fixed margins do
not follow the link.

## What failed

- **First frames were dropped by the listener.** `peak` had 99.38-99.46% on first frames, and 16 were
  lost even with no loss. We suspected too few copies. The cause was the limit: it depends on each
  relay's clock error, and the second frame, arriving through the other relay, lowered it under the
  queued first frame. A 3 ms tolerance for first frames gave 99.998%, but one late first frame then
  pushed 14 frames past the deadline: a 280 ms gap in `dispatch-failover`. Holding the limit while a
  first frame is queued keeps the gain, and that gap is 40 ms.
- **Shrinking at 0.5% cost quality.** Between sites every frame played, yet PESQ was 3.64-3.77 against
  the codec's 4.37: late repairs stalled words, and the delay was then pulled back at the full rate.
  Excess delay under 15 ms and inside the limit now shrinks at 0.05%, and a lossy path has one more
  frame of margin. The margin raises the median between sites from 81 to 102 ms.
  A nearly identical variant scored 4.29-4.30; see `speech-quality.md`.
- **A frame played at 374 ms.** A floor on the budget, meant for slow sound devices, also overrode the
  300 ms limit when a new link's clock error was large. Random fault seed 3413 found it. Each frame now
  has its own expiry time, which no floor, smoothing or tolerance affects.

## When to pass the deadline

Recorded speech through the codec, with independently concealed frames:

| Concealed | 0% | 5% | 10% | 15% | 20% | 30% | 50% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| STOI | 0.992 | 0.968 | 0.936 | 0.898 | 0.867 | 0.815 | 0.650 |
| Extended STOI | 0.977 | 0.940 | 0.892 | 0.851 | 0.806 | 0.731 | 0.536 |

There is no knee, so the threshold is a judgement. Passing the deadline makes *every* frame late, so
we took the high end: 20% of the last 100 frames, with at least three in each quarter so that one
stall never qualifies. The delay returns at 8%.

## Recovery after a bad period

After 8 s of 20% loss and 30 ms of Wi-Fi delay (p99 200 ms), stale statistics kept delays raised and NACKs
late. An idle listener kept them until its next burst, however much later. Three rules fix that:

1. A run of outliers on one side (4 round trips, or 16 frames) replaces a window's earlier samples.
2. The raised delay ends after 25 consecutive frames that arrive in time.
3. A burst whose first frame took less than half of the recorded median does not inherit a raised delay.

| On time, % (`sweep`, simulated), in second | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Before | 25.4 | 27.2 | 62.8 | 86.0 | 92.3 |
| **All three** | 47.7 | 98.9 | 99.8 | 100.0 | 100.0 |
| Without 1 | 38.3 | 96.0 | 96.9 | 98.0 | 98.8 |
| Without 2 | 43.7 | 92.4 | 99.6 | 99.8 | 100.0 |
| Without 3 | 34.5 | 90.5 | 96.3 | 98.3 | 98.5 |

A raised delay also leaves one frame for repair, no longer a round trip: 144 ms instead of 210 on 40 ms Wi-Fi.

## Known cost

A frame whose predecessor is missing waits for it until the limit. Between sites, under 40 ms outages,
that holds the median delay near 122 ms where independent loss gave 81 ms. It is inside the deadline.
