# A fallback to another site took over 1 s

**Found by** simulation over many seeds, and by an independent check of recorded histories.

**Symptom.** At 5% loss, a site's loss cost 1.0 to 1.6 s on idle CPUs, and up to 5.5 s on busy ones.

| Cause, from traces | Fix |
| --- | --- |
| Probes of the dead relays used up the request budget, so the new session's pings waited 220 ms or more | The pings that make a session live, or announce it as the primary, are exempt |
| The second ping waited two round trips | It leaves at once |
| A talker, or a listener above `Clear`, noticed only at its next regular ping | During speech, 140 ms with no datagram causes a ping, and an unanswered one tests the other relays |
| Scheduling delay, or an earlier queue, left the link `Congested`, which delayed handshakes by seconds. A starting headset's backoff did the same | The search sends one probe per round then. Two timely replies override the level, until a handshake with a relay that answers times out |
| The first line probe waited 400 to 500 ms even after a reply had excluded an outage | 300 to 400 ms |
| All three probes of a round were lost | Four probes |

Longest silence in 32 simulated seeds:

| Case | Before | After |
| --- | --- | --- |
| A site loses both relays | 820 to 1,160 ms, 3 over 1 s | 640 to 860 ms |
| Drain, then crash | 640 to 1,260 ms | 540 to 880 ms; once 1,440 ms, not traced |
| Safety-critical crews, 1.5 Mbit/s line | 3 over 1 s; 8 with the relay search | 7 to 10 over 1 s, worst 1,500 ms |

**Still open.** On the slow line, 16 first flights of 1,200 bytes take 102 ms, which fills the queue. A flight that is lost then waits three
inflated round trips, about 400 ms. Starting the second handshake after 450 ms in place of 600 made no clear difference. Nor did fewer or later
probes of ordinary headsets; spreading the crews' handshakes made it worse. This case is worse than before the search: the median rose from 820 to about 920 ms.

Real QUIC needs one more round trip than the simulator's. With 40 ms between sites and 5% loss, the worst listener had 0.82 to 1.00 s in
12 trials on a quiet host, and 0.76 to 0.96 s in six after a drain. With more runnable threads than cores, it had 0.92 to 1.06 s. On a host with four times as many, late probe replies look like a queue on the line, and gaps reach seconds.

Dropping all pacing of a congested link as soon as the site is silent would save about 130 ms there. It was reverted, because the slow line's
crews then missed 1 s in 9 seeds of 32, against 6.

**Cost.** A talker on a lossy or contended link sends up to seven pings a second inside its frames. A collapsed cell gets up to two more probes a
second from each headset.

**Tests.** In `failover`: `earlier_congestion_does_not_delay_a_fallback`, `a_headset_that_started_with_no_relay_finds_the_first_one_within_1_s` and
`audio_resumes_within_1_s_when_the_relays_of_a_fallback_fail_too`. In the simulator: `a_fallback_takes_at_most_a_second_on_any_seed`.

## A second pass, from traces of real processes

| Cause | Fix | Its own effect |
| --- | --- | --- |
| A headset waited for the relay to confirm the handshake before it sent `Attach` | Once a relay has accepted its certificate, `Attach` shares the certificate's datagram | Two round trips, not three: 80 ms in place of 120 |
| With only that change, the loss of this datagram cost 330 ms, because QUIC repeats its two packets in turn | The datagram is repeated once, after 1.5 round trips and 20 ms | 80 ms |
| The pings that the dead relays left unanswered made a contended link `Congested` | One timely reply overrides a level that rose during the silence | Mean silence 767 to 697 ms, in the engine test |
| Behind a queue of 100 ms, each new session repeated its pings every 25 ms | Retries wait for two thirds of the attachment's round trip, at most 75 ms | Slow line, 64 seeds: mean 938 to 866 ms; worst 1,320 to 1,140; over 1 s, 16 to 12 |

With no standby, simulated: a crash during a drain costs at most 700 ms and one 2 s after it 540 ms (48 seeds each). A second crash 0.5 or 2 s after
the first, with 2,400 headsets on three relays with a core each, costs at most 680 ms (four runs).

**Failed attempts** on the slow line, as seeds of 64 over 1 s, against 16: no search or line probes after a late reply (16); a longer first backoff of
the line probes (13); repeating the handshake's later flights after 1.5 round trips (15) or 200 ms (14). With a fixed retry of 70 ms (9), all of them added nothing (9).
That fixed retry would slow every fallback on a fast line. In the three late runs that we traced, headsets lost flights while the queue was full.

**Cost.** If a relay refuses a certificate that was accepted before, the headset reports the reason one attempt later, after about 0.5 s.

**Tests.** `an_accepted_headset_attaches_in_two_round_trips`, `reports_a_refusal_of_an_accepted_headset_at_its_next_attempt` and
`the_silence_of_failed_relays_does_not_delay_the_fallback_of_a_contended_link`. The slow line remains an expected failure.
