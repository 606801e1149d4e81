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
In that run, one sender saw only 55 ms of a 100 ms queue, and reduced its rate for over 3 s. Its base transit probably includes a queue.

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

At 1.5 Mbit/s, safety-critical crews attach after 0.8 to 1.5 s, and the last ordinary headset after 15 s. With no cap, the longest silence is about 0.9 s.

## Detours

Forwarding sealed datagrams keeps the trunk up, so frames, repair, supervision and failure detection needed no second path of their own. `wan-detour`
then played 99.75%, with 460 ms of silence. Presence and a restarted relay's keys need a connection, so the carrier also offers a tunnel. Tunnelling QUIC's packets
would have covered control nodes too, but belongs to the shells, where the simulator could not test it.
