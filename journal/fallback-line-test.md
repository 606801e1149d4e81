# A slow line or a late headset, and the other slow failovers

All figures are simulated, unless they say otherwise, and are the longest silence of a run in ms: the median and the worst over the seeds.

## Problem

[Notices](dormant-sessions.md#a-slow-line) tested the line, and a headset took any notice that was 40 ms late for a full one. A stall of its host, a delayed Wi-Fi, or one late
datagram therefore cost 0.5 to 3 s. With a site's Wi-Fi delayed by 50 ms, the relay made the same mistake, and shed ordinary speech for 8 s.

## Decision

**Only a rise in delay shows a slow line.** The first notice is small, and crosses a line that the failure has emptied; the second is padded. The headset verifies the
first for a round trip anyway, so this costs no time. Its activating ping echoes the first notice, which the relay takes as the path's minimum.
A delay that begins between the two notices still looks like a queue. So the relay sends three more after 0.36 s, unless the headsets that have moved show it a limited line.

`wan-fallback`, 7 s after 3 s of warm-up:

| Case | Seeds | Before | After |
| --- | --- | --- | --- |
| A fast line; the site's Wi-Fi is 50 ms late for 0.3 s | 8; 12 | 3,760; 4,180 | 520; 640 |
| The same for the whole run | 4; 8 | Over 5,000 | 500; 640 |
| 1.5 Mbit/s, safety-critical crews | 36; 96 | 600; 1,060 | 480; 1,040 |

## Each change

| Change | Case | Before | After |
| --- | --- | --- | --- |
| A small first notice | Delay of 0.3 s | 3,760; 4,180 | 650; 2,880 |
| The relay's minimum comes from the first notice, or else from the one-way delay. The round trip had included the uplink's delay, which then stood as a queue for good | Lasting delay | 4,610; 5,080 | 1,090; 4,260 |
| A starting headset asks for no dormant session before it is synchronized; a refusal had left it with none for 10 s. A lost activation is repeated within 150 ms | Lasting delay | 1,090; 4,260 | 540; 640 |
| No NACK to a talker behind a line's queue. Every frame was overdue there, and small datagrams took 120 of the line's 187 kB/s | Slow line; seeds of 48 over 1 s | 5 | 3 |
| A queue of over 60 ms that only headsets report cuts the rate at once, by 40% and not 15% | Slow line; crews' share played | 94.6% | 95.2% |
| The crews' standby handshakes spread over 10 s, and a crew's headset asks for a lost notice | Slow line; seeds of 96 over 0.8 s | 6 | 2 |
| The datagrams of a draining relay do not void a notice, and a ping that names silent relays restarts the notices | `drain-crash` | 200; 600 | 140; 400 |
| A headset leaves a reset primary at once, and a draining one for another site before it is synchronized | `drain-crash` | 140; 300 | 80; 180 |
| A starting relay holds attachments for up to 0.4 s. A refusal had cost each headset 0.25 to 0.9 s and a second handshake | `power-return`, full size | 810; 900 | 90; 160 |

## What failed

- **Shorter waits, with a probe to end them.** The queue drains between the test and the speech, so all waiting headsets find it empty together. With waits of 0.2 to 0.5 s the crews'
  worst silence was 1,200 ms, and 2,100 without the probe. With no test at all, the median was 1,310.
- **Any notice after 0.2 s as the release.** A pong is a notice too, and a waiting headset pings when it loses its standby: 810; 1,780. A limited line now gets no further notice, and its flag voids the pong.
- **Seeding a session's minimum from the other sessions' queue,** and withholding the late notices after one queued sample: no gain.
- **Detecting the host's own stall from late timers.** The late notices cover that case, 0.2 s later, with less code.

## A livelock

A ping of the old session that left together with `Attach` was answered by a reset, which arrived with `Attached` and ended the new session. The redial repeated that every 8 ms.
It needs equal delays, and showed in a scripted test after an unrelated change of timing. A session now ignores resets in its first 100 ms.

## A probe that shed speech

The new start-up timing turned a single-seed test of a line with capacity for one copy red. The bug was older: a padding probe fills a limited line, and a sender that had lately found little spare
capacity shed at the first sign of that queue, for 2 s. 10 of 48 seeds did so, both before and after the changes above. A lossless queue of under 60 ms now needs confirmation
while the speech fits the measured capacity: 2 of 44 seeds shed, against 15 of the same, and none is under 99%.

On a full line of 0.5 Mbit/s, important speech is under 99% on time in 3 of 32 seeds. It was 4 before that fix, and 0 before the changes above, with 2 of 100 further seeds. We did not find whether that is chance.

## Results on new seeds

Simulated at `a980e673`; `drain-crash` and `shift-crash` also have the probe's fix. Bold figures miss their target.

| Scenario | Seeds | Target | Longest silence | Share |
| --- | --- | --- | --- | --- |
| `both-relays-cells` | 401-405 | 600; 99.3% played | 220-340 | 99.78-99.87% |
| `site-loss-critical` | 401-405 | 500; 99.5% played | 260-340 | 99.82-99.87% |
| `drain-crash` | 501-524 | 200 | At most 140. An earlier build had 220 in 1 of 48 seeds | |
| `shift-crash` | 501-503 | 200; 99.9% on time | **260**, **280**, 160 | 99.97% |

Before these changes, `shift-crash` had 120, 260 and 380 ms. Its two worst listeners had started 0.1 s before the crash, and had no standby yet. A starting headset now dials its standby
at once, and needs no grace for it. What causes the remaining silences was not traced. Neither sizing of the load test's relays was measured for this entry.

## Datagrams of an idle headset

On real processes, four headsets over 150 s: 3.36 a second with two relays at the site and 3.54 with four, against 3.28 and 3.29 for 0.2.1. That is 2.5% and 7.6% more.

## A crash on starved hosts

The [run on 52 machines](full-size-run.md) had gaps of 1,120 ms at p99 and 3,940 at most, against 400 and 2,360 for 0.2.1. It kept no traces, but the simulator shows two ways in which dormant sessions add to a starved host's own loss.
If the survivor stalls for over 60 ms, its headsets fall back, and a late one then waited for up to 3 s. That is fixed. And a headset that has fallen back pings its own relays after 150 ms and then every 660, so a pause of
0.3 s gives 220 to 300 ms of silence, but 840 to 940 ms of late speech. That remains: quicker pings would add to a cell's load just when a site has really failed, and were not tried.

## What is still in the way

- On a line with half the capacity that a site needs, about 1 seed in 100 has a crew's silence of just over 1 s. For 0.6 s the relays keep sending to the dead site's trunks, and retransmitting to them: 100 of the line's 187 kB/s.
- A headset with no dormant session yet, on a link that is 50 ms late, needs about 2 s: probes, a handshake and the first pings are five round trips of 130 ms. A queue also defers its handshake.
