# Whether the link or the CPU allows each missed target

These are estimates from the models' constants and earlier measurements. "Yes" means that the miss is the product's.
The tests are in the simulator's `known_issues.rs`.

| Case | Arithmetic | Allowed? |
| --- | --- | --- |
| A crash at ten times the load | The largest site has 3,400 headsets and [173,000 pairs a second](load-generator.md). They cost 2.9 cores at 17 µs, measured for that site alone, and 6.7 at the failing run's 38.6 µs. The crash moves that to two relays, and adds 2,260 handshakes of 0.4 ms | With over 3.4 free cores for each surviving relay. [With 32 vCPUs](scale-on-real-processes.md), gaps were at most 40 ms |
| 5% loss as 40 ms outages | [At best](bugs/open-delay-targets.md) 94.5% on site, and 99.07% between sites | No on site. Between sites, only with continuous copies |
| 20 headsets with dispatch and 5% loss, at 26 Mbit/s | A datagram takes about 0.13 ms of access, preamble and acknowledgement, and 0.1 ms with a redundant frame. The mean of 39 streams takes 45% of the airtime. Four dispatchers and five crews make 100 streams: 115%, or 65 to 70% if each listener's frames share a datagram | Yes, but only while frames are merged, which uses the time for a repair |
| 48 headsets in four hidden groups | Each of 7.5 talkers cannot sense 4.9 others. A first transmission of about 0.12 ms collides with probability 4.9 × 2 × 0.12 / 20 = 6%, and two periodic talkers keep colliding | Yes: the airtime is under 40% |
| Repair in a cell past its capacity | Sending no repair is always possible | Yes. A headset cannot tell its own link's loss from collisions in time |
| A line's capacity falls | The queue is full after 100 ms. A sender needs that, a round trip of 30 ms and a loss window of 120 ms to measure it; the queue then drains for at least 100 ms | Not for the first 0.35 s. The rest of the 2 s is the estimator's |
| A site splits in two | The detour crosses two lines: 31.5 + 4 + 2 × 15 = 65.5 ms, against 60 | No |
| A site with no relay on 1.5 Mbit/s | 40 ordinary streams of 45 kbit/s, 7.5 safety-critical ones of 65 and 100 headsets of 2 need 2.5 Mbit/s | No for all speech. Yes for safety-critical speech, at 0.7 Mbit/s: it is late by design, to leave room for ordinary speech |
| The first second of that case | Each of 16 crew headsets sends about 4 kB of handshake and pings: 0.34 s of the line. Detection takes 0.22 s, and four round trips 0.14 s | Yes with no loss, at 0.7 s. A lost flight behind the queue costs 0.3 s |
| A WAN delay of 100 ms; 110 ms | [At best](bugs/open-delay-targets.md) 98.2% and 86% with two copies, and 99.75% and 95% with three | At 100 ms, only with three copies. At a fixed delay above 114.5 ms, no frame is on time |
| A round trip over 250 ms | A frame is 160 ms old, within the 300 ms at which it may still play late. With no common clock, its age is known only to within the reverse path's 125 ms | Only by assuming a symmetric path |

## A mute behind a large batch

Versions apply in order, so a mute cannot overtake an earlier batch. Each 100 kB takes 0.4 s of an idle 2 Mbit/s line for each copy, and crosses it in the
log and again to the relays. The port's speech is planned to fill that line, and a transfer's guaranteed 48 kbit/s needs 17 s for it. So the line allows
a prompt mute only by shedding speech, or by a mute outside the order of versions. Neither was attempted.

With 2,500 online, 6,500 joins and two nodes recovering, but without the moves of `wan-transfers`, the slowest acknowledgement took 1.3 s and the slowest effect 3.0 s
(one seed). The test is `a_mute_behind_a_large_batch_on_a_slow_line_applies_within_1_s`.

## A stall of busy relays

After a stall of 180 ms, a relay at utilization u needs 180 × u / (1 − u) ms for its backlog. A gap of 200 ms therefore needs u under 10%, unless stale input is cheaper.

| CPU of each relay | Longest silence, ms | Longest gap, ms |
| --- | --- | --- |
| 100% | | 180 |
| 12% | 200 to 220 | 200 to 220 |
| 6% | 300 to 320 | 840 to 920 |
| 6%, with no NACKs from listeners | 280 | 280 to 840 |

So stale NACKs, our earlier guess, explain at most 40 ms of the silence, and congestion levels do not change. The rest of the gap is speech that plays late, probably because the
backlog extends the playout delay. [Fewer NACKs after an overload](bugs/nacks-sustain-overload.md) did not shorten it.

## A crash or pause among busy relays

Gaps over 1 s on real processes appear in the simulator once the survivors are near their capacity. With 400 headsets on three relays, a crash gives
60 ms at 12% of a core each, and 1.1 to 1.2 s at 9%. The tests are `a_crash_among_busy_relays_leaves_no_gap_over_1_s` and `a_pause_among_busy_relays_leaves_no_gap_over_1_s`.

## A coordinator that its workers starve

The simulator gives the coordinator a CPU budget of its own, so workers cannot starve it. The expected failure `probes_back_off_while_the_coordinators_answer_no_message`
shows only the headsets' part of [the loop at 12,500 headsets](relay-overload.md): five probes a second from each, for as long as no answer comes. A backoff was not tried; it
would delay the end of the link alarm, and the repair of a lost emergency.

## An outdated congestion level

After a queue on the Wi-Fi and a restart of the only relay, 89 to 93% of speech plays 1 to 2 s after the relay's return (8 seeds, 100 headsets). After a collapse, a median delay of 0.5 ms
keeps a link `Congested` for over 20 s. The expected failures are `audio_resumes_within_1_s_of_a_relays_restart_that_follows_a_queue` and `slight_jitter_does_not_prolong_congestion`.
