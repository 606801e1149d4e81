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
