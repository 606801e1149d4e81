# False signals in a headset's first seconds

## Fallback just after enrolment

Enrolment returns before every relay has the new version. A headset that started at once was refused by
its own site, waited 1 to 3 s to retry, and meanwhile attached to another site, with the cue for "this
site's relays are down".

| Option | Decision |
| --- | --- |
| Enrolment waits for every relay | Not built: one unreachable site would delay every enrolment |
| Never fall back after a refusal | Not built: a site that is cut off from control refuses for as long as that lasts |
| For 1.5 s after the first refusal, retry every 0.5 s and do not fall back | Kept. It ends before the 3 s link alarm, and applies only before the first attachment |

The tests of real clients used to wait for all relays before starting a headset, which hid the fault.

## "Poor link" on a perfect link

Four clients that started together on loopback each counted 36 to 92 overdue frames in their first
second, and none later. We suspected the load of the handshakes, but the simulated testbed counted 26
for one talker once its link delay fell from 500 to 20 µs.

A new link counts as lossy, so playout steers to the delay limit: the deadline less the clock error. On
a wire that error is nearly 0, and a frame that plays microseconds after its target is overdue. The
margin is now at least 1 ms, and 32 starts counted no overdue frame. Ignoring the first report would
have hidden the count, and left the frames late.
