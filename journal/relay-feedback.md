# Overloads that sustained themselves

## Problem

The relay had two stable states at one load. In the mix, crews had a p99 of either 1 ms, or 27 to 70 ms with 0.16 to 0.38
duplicates per pair. In `saturation`, a p99 of 1.7 ms at 71% of the CPUs became 227 ms at 12% more load, with 1.10 uplink
datagrams per pair in place of 0.43. In both, headsets answered a delay with traffic that prolonged it.

Figures are single runs on a 32-vCPU virtual machine of a shared host, unless stated otherwise.

## Mirror copies

A headset requests a second copy of each frame when its round trips vary, and the round trip includes the relay's queue. The
copies waited in the same queues as first copies, so a relay at over half load stayed saturated. We did not bisect: on a
quiet, faster machine the old code did not enter this state (0.96 ms), and on a busy one it did in four runs of four.

| Option | Decision |
| --- | --- |
| Suppress copies for seconds after an overload | No: one stall would hurt the slow links that need them |
| Report the relay's own delay in each pong | Not built: the time in the socket needs a timestamp on each datagram |
| Send copies only in idle time, and queue none while one has waited 5 ms (`39f771a`) | Adopted: a copy cannot cause the delay that requests it |

That commit also stops a NACK from adding a datagram while its frame is still queued. Its gain on the mix was not isolated,
because we could not trigger the state at will. At 200 moves per second, with `d6abdcc` and `6af0409`, duplicates fell from
0.057 to 0.004 per pair and the p99 from 7.5 to 3.7 ms.

## NACKs

**The first NACK was too early** (`94aa1e8`). On a steady link it left 2 ms after the median arrival. With no recent loss it
now waits up to 8 ms. The playout target is unchanged, so the first loss after several clean seconds stalls speech for up to
6 ms longer. Simulated `peak-clean` has a median delay of 47.0 ms, as before.

**Dropping a NACK is not free** (`cb602e9`). An overloaded relay discarded NACKs, after receiving and decrypting up to four
for each late pair. Its datagrams now carry an `Overloaded` record, and the headset sends it no NACKs. The pause is 40 ms, and
grows to 200 ms with the overload's duration: a brief overload at a failover must not stop repair for long, and in a deep
one a listener's datagrams are 100 ms apart.

| Teams, 8 CPUs, runs of 1 s | Before | With the record |
| --- | --- | --- |
| Sustained pairs per second, `socket` | 497,000 | 623,000 |
| The same, `af_xdp` | 475,000 | 1,051,000 |
| The same, with huge pages | 596,000 | 938,000 |
| Uplink datagrams per pair, 12% and 25% above saturation | 0.93 to 1.30 | 0.39 to 0.53 |
| Ordinary pairs delivered there | 84% to 99% | 99.1% to 100% |

The gain is not the record's alone. The load generator had the same loop, which was [fixed](relay-benchmark.md#the-load-generator)
in the same step, and the first host was more contended. One later series, with too few polling CPUs, still reached 0.83.

## Priority channels waited in the socket

Shedding input began at a half-full socket buffer, which is about 100 ms. An earlier trigger had lost frames in a connection
storm. Deferring needs no such choice (`d6abdcc`): under overload, ordinary headsets' datagrams move unopened to a queue in the
forwarder, and are dropped only after 100 ms. Late frames are worth keeping, because listeners extend their playout delay.

By itself it gained little, because of the NACK loop: priority p99 was 67 and 93 ms at 509,000 and 639,000 pairs per second,
against 30 and 37 ms for the old code on a quieter host. With the record it is 1.7 to 9.3 ms at up to 25% above saturation.

## The deferred queue slept

We had tested deferral only on teams. Dispatch on `af_xdp` then sustained 200,000 pairs per second with mostly idle CPUs. A
worker that had little to send slept for its poll interval after each 64 deferred datagrams, so the NACKs from a 20 ms stall
held up frames for 100 ms. Staying awake (`9855952`) gave 1,250,000 on the same machine, with one run per level. The figures
above precede this fix. Only the benchmark covers it.

## A pause of 12 ms became an episode of 300

Single runs still had a p99 of 100 ms or more at loads that other runs sustained with 2 ms. We first suspected the allocator's
lock, and the switch between one thread and eight. A scheduler trace showed no worker blocked for more than 14 ms. A log of one
worker, with a line every 10 ms, showed the mechanism:

| Period | Received | Sent | Oldest deferred datagram |
| --- | --- | --- | --- |
| Before | 440 | 1,150 | none |
| The thread does not run for 12 ms | 35 | 32 | none |
| The next 160 ms | 4,100, mostly NACKs | 130 to 500 | rises to 100 ms |
| The 100 ms after that | 600 | 1,500, half of them pongs | 100 ms |

It was a receive livelock. A round read 1,024 datagrams, opened 64 and sent 32. Listeners got neither frames nor the
`Overloaded` record, so each sent four NACKs per frame until it gave up. Their probes waited in the same queue.

Pausing the process with SIGSTOP reproduces it at will. Four workers on `af_xdp` carried 348,000 team pairs per second, and
were paused for 15 ms in each of three runs of 1 s, and for 40 ms in a fourth. Figures are the ordinary channels' p99, in ms.

| Change | 15 ms | 40 ms |
| --- | --- | --- |
| None; 93% to 99% delivered | 180, 220, 186 | 165 |
| A: with a backlog, send 256 per round, and read 256 | 179, 107, 187 | 130 |
| B: defer only speech, which the datagram's length reveals | 147, 185, 158 | 220 |
| A and B | 75, 92, 87 | 77 |
| A, B and C: no timers while the socket has a backlog, which spared 1,300 NACKs to talkers | 109, 40, 71 | 92 |
| D: on a lossless link, one datagram of NACKs per frame to a silent relay | 43, 24, 36 | 182 |
| A, B and D | 24, 22, 24 | 53 |
| All four (adopted); all delivered | 19, 19, 19 | 51 |

Two corrections followed.

- Reading only 256 overflowed the socket at twice saturation: priority channels delivered 93% and 94%, against 99.7% and 100%
  with up to 1,024. So a round still reads that many, and the 40 ms pause then gave 63 ms.
- D first applied to both relays. In the simulator, `relay-faults` with no loss went from no missed pair to gaps of 80 ms, and
  `dispatch-failover` from 100.000% to 99.958%. A standby is also silent while it lacks the frame, so D now applies only to the
  primary, and both are back at 100.000%. On a lossy link D does nothing.

Three smaller causes fed the episodes:

| Cause | Change | Effect |
| --- | --- | --- |
| `malloc_trim`, every 10 s, took up to 99 ms with 17,500 headsets, and interrupts each CPU | Only control nodes call it | Not timed by itself |
| With a worker on each CPU, the coordinator took up to half of one | It then runs at nice 5, which leaves it a quarter, so mutes still apply | At nice 10 and 665,000 pairs per second: 100% delivered with a p99 of 32 ms, against 94.9% and 131 ms |
| Headsets took shed datagrams for link loss, and doubled their uplink | Loss during an overload does not count | At twice saturation, 0.51 to 0.55 uplink datagrams per pair, against 0.70 |

`saturation` now includes a run with a pause, because no unit test covers the worker's rounds.

On a quiet machine, sustained team load hardly moved: 555,000 pairs per second on `socket` (556,000 before), and 905,000 on `af_xdp`
(876,000). At twice that, priority p99 fell from 130 and 56 ms to 11 ms. The price is that ordinary channels then get 64% and 58% of
their frames, against 90% and 93% with a p99 over 200 ms; a shorter send queue probably merges fewer frames per datagram.
