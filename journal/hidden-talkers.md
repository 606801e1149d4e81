# Hidden talkers

**Problem.** With 40 headsets in three hidden groups (`limits/hidden-crash-small`), 85% was played, against 96.7% if they sense each other. Two thirds of all uplink attempts failed.
Two talkers that wait for the same burst of the access point start together when it ends. The voice category's backoff is at most 63 µs and a frame takes 100,
so all seven attempts collide.

**The limit.** With an uplink that bypasses the radio, 97.1% is played; the rest is the scenario's own loss, in bursts that no repair can hide. With only pings and NACKs
bypassing it, 89.3%: most collisions are between talkers.

Means of 4 to 6 seeds in the simulator, with each rule forced on:

| Rule | Played | On time |
| --- | --- | --- |
| 0.2.1 | 85.3 | 84.1 |
| Each datagram repeats one frame; two | 84.8; 84.3 | 83.5; 82.4 |
| One frame repeated, and a random offset of up to 5 ms for each | 83.8 | 82.6 |
| A new offset after each pair of NACKs, and no repair | 87.9 | 87.3 |
| Pings as best effort | 81.2 | 79.7 |
| Frames as best effort | 86.5 | 67.0 |
| Two frames per datagram | 90.1 | 85.8 |
| Two frames, no repair, and a new batch phase after NACKs | 90.7 | 90.2 |
| Two frames, as best effort | 94.9 | 82.9 |
| Two frames, as best effort, no repair, and a new batch phase | 95.2 | 92.7 |
| **Adopted:** the same with no new phase, and only after detection (16 seeds) | 95.0 | 91.6 |
| Two frames, no repair, and a free uplink | 95.7 | 95.7 |

Best effort's window grows to 1,023 slots, so its retries separate. We first rejected it, because alone it only makes speech late: at one frame per datagram, too many stations
contend for what the access point leaves. We also guessed that offsets would converge to a schedule. They do not: a talker that moves also moves its listeners' burst.

**Detection.** The rule costs a lossy cell with no hidden talkers 5 points, so it needs evidence: a CUSUM of uplink loss beyond the downlink's, while the access point has no long queue.
16 seeds, and 4 of `cell-dispatch-lossy`, which has 99.27% on time without the rule:

| Detector | Played | Longest silence, ms | Lossy cell |
| --- | --- | --- | --- |
| The existing `CollisionDetector` | 94.2 | 3,680 | 99.27 |
| **CUSUM, at most 3 losses per pong** | 95.0 | 1,080 | 99.27 |
| At most 6 | 95.2 | 540 | 98.86 |

Late datagrams, which a pong reports as lost, caused false detections. They now count as downlink loss, which is at least 4%; 94.9% is still played.

While pings go unanswered, frames return to the voice category; without that the longest silence was 3.3 s. Priority and safety-critical speech never leaves it.

**Cost.** With 5% loss in bursts of 40 ms and no hidden talkers, false detections cost 0.6 points on time. A headset that roams away keeps the rule for up to 60 s.
