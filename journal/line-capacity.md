# Finding the capacity of a line between sites

## Problem

Trunks sent two copies of all speech, whatever the line carried. In `wan-limited` (1.8 Mbit/s), 0% of the pairs between sites were on time:
the queue stood at 100 ms. Several relays share one line, none knows its rate, and speech cannot slow down. It can only be left out.

## Design

Each sender estimates its own share from one-way delay and loss. Copies go first, because that costs no speech and halves the load. A full
line is probed with padding and not with speech: speech would have to be cut again after each probe, or return too slowly for the 2 s target.

## Steps

Simulated `wan-limited` at 0.6 Mbit/s, 16 to 40 s, one to three seeds. Each row adds to the previous one.

| Change | Between sites, on time | Safety-critical |
| --- | --- | --- |
| First version (99.98% at 1.8 Mbit/s) | 14% | 48% |
| Feedback in each batch; a sender takes 60% of the spare capacity that it finds; a probe's growth is capped, and two samples end it | 43-46% | 99.9% |
| Admit up to the whole share, and shed above 110% of it | 50.2% | 100% |
| 75% of the spare capacity, 115%, and no wait for loss before a full line's first reduction | 49.2-50.0% | 99.9% |
| React at a shorter queue on a line that was full in the last 5 s | 46.9-49.5% | 99.9% |

The four changes of the second row were not measured separately.

## What failed

- **Jitter looked like growth.** A step from 15 to 50 ms of delay, with no cap, shed even safety-critical speech: 63% on time, where the old
  code had 100%. A reduction that no loss confirms now happens at most twice, and never reaches priority speech: 99.8% in the worst second.
- **Loss that we caused was learned as the line's own.** A sender whose first samples met a full queue saw no delay, accepted 70% loss after a second, and
  stayed at 0% on time for the whole run. We first blamed the test for futile reductions, and changing it did nothing. Loss is now accepted only after three
  reductions, and never above 25%.
- **A longer route still shed ordinary speech**, in two of six seeds. A lossless queue of up to 60 ms is now tolerated, and loss at such a queue must last two
  windows, because reordering looks like loss in one. None of twelve seeds sheds. At 0.5 Mbit/s, the tolerance took priority speech below 99% in one of fifteen seeds (96.4%).
- **Reacting early only after confirmed congestion** gained nothing beside transfers, and took important speech below 99% in eight of twelve small runs, not three.
- **Transfers caused shedding.** Speech now waits 300 ms for them to yield; see [bulk-transfers.md](bulk-transfers.md).
- **Sending ordinary frames in pairs** made the load burstier: 47-49%, and safety-critical speech fell to 97% in one of twelve small runs. That was measured
  without the shared header that pairs allow, which would save 11% of a frame.

At 0.5 Mbit/s one stream is 7% of the line, and a brief queue still makes priority speech late: three of twelve small runs are below 99%, and the worst has 91% of its safety-critical speech on time.
In that run, one sender saw only 55 ms of a 100 ms queue, and reduced its rate for over 3 s. We blamed its base transit. A trace showed instead that it ignored
a slowly growing queue after two unconfirmed reductions; on a full line, growth now always reduces.
That does not suffice: the small run's first seed still misses 99%.

## Header compression

At 0.6 Mbit/s the estimator was not the limit: a packet trace showed the line 90-95% busy. A frame's header took 30 bytes, and Raft's
heartbeats and the relays' reports 80 to 100 kbit/s. A limited trunk now encodes a frame relative to an earlier one that the peer has
acknowledged, in about 13 bytes. Unacknowledged contexts would save one round trip per burst, but one lost datagram would then cost every
later frame.

| Seeds 1 to 4 | Between sites, on time | Safety-critical |
| --- | --- | --- |
| Whole headers | 49.9, 49.2, 46.4, 50.7% | at least 99.94% |
| Compressed | 52.8, 52.5, 51.4, 55.0% | at least 99.86% |

We had calculated 57%, from a payload of 60 bytes and no control traffic.

With the load nearer the capacity, shed bursts resumed more often, and were cut again. In 12 small runs at 0.5 Mbit/s:

| Variant | Between sites | Partly played bursts per run |
| --- | --- | --- |
| Resume once all fit in 90% of the share | 56.8% | 24 |
| **In 80%** | 55.9% | 18 |
| A sender takes 50% of the spare capacity, not 75% | 53.3% | 15 |
| Admit up to 93% of the share | 51.9% | 15 |

## A site with no relay

`wan-fallback`, played. The surviving site alone gives each group about 52%. The first three rows are 20 s, and the rest 60 s with three seeds.

| Change | Ordinary | Safety-critical |
| --- | --- | --- |
| Shedding alone; or also one copy and one handshake at a time | 55% | 54% |
| Probe the line before dialling; send no frames to the stopped relays, which took 1 to 1.7 Mbit/s | 61% | 91% |
| Close the silent sessions; echo the latest datagram | 59% | 92% |
| A redundant frame for safety-critical speech, with shared headers | 56-58% | 78-95% |
| More frequent echoes | 54% | 92-93% |
| Two safety-critical frames in a datagram | 56% | 89-93% |
| No padding probes; a shed talker stops sending | 56-57% | 95-96% |
| Play up to 230 ms late, with repair in place of redundancy | 58% | 97.4-97.9% |
| One NACK round; slow heartbeats to the stopped relays | 59.7-60.9% | 97.5-97.9% |
| Twice the blind growth | 60.0-61.3% | 97.3-98.0% |
| React sooner on a line that was full (six seeds from here) | 59.6-60.5% | 97.0-98.1% |
| Admit a group if half of it fits | 60.3-61.2% | 97.2-98.2% |
| Echoes every 450 ms, not 230 | 61.1-62.2% | 97.1-98.1% |

We expected the listeners' streams to be the problem. It was the handshakes: behind a full queue each flight was sent three times, none finished in 3 s, and all began again.
Redundancy looked safe, but four safety-critical talkers then filled the line by themselves. Three such frames in a datagram gained 0.1 points, and cost that group 0.4.

### The first second

Two-thirds of the safety-critical loss was in the first 3 s. The trace showed why: a small probe finds no queue until the handshakes of
others arrive, so 15 to 37 ordinary headsets dialled within one feedback delay. Both queues then stood at 100 ms, and frames expired even
between attached crews. Longest silence of a safety-critical route, in short runs:

| Change | Runs within 1 s | Worst | The same for any route, with no cap |
| --- | --- | --- | --- |
| Before | 2 of 8 | 1,740 ms | 11 of 12 |
| Rejected: ordinary headsets count their wait from the first unanswered ping (with the next row's first change) | 1 of 8 | 3,240 ms | 4 of 12 |
| A line is limited once two sessions' round trips differ by 40 ms | 6 of 12 | 1,760 ms | |
| And a clear small probe is confirmed by one of 1,200 bytes | 9 of 12 | 1,280 ms | 10 of 12 |
| Rejected: only the large probe | 1 of 12 | 2,320 ms | 9 of 12 |
| And one late reply fails a round; no 60 ms wait before attaching at another site; no second handshake once attached | 18 of 24 | 1,260 ms | 19 of 24 |
| And ordinary headsets wait at least 50 ms | 19 of 24 | 1,320 ms | 19 of 24 |
| **And the search starts at the site's own timeout, not the sessions' 300 ms** | 22 of 24 | 1,200 ms | 21 of 24 |


The first rejected change made the headsets more simultaneous. Forbidding a second handshake while one progresses also failed: it is what
repairs a lost flight, whose retransmission takes three inflated round trips. Wi-Fi jitter then made `drain-crash` wait for a backoff (1,300 ms), so a timely reply after a late one now repeats the test: 23 of 24, and 18 of 24 with no cap.
The late runs that we traced afterwards had lost a flight twice.

## A line of 100 ms

With a p99 of 133 ms, 92-93% of pairs are on time. That is close to the limit of two copies: with ideal Wi-Fi repair and a playout at 147 ms,
Monte Carlo gives 78.7, 95.0, 98.9 and 99.8% for one to four copies. We did not add copies. They gain only because the model draws each packet's
delay independently; on a real line that jitter is a queue, which all copies share and lengthen.

## Detours

Forwarding sealed datagrams keeps the trunk up, so frames, repair, supervision and failure detection needed no second path of their own. `wan-detour`
then played 99.75%, with 460 ms of silence. Presence and a restarted relay's keys need a connection, so the carrier also offers a tunnel. Tunnelling QUIC's packets
would have covered control nodes too, but belongs to the shells, where the simulator could not test it.

## A standing queue taken for a longer route

With two senders on 0.5 Mbit/s, one took a standing queue of 32 ms for a longer route, twice, and went on sending while the other was at its minimum.
The table counts the seeds, of 1 to 32, in which important speech was under 99% on time, in the scenario of the full-line test.

| Change | Seeds |
| --- | --- |
| None | 16 |
| Up to 10 unconfirmed reductions, our first guess | 15 |
| No rebase without loss | 16 |
| A queue within 5 s of a rebase needs no confirmation | 13 |
| Nor does one after a probe that found little spare capacity, alone | 14 |
| **Both** | **12** |

The test's one seed now passes, which proves little: the worst seed is still 38% on time, and the cause of the other failures is not known.

## The misses are in the first seconds

In the full-line test's scenario, important speech was under 99% on time in 5 of seeds 1 to 16. In all five, nearly every late frame was in the first two measured
seconds, about 6 s after the headsets started. In one trace both senders were at their minimum of 96 kbit/s while the queue of the 500 kbit/s line still reached 97 ms,
so something other than speech filled it. Presence between the sites is the first guess; it was not checked.

## A queue that is older than the trunk

That guess was wrong. A trace of every packet on the line showed the queue full from 0.75 s after the start until 11 s. Handshakes and the first session reports filled it before any trunk had
a sample, so each sender's least transit time included it: they measured 0 to 20 ms of queueing where there were 100, and their probes refilled whatever drained. The reports were only
40 kbit/s of new data, but 250 on the wire, because a full queue drops their large packets and admits small voice datagrams, and the transport's minimum window never slows the retransmissions.

Nothing in the samples tells such a queue from a long route, so the senders now test it once. When a line first fills and its least round trip is over 80 ms, they stay at the minimum rate for up to 4 s,
or until the round trip has fallen. A line that is really that long loses its ordinary speech once for those 4 s.

| Seeds 1 to 96 | Important speech under 99% on time |
| --- | --- |
| Before | 14 |
| **With the test** | **4**, the worst at 96.2% |

Two of the four are the end of the same transient; the other two are not traced. We did not try to pace small reports, which would delay "in effect" on every line.

## Late with no queue

In two of 180 seeds, safety-critical speech was under 95% on time. We suspected the hidden queue again, and lowered the 80 ms to 55: no seed changed. A trace showed no queue at all. The late frames were late by at most 2 ms,
so the listeners were playing at their deadline by a clock that was about 6 ms wrong, with a margin of 4.

| Change | Result |
| --- | --- |
| A margin of 8 ms between sites | The worst of 180 seeds had 97.8%, but a route of 100 ms lost 3 points |
| A lower target while time is spare | No gain: after an extension, the delay rests at its limit, not at its target |
| **A limit that is 4 ms lower while time is spare** | Two of 130 seeds are under 99%, the worst at 98.5% |
