# A crowded cell's requests as best effort

**Problem.** Three misses looked unrelated. An evacuation's voice was 83-89% on time with 5% loss. `critical-120` missed at 40 headsets per access point. About one random
seed in 4,000 left a full cell collapsed or late. We counted each cell's datagrams by kind and category, with the headsets' plans, every 60 ms.

The voice category's contention window has 3 to 7 slots. That suits the five or six talkers of a cell. But all 30 listeners send pings, NACKs and QUIC probes, they do so for
the same reason at the same time, and each collision causes more of them. In the worst seed, QUIC's probes alone were 1,300 uplink packets a second for ten seconds after the last fault,
most of them to dead relays. Best effort's window grows to 1,023 slots, so any number of stations stays stable there, and speech goes first.

All figures are simulated means of 6 to 16 seeds, each taken when its rule was added. *Evacuation* is `limits/evacuation` with four access points and 5% loss.

## Decision

1. NACKs and first pings are best effort in a busy or congested cell, or while the headset hears priority speech.
2. Best effort starves in a saturated cell, so retries and probes have a token bucket for the voice category: two, and one more every 600 ms. The primary's pings need none after 200 ms.
3. Four of five QUIC probes of a silent peer are best effort. A new message, such as an alert, and its first retries stay in the voice category.

| Change, cumulative | Evacuation: voice; all speech, % on time | `cell-lifts` | `cell-overload`: lift |
| --- | --- | --- | --- |
| Before | 88.6; 95.9, with false alarms | 99.4 | 98.7 |
| NACKs | 94.1; 97.9 | | |
| And every ping of a contended cell | 98.5; 99.5 | **92.7**, with false alarms | **4.7** |
| Retries return to the voice category | 96.7; 98.8 | 99.997 | 98.8 |
| A datagram with no wait refutes a delay step | 99.0; 99.6 | 99.99 | 99.6 |
| The token bucket | 98.8; 99.6 | 99.98 | 99.8 |
| A busy cell's listeners get two more NACKs | 99.0; 99.7 | | |
| And their first NACK a round earlier | 99.4; 99.8 | | |

The last two rows took `cell-dispatch-lossy` from 99.55% to 99.93%. Its plan had subtracted two NACKs for a redundant frame that a busy cell does not get.
A first NACK three rounds earlier gave 99.1% and 99.80%; a shorter hold gained nothing.

The start of an all-call had imitated a step in a link's delay: six pings 25 ms apart all waited behind a burst. Such a headset took its link for slow, and doubled its frames.

## Random faults on full cells

Of 689 seeds with full cells, these are the 32 that recovered most slowly. The faults end at 8 s.

| Change, cumulative | Seeds under 85% on time at 10 s; at 11 s; at 12 s | Violations |
| --- | --- | --- |
| Rule 1 alone | 23; 9; 4 | 2 |
| Rule 3 | 13; 4; 1 | 0 |
| Rule 2 | 7; 3; 1 | 0 |

Four more causes were wrong estimates or bursts:

- Headsets that started behind a queue took their link for slow until 4 of 32 round trips were short, and sent copies. One fast round trip, a third of the estimate, now restarts it.
- Random loss can imitate a collapse, and a listener at the end of each burst then kept its batches for the whole all-call (evacuation: 98.8% against 99.3 or more). That hold now needs a queue of 20 ms.
- After a slow attachment, a headset rests before its next handshake. A fallback's attachment is often slow, so part of a cell stayed at the other site for over 10 s after its own relay had returned.
- The mute of an alert channel's speaker went to each holder from both relays at once, unless it came with a view. It now waits for a slot too.

## What failed

| Option | Result |
| --- | --- |
| Every ping as best effort | Only a ping can request batches, so a saturated cell never got them: `cell-overload` played 22% |
| The primary's retries need a token in an outage too | `outage-cell` took 442 ms, against 230 |
| The primary's retries never need one | `cell-overload`'s lift 99.3%, against 99.8 |
| Requests as best effort in every contended cell | Lost requests are how a listener detects hidden talkers: `hidden-crash-small` played 93.8%, against 95.0 |
| Only in a busy cell, whatever is heard | The evacuation's first second collapses before the cell counts as busy: 96.0% |
| On a slower link too, before it collapses | Its copies never stopped among hidden talkers: 57% on time, against 80 |
| Frames as best effort in a congested cell | Evacuation 98.2%, against 98.5 |
| At least 60 or 120 ms between pings | No gain |

We had expected the evacuation to need batches or less repair. It needed more repair, sent so that it does not collide.

## Limits

- Beside a saturated upload, requests compete with it. `critical-120` is then 98.6% on time, against 98.9% before; an evacuation with 5% loss is still far past the cell's capacity (about 60%).
- An all-call on a channel with no priority gets rule 1 only once its cell counts as busy.
- A relay sends speech to a silent session for 15 s. If a whole cell restarts and chooses other relays, that is a third of its downlink.

## What stands in the way

Seeds 51001 to 51020 at `a980e673`.

| Miss | Measurement | Cause, and the next step |
| --- | --- | --- |
| The evacuation with 5% loss and a relay's crash | 18 of 20 seeds; the others have 98.0% and 98.9% of the voice, and one false link alarm each | Not traced. One alarm came 0.7 s after the crash, and one as the voice began. Probably the retries to the dead relay use up the ping budget, which the last 250 ms before an alarm should bypass |
| `critical-120` at 40 per access point | 19 of 20; the other 99.75% | Not traced. In earlier misses, a talker's one or two lost datagrams had started lasting batches, which are late behind a burst to 40 listeners |
| `cell-overload`'s lifts | 18 of 20, at worst 98.1%; 4 of 6 other seeds before | At 65% of airtime, the cell still collapses for a second or two |
| `cell-hidden` | 19 of 20; mean 99.32%, against 99.40 on 6 other seeds before | Not traced |
| `bursty-wifi` on site | 93.91%, and 93.99% and 94.20% on an earlier build | The link's own limit is 94.4%, and a seed's outages move it by 0.3 points, so some seeds will miss 93.9 |
| 72 headsets of one access point restart | Speech is on time 7 to 8 s after they start (1 seed) | Their first round trips have a queue, so they take their links for slow, and send copies |

`hidden-crash-small` plays 94.9%: three quarters of the way from 87% to [the limit](hidden-talkers.md) of 97.1%. Group-addressed speech is still [arithmetic only](group-addressed-muster.md).
