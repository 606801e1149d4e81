# Batches in a saturated cell

**Problem.** At a muster point, one priority talker and 150 listeners on one access point, 56% was played; as ordinary speech it was 94%. Priority speech was never
batched. Batching it was not enough, because a level ended 0.4 s after its last sign, and batches remove the signs: the cell collapsed again every second or two.

Played percent in the simulator, mean of 3 to 8 seeds of `limits/muster`. *Bursts* has 150 listeners, and a talker who speaks 70% of the time, in bursts of 4 s.
*Flood* is the share on time of a cell of 30 with one flood of 5 s: it shows what a level costs once its cause has ended.

| Rule | 100 | 150 | 200 | Bursts | Flood |
| --- | --- | --- | --- | --- | --- |
| 0.2.1 | 94.0 | 56.1 | 35.5 | | 78.0 |
| Priority speech is batched | 98.5 | 97.3 | 77.4 | | |
| And levels last 20 s | 99.8 | 99.8 | 93.5 | | |
| And `Saturated` has four frames, not three | 99.9 | 99.9 | 99.99 | | |
| Four frames, short levels, an unbatched talker | 97.9 | 93.3 | 92.1 | 88.6 | |
| That, and each relapse quadruples the hold | 99.6 | 96.2 | 94.3 | 90.8 | |
| `Saturated` lasts while any datagram waits 1 ms | 99.97 | 99.98 | 98.1 | 97.8 | **37.6** |
| **Adopted** | 99.8 | 99.5 | 99.6 | 98.9 | 77.7 |
| Adopted, but the talker never batches priority speech | 99.8 | 99.5 | 96.8 | 98.9 | 77.7 |
| Adopted, but no longer hold after a recent saturation | 99.8 | 99.5 | 97.9 | 96.9 | 78.0 |
| Bound: four frames throughout | 100 | 100 | 99.99 | | |

**Adopted.** A level with batches lasts, for up to a minute, while datagrams still wait over 6 ms. Batches shorten no burst of the access point, so that wait
shows that the audience is still there. A collapse within 30 s of a saturation returns to it at once, and then outlasts a pause of 2 s.
A talker batches priority speech only in a saturated cell, because that delays listeners in every other cell. Safety-critical speech is never batched.

**Rejected.** A fixed long hold plays most, but keeps an ordinary cell late for 20 to 40 s after a flood. Counting relapses converged too slowly for a muster, and took the
return from a Wi-Fi outage for a relapse.

**Limits.** Four frames are never on time: the delay is about 150 ms. At 100 listeners, about 60% is on time. The listeners at the head of each burst see no wait, and
leave the level until the queue grows again.

**Other cells.** Over 16 seeds, `cell-overload` went from 96.3% to 95.8% on time and from 99.4% to 99.2% played, and `cell-lifts` from 99.6% to 99.3% on time. Both have sporadic collapses of 2 to 4 s,
before and after. Switching off the longer hold, the outage rules or the hidden-talker rule did not restore `cell-overload`; the cause may be another change, or noise.

**Receipts and statistics** keep their own deferral and jitter. With every channel recorded, `cell-dispatch` has 99.96% on time, against 99.97% (2 seeds).

## Two copies of a priority batch

At a muster of 200, one seed in six played under 97%: the one talker's batches collided, and a saturated cell has no NACKs. That talker sends only 12 datagrams a second, so it
now sends each to both relays. Repeating the previous batch instead would come 80 ms late.

## A single priority frame rides with its successor

In a muster of 200 the talker's level moves between congested and saturated. While congested it sent each frame once, with no NACK, and each collision cost all 199 listeners that frame.
The frame now also rides in the next datagram, which adds bytes and no datagram. Played, simulated: before 96.6-100% (mean 98.8, 18 seeds); after 98.9-100% (mean 99.8, 30 seeds).
