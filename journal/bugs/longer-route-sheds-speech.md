# A longer route with loss shed speech

**Found by** an independent test of voice under network faults.

**Symptom.** A step from 10 to 80 ms of delay, with jitter and 5% loss, shed bursts for 2 to 5 s. In the simulator, 12 of 12 seeds shed.

**Cause.** Two missing datagrams of 16 confirmed a queue, as did a rise within the jitter. Random loss and reordering cause both.

**Fix.** On a line that was not full lately, loss confirms a queue only if it exceeds 5% by more than chance and reordering, or the delay grows
by twice the jitter allowance. Random loss no longer ends a probe there.

**Failed attempts.** Revoking the accepted delay whenever a probe ended shed speech in 9 of 12 seeds. Limiting a clear line after one window of
heavy loss took a line with 33 ms of jitter from 93% on time to 15 to 39%. Ignoring a delay that jumped took important speech on a full line to 82%.

**Limits.** A step during a probe, or a path that stalls repeatedly, still looks like a queue. The case on real processes therefore still fails on an overloaded host.

**Tests.** `a_longer_route_with_loss_seldom_sheds`.
