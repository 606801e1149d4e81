# Supervision of safety-critical channels

## Problem

Alarms listed causes: no pong, a user who left the relay's presence list, a reported device fault. Each unlisted cause was silent. With a
600 ms round trip, a lift had 90 s of silence and no cue. Muting the talking signaller gave none either, nor did killing one of a user's two headsets.

## Options

Monte Carlo models, with no airtime contention or WAN delay, compared one-way liveness records with records that echo each other's timestamps.

| | One-way records | Echoes |
| --- | --- | --- |
| Both ends warned in 2 s: one-way cut, closed gate, only large datagrams or only speech dropped | 0% | 100% |
| Both ends warned in 2 s: 65% loss during speech | 0.4% | 94%; all in 4 s |
| False alarms per 1,000 headset-hours, reference link | 5.7 | none in 3,000 h; 139,000 without fast retries and polling |

Forwarding each record in its own datagram would cost a headset 9 datagrams a second in a crew of 4, and 45 in one of 16. So records go with pings,
and relays store them for the next pong. A relay keeps only the recipient's echo in each, so that the records of 31 members take about 1.3 kB, not 7.

## What the simulator found

`testing/simulator/tests/lift_faults.toml` has 24 users under faults of up to 14 s. Each step below was a separate change.

| Finding | How often | Change |
| --- | --- | --- |
| On a slow path, a few records passed and no speech. The withdrawal was lost, and the talker's alarm took 2.2 s | 1 of 100 seeds | A record is echoed only once one of the 8 frames before it has been played, so both ends time out with no further message |
| Two records within one frame reported no new frame, and counted as silence: 2.3 s | 1 of about 300 | A record says whether a burst is open |
| "No record yet" was echoed as "withdrawn", which alarmed a talker when someone joined or restarted | 7 of 100 | They are two values |
| A joiner's first record had waited in a relay for up to 1.8 s, so frames from before the join counted as missed | 20 of 30 runs with 60 moves | Count from the first record that has an echo: 7 of 40. From the first whose echo is later than the first contact: 0 of 60 |
| A resumed relay's late pongs counted as the link's round trip, so a lost ping was retried after 660 ms | 4 of 300 | An overtaken pong is no sample, and polls cut the backoff short. The two were not measured apart |
| A device fault waited for the next ping, and a network fault came first | 3 of 6,000 random seeds | It is sent at once, and repeated for 0.7 s |
| A relay that resumed or restarted with old routes omitted a recent joiner, which passed for a planned departure and ended the supervision | 6 of 40,000 random seeds | A report states its revision, and an older one removes nobody |
| A joiner who was cut off within 0.5 s was forgotten, as if the report of its presence had been outdated | 3 of 40,000 | A report with a new revision is never taken as outdated |
| At a cluster's start, presence preceded a trunk's first heartbeats, and sounded the partition alarm for 0.2 s | 2 of 6 runs | A new trunk has 1 s to come up |

A network cut that began before a device's failure had been detected still delayed the other end's alarm, to 1.8 s after the cut, so up to 3 s
after the fault. We first thought that closing it needs an echo timeout of 1 s, which is the normal age of an echo. It does not: a headset stops
*renewing* its echoes once a device has shown no signal or progress for 100 ms. That alone sounds nothing, and the other end times out 1.9 s after
the fault at the latest. The cost is that digital silence of just under the 1.2 s limit can already sound the other end's alarm. A muted sink shows
in no sample, so its poll went from 300 to 150 ms.

## Wrong guesses

- The small random scenarios passed at once, which proved little: their headset faults lasted at most 2 s, and two seeded bugs passed 300 seeds.
  With a 3 s fault added, 4 and 7 of 300 seeds detect them.
- Waiting for frames in flight before judging them looked necessary. It would add 300 ms, and exceed 2 s. Counting them as missed adds about 3 to 40.
- A member with another channel selected first counted as a listener for microphone faults too. That dropped the warning when such a member joined.
- A departure was judged only by those who stayed. A driver who was moved out in the middle of the signaller's burst heard one "moved" cue. Now
  the burst's only listener gets the alarm. Alarming every such listener was rejected: it would sound for a relieved driver, and after a tandem lift.
- The checker first required both alarms from a pair's first played frame. In 1 of 4,000 seeds, the talker's relay crashed 150 ms after a join, before
  any message said that the joiner was online. No protocol can close that, short of alarming for each rostered member who is off. The talker's
  obligation now starts at its recorded first contact, or after 2 s of played speech.

## False alarms

There were none in 3,000 headset-hours on the reference link (`tools/link_alarms.toml` with safety-critical crews at two sites, and 2 talkers in 200
headsets). There were none in 50 h with 30 talkers, on that link and with 40 ms loss bursts, nor in `shift-change` and `relay-faults` with safety-critical teams.

## The link alarm

A pong counts only if each direction was fast enough for a frame. Pings are small and retried, so the alarm also sounds after three intervals in
which speech lost three quarters of its datagrams. Padding every headset's pings would detect a size limit in silence too, but costs a site on
fallback about 1 Mbit/s. A probe of the reliable connection each second would add about three datagrams a second, so it goes with the statistics,
every 10 s, and with each alert.

## A mute and an unmute in skipped views

In random seed 108401, both ends skipped a talker's mute and unmute. The new grant ended the burst with the "press again" cue, but the listeners saw no
departure, and had 3 s of silence with no alarm. A safety-critical burst now continues under the new grant, and drops audio that was captured before that view.
An alarm would also keep the promise, but would lose speech that the routes allow.
