# One load level, and overload in the simulator

## Problem

Overload loops had been found only on real processes, one at a time, and each got its own rule. A relay that carried two sites once fell to 4%, for an unknown cause.

## A CPU budget

`cluster.cpu_percent` charges 3 µs per received and 7 µs per sent datagram, from a profile at `peak`. The 10 µs per reliable segment and 400 µs per handshake are
estimates. Input waits meanwhile. One seed in five of the random faults has a fifth of a core.

Two first attempts were wrong. With the real batch sizes, one round on a tenth of a core took about 40 ms, which no deadline survives, so the sizes now scale with
the speed. And voice shared one queue with handshakes, unlike the real process.

## One relay for two sites

That second mistake reproduced a collapse. At `peak`, with a whole core each, we killed both relays of one site, and then one of the next:

| Model | Result |
| --- | --- |
| Handshakes and voice share a queue | 0% on time at **all four sites** from 1 s after the first crash, for the rest of the run |
| A thread each, and the newest handshake first | 97.8% played, no overload, longest silence 1,020 ms |

The arriving headsets' handshakes delayed pongs by more than 300 ms, so the second site's own headsets gave up on their relays and dialled the third, and so on.
The real process behaves like the first row whenever its coordinator can keep a worker off the CPU. That is a likely cause of the 4%, but we did not reproduce it on real
processes. [Real-time priority](real-time-priority.md) is the remedy.

## What is shed

Overload stopped all repair, so priority speech lost as much as its link did. The benchmark's links are lossless, and hid that. Now one level decides:

| Level | Sign | Shed |
| --- | --- | --- |
| Busy | A copy has waited 5 ms | Additional copies |
| Overloaded | A backlog at the socket, or 20 ms in a queue | Repair of ordinary speech, which also waits behind priority speech |
| Critical | Priority speech has waited 20 ms | Its repair |

A listener counts as priority only while such speech flows. By membership, one port-wide priority channel would exempt everyone.

1,000 headsets with 5% loss, one seed, in the first model:

| CPU | Priority on time; played, before | After | Ordinary on time; played, before | After |
| --- | --- | --- | --- | --- |
| 22% | 99.99; 99.99 | 99.99; 99.99 | 99.99; 99.99 | 99.99; 99.99 |
| 18% | 93.6; 96.3 | 99.96; 99.96 | 36; 92.7 | 8; 94.0 |
| 13% | 32; 45 | 13; 93 | 1; 51 | 3; 73 |

The last row has the 40 ms rounds. With scaled batches and 400 headsets at 10%, 8% and 6%, priority speech was 99.96%, 99.71% and 99.94% on time, and
ordinary speech 93%, 78% and 23%. Just below overload, NACKs rise from 0.2 to 0.6 per pair and push the relay into it; see [its fix](bugs/nacks-sustain-overload.md).

That one seed misled us. On others, at 6%, priority speech fell to half. Its on-time share after each further change:

| Change | Seeds 1, 2, ... |
| --- | --- |
| None | 99.9, 56 |
| No NACKs while both relays are overloaded | 99.98, 85, 98.5, 68 |
| One uplink copy then too: overload looked like a slow link | 99.1, 99.3, 99.9, 96.3, 98.7, 64 |
| A priority listener's pongs, NACKs and repairs skip the shared queues, and a shedding worker reads more per round | 99.5, 98.9, 86, 99.6, 80, 91 |
| A fault of the simulator: it always sent for the first of two workers first. A budget now means one worker | 99.5, 99.96, 99.96, 99.96, 99.92, 99.92 |
| A priority burst's first frame keeps its copies | 99.88, 99.96, 100, 99.98, 99.96, 99.88 |

We took the simulator's fault for a loop in the product, so the three changes before it were measured through its noise, and their own gains are unproven. None was measured on real processes.
