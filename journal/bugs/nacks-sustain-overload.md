# NACKs kept a relay near its capacity overloaded

**Found by** a review of the promises, and reproduced in the simulator by comparing runs with and without listeners' NACKs.

**Symptom.** With 400 headsets, 5% loss and 7.5% of a core for each relay, 41 to 54% of ordinary speech was on time. With no NACKs, 97% was.

**Cause.** Frames that wait at the relay look lost, and each gets several NACKs: 0.7 per pair, against 0.2 otherwise. An `Overloaded` record stopped them for
100 ms, after which all listeners resumed together.

**Fix.** For 2.5 to 7.5 s after its primary's record, a listener requests an ordinary frame once, at the last useful time. Only the primary's record counts,
because that one NACK goes to the standby.

| Ordinary speech on time, seeds 1 to 3 | % |
| --- | --- |
| Before | 41, 41, 54 |
| No NACKs for 2 s | 95, 94, 93 |
| One NACK for 2 s; for 5 s | 96, 95, 96; 96, 97, 97 |
| Two NACKs for 5 s | 94, 97, 96 |
| **One late NACK for 5 s** | 98, 99, 99 |

Limiting the relays' own NACKs too gained nothing. Seeds 4 to 7, which were not used for that choice, rose from 50% to 97% over 12 s, and priority speech from 96.6% to 98.8%.

**Cost and limits.** After a short overload, such as a stall causes, about 99.7% of ordinary speech is on time for those seconds at 5% loss, in place of nearly 100%.
The loop starts again when the time ends, so such a relay still misses 99%.

**Tests.** `nacks_do_not_keep_a_relay_near_its_capacity_overloaded`. `a_relay_near_its_capacity_stays_on_time` is an expected failure.
