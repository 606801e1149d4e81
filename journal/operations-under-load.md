# Routine jobs at peak load

## Problem

Adding, draining, replacing and removing nodes had been measured only by hand, with 500 users online.
`tools/operate_under_load.py` does each job, and a rolling restart, on a local cluster while `peak` runs against it.

## Runs

All ran on a shared 32-vCPU machine, and none broke a promise.

| Users online | Cores | On time | Late timers in the load generator |
| --- | --- | --- | --- |
| 500 | 12 | 99.999% | 0.00% |
| 2,500, seeds 1 to 3, no builds | 28, 32, 32 | 99.961, 99.997, 99.999% | Each run is valid |
| 2,500, five runs | 16 | 95.9, 98.4, 98.5, 98.9, 99.1% | 2.3 to 5.0%, so each run is invalid |
| 2,500, four runs beside heavy builds | 12 or 16 | 3 to 86% | 15 to 95% |

**Wrong guess.** The worst seconds were the first three, and we blamed the start of speech. With 5 s before the first job,
those seconds were at 100%, and the dip (88 and 93%) moved to the addition of the relay. Some restarts of a relay have a similar
dip. Most other seconds are above 99.9%.

With 28 cores, the first seed still dipped to 98.9% for the second of that addition, and no gap exceeded 100 ms. So the
misses on 16 cores came from a shortage of CPU, in the relays or the load generator. A change of topology sends 5,000 messages at once, and a restart causes hundreds of handshakes. The load
generator stalled for up to 200 ms in these runs, which real headsets would not, but the eight relays also shared five cores.
In three runs, some listeners had gaps of 16 s or more; in the worst, most missed frames were played late. Headsets that move
to another site would explain that, because these runs have no WAN delay, but we did not confirm it.

## A drain caused its own connection storm

`maintenance` on four shared 8-vCPU machines gave 99.904% and 99.849%, and in the simulator 99.999%. Three seconds of those 200 held over
80% of the misses, each just after a relay's SIGTERM. CPU time per thread, every 200 ms, showed why. Half a second after the announcement,
all 784 headsets of a site closed their sessions, and redialled the same relay. It refused each after a full handshake, and they
repeated that until it exited.

A headset now leaves a draining relay alone for 1.5 to 4.5 s, unless the site has no other. One site of 784 headsets with a drain and a
rolling restart in 30 s, alternating on one such machine, two runs each:

| | Before | After |
| --- | --- | --- |
| The draining relay's coordinator in its last 1.4 s, of one core | 78%, 69% | 14%, 11% |
| On time | 99.994%, 99.363% | 99.976%, 99.996% |

**Wrong guess:** that all headsets change their primary in one round trip. The other relay's worker went from 37% to 60% with no
overshoot, so we did not spread that step. The handshakes at a relay's return remain, and cost up to 0.2% of that second's frames; the load
generator runs 784 clients' handshakes on five threads. The worse run before the change lost most at such a return, so two runs
do not establish the gain in the on-time share.

## A lasting delay after two sites lost power

On 21 machines, the on-time share was 99.1% between faults, but stayed near 87% after two sites had rebooted; the frames played late.
The load machines were a few milliseconds from every site. We suspected site discovery: a headset whose fallback relay is slow for a moment
adopts any site under 10 ms, for good. The same outage with 1,000 headsets on one machine, one run each:

| Round trip between sites | Slow as the outage starts | On time afterwards |
| --- | --- | --- |
| 30 ms | Nothing, or all Wi-Fi | 100.0% |
| 2 ms | Nothing, or all Wi-Fi | 100.0% |
| 2 ms | The fallback site, for 3 s | 91% to 99% |

That reproduces the symptom, although the runs with a slow link were invalid for late timers. Suspending discovery during a fallback should
prevent it, and is not built.

## A crash just after a drain

A headset that avoids a drained relay has no standby. It dialled that relay only after 300 ms of silence from the other, and now
does so after 100 ms, so the handshake overlaps the wait. The same timeout ends the pacing of new standbys. In 12 simulated seeds of
`sweep`, with a crash 2 s after the drain:

| | Gap p99, ms | Longest gap, ms |
| --- | --- | --- |
| 300 ms | 620-720 | 640-740, and 1,320 in one seed |
| 100 ms (adopted) | 440-520 | 440-540, and 1,040 and 1,080 in two |

We attribute the outliers to repeatedly lost handshake packets, but did not trace them. Only a standby avoids a handshake.
