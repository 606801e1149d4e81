# Hidden talkers collided for a whole second (partly open)

**Found by** random faults in the simulator.

**Cause.** Two talkers whose frames collide meet again every 20 ms. A relay sends no NACK for a burst that it has not seen, and the talker's
probes get through, so nothing made it shift its frames.

**Fix.** On a fast link, a burst's fifth frame carries a ping. If a pong shows that a third of the uplink's datagrams were lost, and none of the
downlink's, the talker draws a new send offset and pings again. Shifting after unanswered pings alone changed nothing.

**Cost and limits.** One pong for each burst. The longest silence was 1,760 ms in 24 seeds; 2 of 48 still exceed 500 ms, by up to 400.

**Tests.** `a_hidden_talker_does_not_collide_for_half_a_second`. With the [later work](../hidden-talkers.md), none of 224 seeds has a silence over 500 ms.

**Seen again.** Random seed 503070 failed `liveness` at dc2bcf6d: no one played a burst of 26 frames, 9 s after the last fault. Its frames were captured within 0.1 ms of another
talker's, on the same access point with two hidden groups. With one group the seed passes. We infer collisions from that timing, and did not trace the datagrams. A burst that short
can end before the shift takes effect; no further fix was tried.
