# Thousands of handshakes at once

## Problem

The first load test on real processes never finished connecting. A handshake took about 4 ms of a relay's CPU. At about 500
attempts a second, the socket's backlog passed the 3 s connect timeout, and the relay then worked only for clients that had
given up: 50,000 handshakes failed in 150 s.

## Steps

Each row includes the ones above it. The first rows were measured on a busy machine.

| Change | Result |
| --- | --- |
| P-256 certificates, and a last-in, first-out accept queue with a 2 s limit | 2,500 headsets on two idle relays: 6.9 and 14.0 s |
| X25519 for the key exchange | 1.5 to 2.2 s |
| (The same, beside 2,500 talking headsets) | 2.0 to 13.9 s; a starved coordinator had not finished after 45 s |
| Empty the socket before timers run, and accept only when it is empty | 1.9 and 2.9 s; in the final benchmark 1.97, 2.07 and 2.91 s |

**Wrong guesses.** We assumed that `rcgen` defaults to P-256 and `rustls` to X25519. Both versions that we use default to P-384.
We then assumed that the accept queue would prevent collapse by itself. It still admitted four handshakes for each 64 datagrams
read, while their replies waited behind retransmitted first flights in a full socket buffer. The benchmark's own interrupt
placement changed in the last step too.

A slow handshake also inflates the connection's first round-trip sample, so the estimate is reset when it opens.

## The 2.9 s runs

The work took about 2 s, which was also the queue's limit. The last clients were refused, and their retry delay and clock
synchronization cost 0.9 s. The limit is now 2.6 s.

## A second thread

Cryptography is over a third of the coordinator's time in a storm, and the rest is spread thinly. So while 32 or more clients
wait, a second thread processes their second flights, which hold both signature checks. A relay has two cores, and one carries
voice, so the thread's priority matters. Measured on an idle 32-core machine:

| Design | Seconds until all are ready | Talkers' frames delivered; p99 delay |
| --- | --- | --- |
| One thread, 2 s limit | 1.89, 2.03, 2.91 | 100%; 2 to 8 ms |
| Second thread at equal priority | 1.61, 1.77, 1.77 | 96.5 to 100%; 72 to 242 ms |
| One thread, 2.6 s limit | 1.91, 1.96, 2.05, 2.18, 2.23, 2.24 | 97.5 to 100%; 2 to 72 ms |
| Second thread at nice 19 | 1.97, 2.14, 2.19, 2.23, 2.29, 2.30 | 98.5 to 100%; 14 to 58 ms |
| **Second thread at `SCHED_IDLE`** | 1.71, 1.71, 1.88, 1.99, 2.01, 2.03 | 97.3 to 100%; 9 to 177 ms |

The first two rows are from an earlier build of the relay, which shed less; we did not find out why. The third and last rows
alternated. The last row's two slowest runs shared their host with other work; its other four delivered at least 99.67%.

## Probe backoff, rejected

On a busy machine, with the clients' six cores over 90% used, the storm took 8 to 11 s and talkers lost up to 47% of their frames.
Late headsets probe and ask for repairs, which doubled the uplink. We tried spacing probes by four times the queueing delay. On
the idle machine it gained nothing (1.84, 2.05 and 2.93 s), on the busy one noise hid any effect, and it cost `bursty-wifi` 0.1
points of its on-time share. A relay and headsets that are all short of CPU can still fall into this state.
