# Slow sound devices, and parts of late frames

## Problem

Every figure assumed 5 ms for microphone and earpiece. With 15 ms, 1.4% was on time on the reference link, although `tools/link_limit.py` allows 100%.
The listener kept 18 ms for the network whatever its devices took, so nearly everything played, a few milliseconds late. Under 40 ms outages, 93.1% was on
time, and a frame that missed its time by 1 ms was lost whole.

Figures are simulated, on 2 seeds unless stated, except in [the last section](#on-real-processes).

## Spending the deadline

The floor of 18 ms is gone. The existing rule for slow links, four uplink copies and a mirror on the downlink, then applies by itself, because it compares the
round trip with the time that is left. Relays needed no change.

| `limits/devices-*`: on time on site, %; datagrams per pair | 15 ms | 20 ms | 25 ms |
| --- | --- | --- | --- |
| Before (1 seed) | 1.4; 2.03 | 0.03 | 0 |
| No floor | 99.989; 2.59 | 99.81; 3.03 | 0; 1.50 |
| A late frame may use 1 ms of the 2 ms clock margin | | 99.85; 3.03 | |
| Instead, a margin of 1 ms for every frame (rejected: it also moves the steady delay to 59 ms) | | 99.96; 3.00 | |
| **CELT where under three round trips are left** | 99.997; 2.57 | 99.997; 2.76 | 93.5; 2.99 |
| The deadline is kept down to 1.25 round trips, not 1.75 | | | 99.88; 3.02 |

At 27 ms the last row gives 98.8%, with 0.8% partial frames. We chose 1.5 round trips. Always doubling the copies at 15 ms gained 0.003 points for 0.11 datagrams. Mirroring
later saved no datagrams, because NACKs replaced the copies.

A slow microphone is not the same as a slow earpiece: only the talker knows it, and only the listener can act on it. Frames already announced their send
delay, so the listener subtracts it. With 10 ms in each, the result is that of 20 ms in the earpiece. A talker does not know its listeners' earpieces, and assumes its own.
With half of the headsets at 5 ms and half at 20, that gives 99.8%, so we added no message for it.

## Crowded cells: late speech beats none

The first version kept the deadline whenever 14 ms were left. That cut the first frame of each batch, and replaced redundancy with NACKs that the cell could not carry.

| Devices of 15 ms, 3 or 4 seeds: played, %; partial, % | Before | 14 ms for all | 21 ms for batches and lossy crowded cells | And a contended lossy cell is crowded |
| --- | --- | --- | --- | --- |
| `cell-crews` | 99.85 | 99.30; 12.9 | 99.92; 0.02 | |
| `cell-hidden` | 99.38 | 98.28; 23.0 | 99.81; 0.26 | |
| `cell-crews-lossy` | 99.46 | 97.97; 5.1 | 99.03; 0.44 | 99.96; 0.03 |
| `cell-dispatch-lossy` | 96.42 | 95.22; 9.7 | 99.01; 0.61 | 99.70; 0.22 |

A listener that gives up the deadline now allows the usual 25 ms, not 18. That is why more plays than before, and devices of 25 ms or more cost no extra
datagrams. The cost: 16 headsets in a lossy cell are 52% on time with slow devices while the contention of their start is remembered, and 99.6% to 99.9% after 70 s.

A relay counted its holds from a frame's end. Behind microphones of 21 ms it therefore held almost nothing: `cell-dispatch` took 0.83 datagrams per pair instead of 0.71,
and 5.7% of its frames were partial. A listener that has given up the deadline now requests a hold that is longer by its own microphone's delay: 0.68, and 0.08%.
With 10 ms in each device, that cell still had 6% partial frames, because the delay grows only once a fifth of the frames are late. For speech that is late anyway, 3 of 100 now suffice: 0.4%, and 99.6% played.

On the reference link without its loss, 15 ms devices were only 92% on time. Talkers took jitter for collisions, and shifted their frames by up to 10 ms, so listeners gave up the deadline.
The shift is now limited to the spare time, unless collisions last: 99.9%. A shorter hold gained nothing. With 20 ms that link stayed at 83-99.9%: jitter with no loss
looked like a busy cell, in which the deadline is given up. The trigger was one reordered datagram that a pong reported as lost. A slow link now counts as busy only after a queue, or
1% of uplink loss: 99.8-99.9% on 6 seeds. Taking reordering as proof of jitter failed (83-99.9%), because one stream's datagrams seldom overtake each other.

## CELT

The first byte of an Opus payload names its layer, so a listener takes the lookahead from each frame, and nothing is negotiated. A released listener decodes it too, and plays it
4 ms earlier than it reports. The [first comparison](codec.md) had assumed that all headsets must agree.

Its larger frames made `wan-limited` shed bursts for up to 4.6 s, on a line that was planned for SILK. A relay's pong now says when it has a limited line, and its headsets then keep to SILK.

## Outages of 40 ms

300 headsets on one site. The share varies by 0.3 points between seeds, so for these rows each link drew its outages from a generator of its own, which gives each variant the same outages.

| Change, cumulative | On time, % |
| --- | --- |
| Partial frames, which do not count | 93.25 |
| A late frame may use 1 ms of the clock margin | 93.44 |
| CELT once 1% of the frames miss | 93.77 |
| On such a link, the final NACK leaves 1.25 median round trips before the deadline, not a p90 | 93.89 |
| One outage no longer counts as collisions, which stopped the copies | 93.95 |

| Rejected | Gain | Why |
| --- | --- | --- |
| An unrequested last copy from the talker | 0.01 to 0.07 | The redundant copy leaves at nearly that time |
| A fifth or later NACK from the relay | 0 | |
| Twice the request budget | 0.03 to 0.07 | It [collapses cells](little-slack.md) |
| Not counting lost repairs as uplink loss | 0.16 | Weak hidden talkers fell from 79% to 67% on time |

The answers that an outage loses make the uplink look worse than the downlink, so about a tenth of the time a headset believed in collisions, and stopped its
copies and NACKs. Hidden talkers lose runs only on the uplink. So after two runs of four lost downlink datagrams within a minute, collisions now need 15 points more excess loss.
That gained 0.21 points on 400 headsets with dispatch channels (93.75% to 93.96%); the whole `bursty-wifi` with no events then had 93.95% to 94.10% on three new seeds. Holding no frame at the relay would add 0.04 for 0.24 datagrams per pair, and is not done.

## The timely part of a late frame

Recorded speech through the engine and relays under those outages, scored by ESTOI; 400 s for each row, one seed.

| Change, cumulative | ESTOI |
| --- | --- |
| Before | 0.914 |
| A frame up to 19 ms late plays its rest | 0.922 |
| The decoder returns to its state before the concealment, and decodes expired frames silently | 0.924 |
| A loss hint of 10% for the encoder | 0.929 |
| Later NACKs also name the unanswered frame | 0.932 |
| Later repairs also carry it | 0.936 |
| CELT instead of the hint | 0.941 |

On three new seeds, CELT had 0.938 and PESQ 2.73; SILK with the hint 0.937 and 2.84; CELT with it 0.941 and 2.57. So CELT buys the on-time share, not a better
sound. The hint is not used. At 24 kbit/s CELT lost 0.003, and at 40 it gained 0.0015. Both late repairs share datagrams that leave anyway.

A frame that started up to 3 ms late used to play whole, which made the next 30 frames late. Outside batches it now skips its overdue samples.

## On real processes

`quayvox loadtest` on one idle machine of 32 vCPUs, seeds 901 to 903, both builds in turn, for 10 s; `bursty-wifi` ran for 20 s with no events. Each run was valid, with no violation.
The 0.3.0 build was `5926443b`, before headsets told outages from collisions. With that, the simulator gives `bursty-wifi` 93.95% to 94.10% on three seeds.

| Scenario | On time on site, %: 0.2.1 | 0.3.0 (target) | Datagrams per pair: 0.2.1 | 0.3.0 (target) |
| --- | --- | --- | --- | --- |
| `limits/devices-15-ms` | 4.9-6.9 | 99.98-99.997 (99.7) | 2.16-2.22 | 2.66-2.73 (3) |
| `limits/devices-20-ms` | 0.0-0.1 | 99.991-99.998 (99) | 2.17-2.26 | 2.78-2.86 (3) |
| `bursty-wifi` | 92.8-93.1 | **93.4**, 94.0 and **93.7** (93.9) | 1.52-1.55 | 1.52-1.58 |
| `peak` | 99.994-99.996 | 99.997-99.999 (99.99) | 1.36-1.37 | 1.35-1.36 (1.4) |

`tools/measure_outage_speech.py --pair-count 4`, one run each on different seeds, with 5% loss in outages of 40 ms: ESTOI is 0.922 with 0.2.1 and 0.945 with 0.3.0 (target 0.935).
Word errors are 5.9% and 4.4% of 708.
