# Real-time priority

## Problem

A study pinned each relay, with 500 headsets, beside four busy loops. Two runs each, on `0f748c5`:

| Forwarder | On time, % |
| --- | --- |
| nice 0 | 94.9-98.5 |
| nice -5, the loops in its scheduling group | 99.98-99.99 |
| nice -5, each loop in its own group, as under systemd | 0.1-10.6 |
| `SCHED_FIFO`, each loop in its own group | 99.99-99.999 |

But an overloaded or stuck `SCHED_FIFO` thread starves its host, and its own coordinator, which applies mutes.

## Bounds

| Option | Why not |
| --- | --- |
| The kernel's throttling | It is per second, and may be off |
| `RLIMIT_RTTIME` | It kills a relay that is merely overloaded |
| `SCHED_DEADLINE` | It needs `CAP_SYS_NICE`, and excludes pinning |
| The worker demotes itself | A stuck one does not, and a starved one cannot promote itself |
| A supervisor thread (chosen) | It costs 50 wake-ups a second |

The supervisor gives a worker that used over 80% of 20 ms ordinary priority for 5 ms. On an idle CPU the worker loses nothing.

The receiver of a standard channel spins while a sender is preempted in the middle of a send. With real-time priority on that sender's CPU, it would
spin until demoted. The workers' input queue is therefore a mutex that they only try.

Under a flood of invalid datagrams, a worker on one CPU of a busy host had `SCHED_FIFO` in 82% of the samples, and got 94% of that CPU. We did not repeat the study's runs with the bound.

While all workers are under 1% busy, as on a spare, the supervisor samples every 100 ms. A worker that then gets stuck is first demoted after up to 120 ms. The gain was not measured.
