# Delivering views on shared access points

## Problem

Steady speech was 99.996% on time, but one move between two shared channels left 7% on time for a second, with 30 headsets per access point (AP).
Both relays sent each listener a reliable update at the same instant, and each listener answered both. With acknowledgements, that is eight packets a listener,
half of them uplink. The voice category's contention window is 3 to 7 slots, so they collide until speech is late, and its repairs then keep the cell down.

A view also listed every speaker by name. A roster that put 8,970 offline workers into an all-call channel sent each listener their list twice: 16 to 22 s of silence.

All figures are from the simulator, with its modelled radio and QUIC, unless marked. Ranges are over 2 to 4 seeds. `@40` is 40 headsets per AP.
*Churn* is `limits/speaker-list-churn`: 22 moves a second between two channels of 60.

## Decision

1. **Slots.** Each headset has a phase in a period, from its user id. What many headsets get together leaves then, from the primary alone.
2. **No reply.** Each ping already stated the applied view, after the older speech has left the earpiece. It is now the only confirmation, so "in effect" rests on the same evidence.
3. **Records.** A delta rides in the next voice datagram or pong. Its base is the last view that a ping confirmed, so any one copy suffices, each relay keeps one record per headset, and a loss needs no request.
4. **Summaries.** A channel of over 32 speakers is held as runs of ids with their `speak_since`. Names ride with the first frames of a burst.

## Each mechanism's gain

| | Churn: on time, % | Churn@40 | Roster: silence, s | Churn with a crash: effect p99, ms | 784 listeners, 5% loss: effect p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.2.1 | 44-46 | 23-26 | 16-22 | 3,400-3,700 | 30-36 |
| Slots and one sender; replies and lists remain | 94.2-98.6 | 67-71 | 8-13 | 900-1,400 | 185-223 |
| All but records | 99.999-100 | 99.93-99.98 | 0 | 990-1,250 | 181-229 |
| All but summaries | 99.998-100 | 99.98-99.99 | 10-12 | | |
| All but the records' slots | 99.94-99.99 | 95.3-99.6 | | | |
| All | 100 | 99.997-99.998 | 0-0.02 | 84-125 | 97-103 |

The second row is also what headsets of 0.2.1 get. Dropping the reply is the largest gain after slots. Records add little airtime gain at this load; they are what keeps the time to
effect low, since a lost QUIC packet waits for its probe timeout, and a standby that takes over speech carries views with it.

The price is time. A change to a large channel reaches an idle headset after up to 80 ms, not 3, and the control group learns of it up to one ping later.
The relay's own gate enforces a mute at once, as before.

## Large channels: three designs

| Design | Whole view of 9,000 speakers | A relay that is behind the headset |
| --- | --- | --- |
| List with names (0.2.1) | About 25 bytes a speaker | Carries every unchanged route |
| Rights arrive with frames (commit `bc4faa54`) | Constant | Carries only talkers whose rights the headset can trace to its own version |
| Runs of ids and grants (chosen) | Under 16 bytes more for a roster; 2 to 5 for each speaker who joined alone | As with the list |

The second design met every target, and passed 2,000 random seeds. Each datagram stated the version at which its frames passed the gate, and the headset kept the last 256 changes of
speakers, to carry such a statement forward to its own version. It has a trap: a right that begins and ends between two versions is in neither's difference, so a statement may cross
a delta only if its grant precedes the base.

It was replaced because it breaks promise 5. A worker who comes from a connected site to a cut-off one, or restarts beside an older relay, has a view that the relay never saw. That headset
would have played no one on a large channel after any change to it, with no warning. No constant-size view can fix that: the listener must tell whether an arbitrary talker's right has ended, exactly,
when no node with its version is in reach. A Bloom filter's false positive would play a muted talker, and a history of losses only moves the limit.

Runs also need no second rule in the gate, and work with a relay of 0.2.1 as the other relay. So a change's cost is constant, but a whole view still grows with the speakers who joined or were
unmuted one by one: by calculation 20 to 40 kB if all 9,000 did, at each start of a headset. A safety-critical channel kept its list at first; see [large-changes.md](large-changes.md#hundreds-of-speakers-in-a-lift).

## Wrong guesses

- **"Idle headsets do not know that their link is lossy."** That was the guess for an effect p99 of 162-193 ms at 5% loss, and treating every link as lossy changed nothing. A new update restarted
  the slot, and so postponed the retry of the lost one. Keeping the running timer gave 97-103 ms.
- **"A small crew's change can stay reliable."** 22 crew moves a second gave 92.4-99.3% at 40 per AP. An early ping in place of the reply gave 98.0-99.9%, and records in slots 99.997-100%, but with a median effect of 53 ms instead of 2.
  So a crew gets a record at once, from both relays, and pings early. With channels of up to 16 counted as crews, four changes in a second to two channels of 15 left 98.9% on time
  in the worst of 60 seeds; with a limit of 8, 100% in all.
- **"A user's own change is small."** Not when a roster moves everyone: each headset also gets signed rights and presence, and confirms its stored rights to both relays. Moving all 120 in one change left 22-35% on time for a second.
  Without the presence reports it was 100% at 30 per AP and 78-98% at 40; in a period of 300 ms, 100% at both. So a batch of over 24 sessions lengthens the period for everything, presence included.
- **"A ping will soon show what the standby must send."** With a primary that was cut off but still answered pings, a reliable view waited 2.5 s on real processes, and a muted talker had no cue meanwhile.
  A standby now sends such views while its site has lost a relay: 0.07 s. A primary that lags with its trunks up still costs those 2 s, for views that are not records.

## What the checks catch

Four random seeds in eleven have large channels. Each seeded bug, with the seeds that report it:

| Bug | Seeds |
| --- | --- |
| A summary keeps a muted speaker; its delta omits removals; it forgets when a right began | 35, 37 and 5 of 220 |
| A run covers one user too many | 27 of 300 |
| A channel's list returns as a difference | 8 of 220 |
| Listeners with different bases share a delta; a delta applies to any base | 5 and 2 of 1,500 |

Random faults miss two, so direct tests have them, and each failed with its bug seeded. A split run that loses its tail showed in at most 1 seed of 1,500, because ten users rarely share a run.
A queued update that counts as confirmed showed in none: the relay's gate has stopped the talker before the report arrives.

## Still open

- A name needs a datagram of its own burst. A listener whose outage ends within a burst reports `user ID` until the next name, at most 640 ms later. A name on every frame would cost about a tenth more bytes in large channels.
- Moves in batches of 16, three times a second, leave 99.9% on time at 40 per AP. Each moved headset still confirms its stored rights reliably to both relays; a flag in the ping could do that.
- Solved since: three moves and a mute within a second, in the random runs' full cells, left 60 to 82% on time for that second in 7 of 201 seeds (45, 827 and 2989 among them, with the moves in the final phase).
  The limit of 8 for crews did not cure that. Counting a cell's packets showed why: those runs had an open emergency, and both relays renewed each holder's alert channels at once before every
  view, 102 packets in one instant. In the slots, churn during four emergencies is 99.96-100% on time, from 97.4-99.7%. We took the one seed that still failed for plain overload. Counting
  the messages by kind showed the same burst: the muted user was a speaker of the alert channel. Such a change now waits for its view too, and that second is 99% on time, from 40%.
- `critical-120` at 40 per AP reaches 99.9% on 16 of 20 seeds. Two miss by 0.005 points, one misses with no events too, and seed 418 has 86% for 2 s as restarted headsets return.
- `shift-change` has an effect p99 of 91 ms, against 23-27 in 0.2.1, because batches and dispatch channels wait for slots. Its median is still 5 ms.
