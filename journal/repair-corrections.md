# The causes behind the repair controller's misses

**Problem.** [The controller](repair-controller.md) missed several targets, had cliffs past a cell's capacity, and gave some wrong answers.
We traced the mean plan and the kinds of uplink datagram over time, and then removed one mechanism at a time. Figures are simulated means of
4 to 24 seeds, unless they say otherwise. Each was measured when its change was made, so they do not add up.

## Handshakes were the cliff

A headset dialled a relay again after 300 ms of silence, in case it had restarted. A collapsed uplink is silent too, so a cell of 96 started
440 handshakes in 8 s, and never recovered. We had blamed the talkers' copies. A restarted relay now answers with a reset, which costs no
uplink airtime, and a headset otherwise waits 1.5 s.

| On time, % | 96 headsets, reference link | 160 headsets | 112 on MCS 1 |
| --- | --- | --- | --- |
| Before | 4 | 69 | 29 |
| No copies after 60 ms of unanswered pings (we use 100) | 67 | | |
| Also batches after 150 ms; rejected, as `cell-flood` failed 2 of 12 seeds with 100 ms | 69 | | |
| **No blind handshake for 1.5 s**, with the other changes below | 91 | 92 | 86 |
| For 5 s | 89 | 92 | 88 |

7 of the sweep's 88 points are now over 2 points below repair off (8 seeds), by 6.7 at most; it was 75.

## Other causes

| Cause | Change | Case | Before | After |
| --- | --- | --- | --- | --- |
| Reports used the plan's loss estimate, which leaves out outages and queues | A separate total. Repairs concentrate in outages, so it exceeds the share of time | 25% burst loss, reported | 0-7%, real | Up to 42% |
| One flood, or a relay's pause, counted as a recurrent collapse | Only a second episode counts, unless the cell is busy; silence never does | `cell-flood`, worst second of 12 seeds, truncated frames as late | 98.0 | 99.2 |
| A full cell could settle at 5% collisions with no collapse, so no one batched | A busy cell with 1% uplink loss batches. At 0.1%, `cell-dispatch` falls to 98.3 | `cell-overload`, played, worst seed | 94.6 | 99.4 |
| Half of all second NACKs left before the first could be answered | Wait for the answer, then send the rest together | Reference link, datagrams per pair | 1.499 | 1.455 |
| Pings had their own datagrams | They leave up to 220 ms early with a NACK | The same | 1.455 | About 1.42 |
| The last round's answers are often late | Two more NACKs in it instead of one, for 0.036 datagrams per pair | 2.4 ms link, missed per million | 49 | 24 |
| All listeners requested a talker's lost frame at once | Each has its own offset, of up to 3 ms (we use 2) | `cell-dispatch-lossy` | 99.31 | 99.52 |
| Redundant frames filled a busy cell, and came late | None while NACKs run | 28 with dispatch and loss | 91.5 | 95.0 |
| Hidden talkers ran out of budget | A NACK funds its answer in any cell that is not busy | `cell-hidden` | 99.41 | 99.58 |
| Hidden talkers on a slow link doubled their collisions | No copies while uplink loss far exceeds the downlink's. Repair off gives 94 | 16 headsets, 2 groups, reference link | 73 | 89 |
| A repair that overtook its original raised the playout delay | Only a late one does | Clean link, median delay | 51.4 ms | 50.3 ms |
| The delay counted a clean downlink's jitter twice | Half the margin | The same with a 2.6 ms link | 52.5 ms | 50.7 ms |
| A fallback waited 60 ms for the old session | Only a local attachment waits | `drain-crash`, longest silence | 666 ms | 610 ms |
| A talker noticed its last relay's crash at its next ping | Its frames carry one every 100 ms | The same | 608 ms | 591 ms |
| Speech stayed late for 25 frames after any delay step | For as many frames as were late | 150 ms of delay every 3 s, not on time | 13.6% | 11.9% |

## A crash on a lossless link

The standby requested a single copy only after 30 ms without heartbeats, and a listener on a fast link sent no NACK at all. Now the standby
asks after one round trip, and remembers a listener's NACK that comes before the frame.

| Pairs missed at a crash, 250 headsets | Before | After |
| --- | --- | --- |
| Cells of 16 | 171 | 1.5 |
| 2 ms link (p99 8) | 70 | 16 |

Those NACKs, and the pings that follow, collapsed a cell of 72 in 7 of 20 seeds. So a listener sends none within 2 s of a delayed datagram,
and its pings are spread. Then 1 of 32 seeds failed. Attachments 140 ms apart after a restart, instead of 100, gave none, but left headsets
without a standby for 10 s, and `dispatch-failover` had gaps of 300 ms. In a lossy or contended
cell, a crash still costs about two frames.

## Frames without their start

We delayed a share of frames past their play time, through the real playout and codec, and scored recorded speech. The codec alone has a PESQ of 4.38.

| Late frames | By | Dropped | Start skipped | Played whole, later | 10 ms more delay throughout |
| --- | --- | --- | --- | --- | --- |
| 1% | 0-2 ms; 2-10 ms | 3.84 | 3.95; 3.95 | 4.04; 4.12 | 4.38; 4.38 |
| 5% | The same | 2.92 | 3.38; 3.31 | 3.76; 3.54 | 4.38; 4.31 |
| 14% | The same | 2.06 | 2.66; 2.53 | 3.71; 3.35 | 4.38; 4.08 |

Skipping beats dropping, but it is far from harmless, even for under 2 ms. Such frames counted as on time: 1.3% in `cell-overload`, 0.15% after
the flood in `cell-flood`, and none in `cell-crews` or `cell-dispatch`. A frame up to 3 ms late now plays whole. A later one still loses its start,
and its delay is then past the on-site deadline. Between sites, whose clock margin is up to 4 ms, a window of 1 ms remains.
`cell-overload` fell from about 99% on time to 97%. A lasting extra 10 ms would sound best, but would miss the deadline with every frame.

## Proving addresses

Released headsets know no challenge, but each ping echoes the send time of the least delayed datagram. A challenge therefore carries its token
as a send time far in the future. An exemption by version would have protected nothing, since any sender can claim one.
A released headset proves its address only with its next ping: with one roam each in 12 s, 40 real ones were about 99% on time, against
99.996% through released relays. A relay repeats the NACKs and the answer that it had sent to the old address.

## Rejected

| Option | Result |
| --- | --- |
| A slower rise of the unloaded round trip under load | `cell-overload` gained 0.2 points, but slow links stayed "fast": 329 missed per million, against 69 |
| Twice the budget on a link with copies | Outages gained 0.1 points; priority speech on overloaded relays fell from 99.5 to 92 |
| Any reported uplink loss of 15% as contention | Outages look the same: 93.1 on site, against 93.35 |
| No repair once 40% of datagrams are delayed | `cell-dispatch-lossy` 98.6 |
| A new send offset whenever pings go unanswered | `cell-flood` failed 2 of 16 seeds. It now applies only to a burst's first second on a slow link |

## Limits

- The p95 of the recovery from a roam stays near 100 ms in `bursty-wifi`. By estimate, about 6% of roams end in a further outage of over 45 ms on one of their legs.
- `drain-crash` passes 700 ms in some real runs. Lost handshake packets are the likely cause; we did not trace them.
