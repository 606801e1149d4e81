# One repair controller for shared Wi-Fi

**Problem.** The [earlier repair](loss-repair.md) assumed unlimited airtime. Behind the [802.11 model](wifi-model.md), its copies and NACKs
collapsed a cell at 40 crew headsets, or 10 with dispatch, and kept it collapsed. [The manual](../docs/development/loss-repair.md) has the adopted rules.

All figures are simulated on-time percentages, from 2 to 20 seeds. Each gain was measured when its rule was added, so they do not add up.
*Reference* is 5% loss and 2 ms of delay on top of the cell.

## Each rule's gain

| Rule | Case | Without | With |
| --- | --- | --- | --- |
| Answers refill the budget, instead of low delay | `cell-crews` | 34 | 96.6 |
| A talker ignores a NACK that was itself queued | `cell-crews` | 96 | 99.7 |
| *Contended* lasts 30 s or more on a fast link | `cell-crews` | 96.1 | 98.2 |
| A late batch loses its start, instead of shifting the schedule | `cell-dispatch` | 43 | Over 99, with the later rules |
| NACKs wait for the greatest recent age | `cell-dispatch-lossy` | 93 | 98.9 |
| A small budget on fast links | `cell-dispatch-lossy` | 98.9 | 99.4 |
| No NACK to both relays on a fast link | `cell-dispatch-lossy`, worst of 20 seeds | 96.3 | 99.1 |
| Holds of 18 ms in a busy cell, instead of 14 | `cell-dispatch` | 98.8 | 99.9 |
| Colliding talkers shift by up to 10 ms, instead of 3 | `cell-hidden` | 99.0 | 99.4 |
| Heavy uplink loss is a sign of collapse | `cell-overload` | 1 of 3 seeds collapses | None |
| So is the loss that pongs report | 128 crew headsets | 97.7 | 98.5 |
| Recurrent collapse keeps copies and NACKs off | 48 and 72 crew headsets, reference | 45; 2 | 95; 91 |
| In a busy cell, under 1% loss is not lossy | 52 with dispatch | 68 | 96 |
| A link that queued and loses little is busy, even if not fast | 28 with dispatch and 64 crew headsets, beside an upload | 76; 85 | 99; 98 |
| Handshakes back off in a collapsed cell | 160 crew headsets | 28 | 77 |
| A talker batches after 2 s of silence | 160 crew headsets; 96, reference | About 12; 1 | 15; 12 |
| The survivor staggers attachments to a restarted relay | Gap p99, 72 crew headsets | 8,040 ms | 60 to 80 ms |
| One more NACK round goes to both relays | `peak`, a fifth of its size | 99.988 | 99.995, for 0.02 datagrams per pair |
| Holds of 26 ms between sites, instead of 20 | The same, datagrams per pair | 1.432 | 1.414 |
| Late datagrams count as loss | `sweep` with 0.5% loss | 99.86 | 99.97 |
| Timely datagrams refill the budget too | `bursty-wifi`, a fifth of its size | 93.06 | 93.68 |

## Ending a handshake backoff

A relay that stalled and then restarted left its headsets with a stale congestion level, and they did not dial for up to 18 s (3 of 40,000
random seeds). After 3 s with no datagram, a headset in backoff now sends a line probe to its own site about every 2 s. Eight replies within
20 ms end the backoff, and a miss cancels two. In those seeds the last link alarm ends by 14.6 s, with faults until 8 s; that is still slow.

The cost is in a cell far past capacity (160 crew headsets, 20 s, mean on-time percentage of 7 seeds, which range from 0 to 77):

| Probes | On time |
| --- | --- |
| None | 36 |
| At once, every 660 ms; 4 replies | 6 |
| Every 660 ms or 2 s, with the replies ignored | 20; 27 |
| After 3 s, every 2 s; 8 consecutive replies. Slow at 5% loss | 29 |
| The same, in place of pings. It would delay the return from an outage | 31 |
| **After 3 s, every 2 s; a miss cancels two replies** | 26 |

We assumed that 12-byte probes cost nothing, but their load does most of the harm. A relay that answered an unknown session's ping would add
no uplink load; that was not tried.

## Recovery on a clean link

After its relays paused, a headset stayed `congested` for 200 s. Once collapses counted as recurrent, one datagram over 3 ms late renewed both
the level and that history for 30 to 60 s, and timely datagrams counted for nothing. Now 15 s of clean time end both. Samples are weighted by
time, so an idle link needs no longer.

We first assumed that an overloaded cell keeps showing delays over 3 ms. With batches, only 0.5% of the median headset's samples do, but 59% exceed 0.3 ms.

| A delayed sample: threshold, weight | `cell-overload` on time, seeds 1 to 3 |
| --- | --- |
| No recovery | 99.50, 99.17, 98.75 |
| 3 ms, 10 | 94.29, 93.88, 91.68 |
| 3 ms, 100 | 97.77, 96.67, 98.14 |
| 1 ms, 10 | 99.36, 99.03, 98.68 |
| 0.5 ms, 5 | 99.45, 99.17, 98.75 |
| 0.3 ms, 10 | 99.50, 99.17, 98.75 |
| **0.3 ms, 3** | 99.50, 99.21, 98.75 |
| 0.3 ms, 2 | 99.44, 99.11, 98.75 |

`cell-flood` has the same on-time share with each. A link on which over a quarter of the samples exceed 0.3 ms still depends on the hold times.

## Rejected

| Option | Result |
| --- | --- |
| Handshake backoff by the round trip, or after congestion on any link | 29 of 300, and 6 of 500, random fault seeds failed liveness |
| No NACK while datagrams arrive with no sequence gap | `cell-dispatch-lossy` 99.17, against 99.32 |
| One NACK round, or a still smaller budget | `cell-dispatch-lossy` 98.8 and 98.4, against 98.9 |
| Lasting batches only while under 15% of datagrams are delayed | Positive feedback: `cell-overload` 20 |
| A talker batches after 0.5 s of silence | Slow pings look like silence: `cell-hidden` 97.0, against 99.4 |
| Slower probes at each congestion level | No gain |
| Estimating loss and round trip during a collapse | The link then seems slow and lossy, and gets more copies |
| Faster probes during an outage | No change in roam recovery |

## Limits

[Later corrections](repair-corrections.md) removed most of these.

- On the reference link, datagrams and on-time share trade against each other. With 0.3 ms more delay on each leg, a first NACK at 0.75, 1.1 and
  1.5 times the arrival spread gives 99.994, 99.991 and 99.984 for 1.54, 1.48 and 1.43 datagrams per pair. We use 1.0, and 0.75 on a slow
  link (5 ms, p99 40: 99.3, against 98.9). Most NACKs are for frames that were only late.
- A cell that is both full and on the reference link starts with two copies, and can collapse before any headset has a delay sample. To each
  headset that looks like an outage, from which it must recover within a second, so it keeps dialling. With 96 headsets it often never recovers.
- Four dispatch talkers at once can still collapse `cell-dispatch` for a second or two, and `cell-dispatch-lossy` misses 99% in about one run of ten.
- Past capacity, 12 of the sweep's 88 points are over 2 points below repair off.
- Long lines and short outages needed [further changes](little-slack.md).
- A cell of 72 headsets that restart together takes about 11 s to recover.
