# A fast link with jitter or late datagrams missed the target

**Found by** an independent test of devices and links: with 5% loss and 0 to 8 ms of jitter, 78 to 96% of frames were on time.

**What the scenarios lacked.** Their links had loss and jitter from the first datagram, and a median delay of 2 ms. None changed after a
headset had measured it, and none had both a low minimum delay and late datagrams. `link-change` and its tests have both.

| Cause | Fix |
| --- | --- |
| The unloaded round trip rises by 1/32 per pong, so a slower link counted as fast for a minute, and its jitter as a queue | After an outlier and a loss, the headset pings at the probe rate. Six raised round trips in a row restart its estimates |
| A fast link did not count late datagrams as loss, and took them for a busy cell | They count, unless the cell is contended. One that was overtaken is no sign of a queue |
| A long tail of delays looked like a busy cell | A queue keeps order. A lossy link whose datagrams overtake each other more often than they queue is not fast |
| A talker has few downlink samples, so it took uplink loss for collisions, and stopped repair | Uplink loss replaces the missing ones of the first 100 samples, or 250 with reordering |

Simulated shares on time, with 32 headsets, over 20 s that include the change (2 or 3 seeds):

| Link | From the start: before, after | After a clean link: before, after |
| --- | --- | --- |
| 5% loss; uniform, 0 to 8 ms | 100.0, 100.0 | 85.1, 99.3 |
| 5% loss; the reference delay | 100.0, 100.0 | 91.8, 99.6 |
| 5% loss; median 1 ms, p99 8 | 99.1, 99.7 | 98.0, 99.2 |
| No loss; 5% are 10 to 60 ms late | 95.9, 99.8 | 96.4, 99.6 |
| 5% loss; 20% are 2 to 12 ms late | 98.1, 99.4 | 95.6, 97.6 |

**Failed attempts.** Each gave more on these links, and harmed a full cell.

| Attempt | Harm |
| --- | --- |
| Any reordering makes a link slow | With 1% late datagrams, `cell-hidden` fell from 98 to 5%, and `cell-dispatch` from 97 to 69% |
| Ping after any outlier, with no loss | The start of a dispatcher's speech is a step for 44 listeners, whose pings filled the cell: 92% |
| Bound the relay's hold by the round trip | `cell-dispatch` 88% |

**Cost and limits.** The second after a change still misses about 7%. A large or bimodal jitter takes longer, and gives 96 to 98% over those
20 s. A full cell with 1% late datagrams missed the target before, and is lower now: `cell-crews` gives 95%, against 97.7%.
A cell's rise in load can pass for a step: `cell-crews` averages 99.5% over its first 8 s, against 99.7%, and 1 of 14 seeds has 97.6%.
One short round trip therefore cancels a step, and with no loss a fast link's unloaded round trip rises by only 1/256.

**Tests.** `testing/simulator/tests/link_change.rs`.
