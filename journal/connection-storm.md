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

## Limit

One thread does all handshakes. In a profile, 38% of its time was in the kernel, 23% in cryptography and 13% in quinn. The
2 s target is missed by about 4% at the median. We have not found why one run in three takes 2.9 s. Sharding QUIC endpoints over
threads would remove the limit, but a site's relay has only two cores, and one carries voice.
