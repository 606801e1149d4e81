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
