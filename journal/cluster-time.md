# One node's wrong clock

A leader that was three hours ahead ran shift change three hours early. A sign-in at a node that was two years ahead pruned the records of ended
sessions everywhere.

| Option | Result |
| --- | --- |
| A skewed leader steps down | Fixes schedules only. Any node stamps requests and checks expiry |
| A replicated time that only advances | One clock that is ahead corrupts it for good |
| A skewed node refuses requests | Safe, but a clock then costs a node |
| The median of the clocks in heartbeats | Chosen. The skewed node keeps serving, with the right time |

With an even count, the middle clock nearer to the previous estimate wins, and a node that is cut off continues on its monotonic clock. A node that
has just started has no estimate, so it takes the earlier clock, unless that precedes the last change. That is the remaining limit: if one of three nodes is down,
and another starts while one clock is behind by less than the age of the last change, schedules are late by that much. The skew is reported. [Relays](bugs/slow-clock-delays-schedule.md) now decide that tie.

The HTTPS certificate was renewed by a monotonic timer, so it stayed expired after a date was corrected. Each handshake now compares its issue time with the clock.

## One estimator

Control nodes, recorders, relays and headsets each had their own filter: a median of nodes with a pause detector, a median of the last 15 samples, one followed recorder with a timeout, and the latest
status unless it had been queued. They are now one `TimeEstimator`: the median of each source's latest sample, the nearer of two, moved only beyond its error and a tolerance. The nearer of two is what following one
recorder did, and the headset's rule for queued samples replaced the control node's pause detector. So a peer's step back counts after 2 s. What stays apart is policy: the tie-break by relays, the majority that
confirms a time, and the two hosts that must agree before a relay dates a batch without one.
