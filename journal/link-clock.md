# Clock offset between the ends of a link

## Problem

A listener plays just inside the deadline, so it needs a frame's age to a fraction of a millisecond,
from 1.5 exchanges a second per relay, on a link where 1% of packets are 20-60 ms late. An error in
the optimistic direction makes a whole run of frames late.

## Design

A two-state Kalman filter (offset, skew) takes NTP-style samples, with a variance that grows with the
sample's round trip. It needs constant memory and gives an error estimate. We did not build the usual
alternative, a regression over minimum-delay samples.

## Steps, in the simulator

| Step | Result |
| --- | --- |
| Error bound = half of the best round trip | `peak`, 30 s: 505 pairs played late, with gaps up to 1,300 ms |
| Bound = at least three standard deviations | 59 pairs played late |
| Least delayed datagram in *both* directions | `sweep`: 8 to 0 played late; with 6 ms Wi-Fi delay, 46,947 to 93; with a 100 ms WAN, 114,642 to 2 |

The wrong guess was that filtering one direction is a free improvement. The echo named the least
delayed datagram, but the return leg was whichever datagram carried it. Every hop so underestimated
the age by half the distance from the best delay to the typical one. Now the direction with more
datagrams, which is the voice's, has the better minimum, and the remaining bias is pessimistic.

## Long WANs

Half of the round trip is the only rigorous bound, and on a 140 ms WAN it expired every frame: silence.
Capping the margin in the expiry check restored audio, but weakened it for a new link's first, poor
sample too. The cap (40 ms) is now in the clock, and applies only after 32 samples. It assumes that the
best delays of the two directions differ by at most 80 ms.

That cap was wrong, and is gone. Overloaded real-process runs played frames 337 to 711 ms old, and a
test with one-way queueing on a trunk reproduced it. Trunks lost the cap first, then every link. The
price: 1.8% of frames are on time over a 120 ms WAN, against 84% at 100 ms.

## Age that an overloaded host hides

One overloaded `relay-faults` run still had 49 `too_old` frames after the trunk fix. Attempts to
reproduce that failed: with `dispatch-failover` on two cores, the oldest played frames were 268, 274
and 285 ms with the cap, and 270, 273 and 298 ms without it. Buffers then stopped at about 270 ms, so
up to 28 ms of age is hidden by something else. Two more defences were added, and
their gain is not measured:

- A listener that renders overdue blocks after a stall skips frames that have expired since.
- Buffers stop at 220 ms, which leaves 80 ms of slack. A link that needs more is silent.

A 200 s soak with a fault every 2 s, on 18 overloaded vCPUs, then reproduced it: 17,336 `too_old`
frames, up to 452 ms, with no cap but before the 220 ms ceiling. The first guess, a relay that reads
its clock before it receives, was wrong. The cause is that the filter stays where asymmetric samples
put it, while "half of the best round trip" falls with the next shorter sample: the true error can be
twice the bound. A unit test shows an error of 196 ms against a bound of 154. The filter now carries
a worst-case error through each correction. With that and the ceiling together, the same run had no
violation, and its oldest frame was 283 ms. That is 63 ms past the ceiling; neither was run alone.

## A bound from causality

A review of that fix found two things. The 63 ms were probably no hidden age: the ceiling applied to the
*estimated* age, and the margins allowed a true age of 284 ms. And the worst-case error was still unsound,
because it left out drift and the filter's extrapolation between samples. A seeded test with random queues
(up to 500 ms each way), idle times and drift made it understate an age by up to 232 ms.

Expiry no longer depends on the filter. No datagram arrives before it is sent, so each echo's transit time
bounds the offset; the least one, aged at 2,000 ppm, is kept. A queue, or a pause between reading the clock
and sending, only loosens it. The ceiling and the extra frame of margin are gone, and 5 ms of slack remain.
A soak of 900 headsets on 4 vCPUs, with a fault every 2 s, was so overloaded that its median delay was
277 ms. It had no `too_old` frame, and the oldest was 284 ms. (It did fail the liveness check.)

The bound overstates an age by the best delay of the *reverse* path, so a round trip above about 250 ms
is silent. No tighter bound exists without assuming symmetry. It also needs a limit on drift: with
clocks at ±10,000 ppm, frames played at 466 ms, so scenarios now accept ±1,000.

## The estimate, and the margin for its error

`sweep`, simulated, one run of 12 to 20 s each; on-time shares.

| Change | Condition | Before | After |
| --- | --- | --- | --- |
| Past a 100 ms round trip, echo the latest datagram, not the least delayed | WAN 90 ms; 100 ms | 96.7%; 85.1% | 98.9%; 89.0% |
| The same from 20 ms (rejected) | WAN 40 ms, p99 150 ms, three seeds | 98.1, 99.9, 99.9% | 98.3, 99.1, 99.6% |
| Skew prior of 500 ppm, from 200 | Clocks at ±1,000 ppm | 90.1% | 99.2% |
| On-site margin of a third of the bound, about 1.3 ms (rejected) | Reference link | 100.000% | 99.975% |
| Margin between sites of 4 ms, from 2.25 | WAN 100 ms, 30 s | 88.3% | 86.2% |

A minimum is lower in the busier direction, which on a long WAN set the two directions' delays about
4 ms apart. The last row is a cost, accepted because a WAN with heavy jitter once played 8% of its frames
up to 3 ms late. The wider skew prior makes that more likely.

A relay's *restart* caused rare gaps of 180 ms: a burst's first frame came over a session with two or three
samples, and anchored the playout just past the deadline. A link now adds 32 ms over its squared sample
count to each age. Over 60 restarts, late pairs fell from 14 to 0 and the longest gap from 180 to 60 ms.

## The dip at a WAN delay of 50 to 60 ms

The sweep's 60 ms point had 98.6%, between 99.99% at 40 and 80 ms. The cause was the 100 ms threshold above. It is compared
with the best *filtered* round trip, which on a jittery 60 ms WAN is below 100 ms, so the link stayed in the biased mode. The
bias is pessimistic in the busier direction and optimistic in the other. Up to 45 ms, the buffer's spare time hid it.

`sweep`, simulated, 16 s, seeds 11 to 15, which were not used to choose the changes. On time between sites, %, and pairs played late:

| WAN median, p99 (ms) | Before | Threshold of 40 ms | And a margin of the path's spread, from spare time |
| --- | --- | --- | --- |
| 50, 67 | 97.03-98.82; 4,792 | 100.000; 0 | 100.000; 0 |
| 60, 80 | 96.59-99.94; 4,389 | 100.000; 0 | 100.000; 0 |
| 70, 93 | 99.992-100; 7 | The same | 99.998-100; 0 |
| 40, 150 | 99.58-99.83; 0 | 99.32-99.81; 396 | 99.61-99.90; 8 |

We had rejected a lower threshold for the last row alone, without trying the first two. Unfiltered samples are unbiased but
noisy, and the margin covers that noise. It applies only where a whole frame period is left for repair, so not on site.

To look for other dips, we then ran 150 random combinations of sites, relays, WAN delay (1 to 90 ms) and loss, Wi-Fi loss and
delay, drift, mix tick and device delay. Eleven were under 99.9% on site or between sites, and three of those under 99%. All three had one relay per site
and 1% WAN loss: a lone relay sent one copy over the WAN, and from 35 ms a repair is too slow. `loss-repair.md` has the fix.
