# A fast link that gains loss and jitter misses the target (open)

**Found by** an independent test of devices and links: with 5% loss and 0 to 8 ms of jitter, 78 to 96% of frames were on time.

**What the scenarios lack.** Their links have loss and jitter from the first datagram. Simulated shares on time over 40 s, with 48 headsets and 5% loss:

| Delay | From the start | After 5 s of a clean 0.05 ms link |
| --- | --- | --- |
| Uniform, 0 to 8 ms | 99.7 | 91.8 |
| Median 2 ms, p99 8 (the reference) | 100.0 | 95.4 |
| Median 1 ms, p99 8 | 98.6 | 97.5 |

**Likely cause.** The unloaded round trip rises by only 1/32 per pong, so the link counts as fast for half a minute. A fast link gets no
copies, and its jitter counts as a queue. A link with a low minimum and a long tail stays fast for good.

**Not fixed.** The same rules protect full cells, so a change needs the cell sweeps.
`a_fast_link_that_gains_loss_and_jitter_stays_on_time` is expected to fail.
