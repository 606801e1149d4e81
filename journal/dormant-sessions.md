# Failover with no handshake

## Problem

One relay's crash cost 20 to 60 ms. Anything more broke the promised second, or came close: 2.6 to 4.6 s when two of three relays crashed at a site of 6,000,
and 17 to 27 s when a site with safety-critical crews on shared access points lost both relays. A session was a handshake with one relay, so a failure started
thousands of them when airtime and CPU were scarcest. Because a wrong guess cost a handshake, the headset also waited for a long time before it guessed.
Whether a relay was usable was decided in five places, with three kinds of probe.

## Two designs

Both were built, and run in the simulator at full size. The figures are the longest silence in ms, for one or two seeds.

| | 0.2.1's rules | [Keys that relays pass on](failover-sessions-or-keys.md), with quicker detection by the headset | Dormant sessions, first version |
| --- | --- | --- | --- |
| `two-of-three` | 680-740 | 220-300 | 280 |
| `active-relays-lost` | 640-660 | 660 | 440 |
| `both-relays` | 880-920 | 400-440 | 240 |
| `both-relays-cells` | 1,840-2,020 | 400-480 | 260 |

Passed keys cost no airtime in idle time, and cover every relay. But QUIC still has to follow before views and alerts pass, so the handshakes come at the worst time
all the same, and nonces, replay and revocation need a new argument. We chose dormant sessions. They have no new cryptography: a session keeps its keys and counters
when it changes mode, and the checks of an attachment run again at each activation.

The deciding gain was one that we had not planned. **A dormant relay can detect the failure for the headset.** An idle headset pings every 330 ms and a talker gets no
datagram at all, so 200 ms for every route would have needed three times the pings. The relay already has trunks to both failed relays, and 20 ms keep-alives on a wire
cost no airtime. Its notice also tells a dead site from a Wi-Fi outage, which was the reason for most of the old waiting.

## Each phase, when a site loses both relays

Real processes on a busy machine, with a round trip of 40 ms between the sites and 5% loss on the headsets' links.
Times are in ms after the relays were killed. The rows in italics follow from the timers and the round trip, and were not measured.

| Phase | 0.2.1 | Dormant sessions |
| --- | --- | --- |
| The failure is detected | *The headset pings after 140 ms, probes, and waits for 225-450 ms of silence at its site* | *80-100: a relay hears no trunk for 60 ms, and its notice crosses the line* |
| The headset acts | 444-468: the handshake starts | *100-120: one ping to each relay goes unanswered, and another activates the session* |
| The relay forwards | 532-566: attached, with the clock and the view still to come | *120-140* |
| Audio resumes; median (range) of 18 | 792 (684-941) | 241 (223-253) |
| The listener's gap; the same | 728 (598-881) | 119 (96-198) |

The handshake's times are the medians of two earlier series. The time at which audio resumes includes that of the kills, and the playout delay. In a second series of 24, the gaps were 750 (560-979) and 119 (61-182) ms.

## Each change

Simulated, with sites of about 170 headsets unless the row says otherwise.

| Change | Before | After |
| --- | --- | --- |
| A survivor keeps trunks to remote senders, and asks for their frames. `active-relays-lost` | 440 ms (full size) | 200-280 ms |
| A notice does not count against the session that has just taken over. One lost ping had sent a headset on to the other site. The same | 200-280 ms | 120-140 ms |
| With no standby, dormant sessions learn the new roles within 300 ms, not 1 s. `drain-crash` | 320-400 ms | 160-220 ms |
| A clean link verifies a notice with one ping for each relay, not two, and repeats its activation after 1.5 round trips. `site-loss-critical`, full size | 600-2,340 ms | 240-260 ms |
| On a clear line, two frames in a datagram, not three. `both-relays`, played | 97.6-98.3% | 98.7-98.9% |
| A relay requests a lost frame after the jitter, not after a round trip across the line; and one late session does not limit a line. The same | 98.7-98.9% | 99.0-99.3% |
| A starting headset dials its second relay after 30 ms. `shift-crash` | 100-180 ms | 100-120 ms |
| A session that is silent for 15 s becomes dormant and does not end. An outage of 20 s, frames missed after it | 67 | At most 5 |
| A relay that loses its trunks to two sites at once sends no notice, and a headset that still gets datagrams ignores one. A relay is cut from the others for 1 s, 300 headsets | 280-940 ms, 130 failovers | 140-300 ms, 15-20 |

## Results at full size

The longest silence in ms at `a50c2ea5` or just before it. Real processes ran seed 31 on 32 cores. Bold figures miss their target.

| Scenario | Target | Simulator, seeds 21 to 23 | Real processes |
| --- | --- | --- | --- |
| `large-site` | 200 | 80 | |
| `two-of-three` | 200 | 100, 120, 120 | **240**; **99.84%** on time (99.85) |
| `active-relays-lost` | 300 | 260, 120, 160 | 220 |
| `both-relays` | 400 | **680** | 300 |
| `both-relays-cells` | 600 | 320 | |
| `site-loss-critical` | 500 | 260 | |
| `shift-crash` | 200 | **220**, 140 | |

## A slow line

The handshakes had been the admission control of a fallback. With them gone, 100 headsets reached a line of 1.5 Mbit/s within 20 ms, and safety-critical crews were
silent for 1.1 to 1.6 s, against 0.8 to 1.06 s before. The line is empty between the failure and the first frame, so the notices now test it: each is padded to 60 ms
of a headset's speech, and an ordinary headset moves at once only if its own was not queued. That alone gave 0.5 to 5.0 s. The relay's estimator took each session's first
delay as its minimum, and sessions now started behind the queue, so it never saw one. Seeded from the round trips of idle time, it gives 0.36 to 1.08 s.

A slow start at the relay was not built: on a fast line it would add 140 ms to every fallback.

## The budget of handshakes

The pacer had twelve inputs, and the relay paced two more cases. Now a handshake follows a probe that found no queue, and one that can wait does so for the headset's
turn. The period comes from the relay's session count, the only bound on a cell's size that a headset has. Sessions are limited to four at the site and one elsewhere,
because each costs a ping and QUIC's keep-alive; a site with more relays replaces a dead one's dormant session with the next.

On real processes, over 150 s, an idle headset sends 3.36 datagrams a second with one dormant session and 3.54 with three, against 3.28 in 0.2.1: 2.4% and 7.9% more.

## Wrong guesses

- "A dormant session needs frequent pings for its clock." The notice gives the activating ping a fresh echo. Old echoes did harm, and are not sent.
- "After a reset, wait for the pings to fail." The notice then won the race, and a relay's quick restart cost 740 ms of late speech through the other site.
- "A relay that drains closes its connections." That close can be lost, and its headsets then missed its return for 20 s.
- "A congested link can do without its standby until the congestion ends." Under 5% loss, talkers on a busy host stayed congested, and had no standby for 90 s.
- Tests that start speech as soon as the last headset is ready had measured cells that were still in the congestion level of their start. With 8 s of idle time first,
  and no dormant session, `hidden-crash-small` collapsed at the first speech in 1 of 8 seeds. Over 12 seeds it plays 94.7% with dormant sessions and 94.8% without.

## What is still in the way

- A headset that started, or whose relay restarted, less than a few turns ago has no dormant session yet, and needs a search and a handshake: about 0.5 s.
- A relay that loses only its headsets causes no notice. Nor does a line that is already limited. The search then takes 0.5 to 0.8 s.
- For 60 s after a relay's stall, its notice takes 160 ms, not 60.
- [A later entry](fallback-line-test.md) has the fallback of a late headset, and `drain-crash`.
- With over 32 active relays at other sites, a survivor lacks trunks to some, and their speech resumes after 0.3 to 0.5 s.

## The link alarm after a short roam

The alarm counts 1 s from the latest pong, which can be 0.33 s older than the outage. A roam of 0.7 s could therefore raise it after the link had returned, between two pings 160 ms apart.
A timeout of 1.33 s removed those alarms, and delayed every true one; `tools.promise_check` failed on that. The timeout is 1 s again, and during an outage the primary's ping interval is at most half of the time left.
