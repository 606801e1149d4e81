# Large transfers on a slow line

## Problem

A connection's window never fell below 32 Mbit/s ([quic-transport.md](quic-transport.md)). At 2 Mbit/s a checkpoint filled the queue, heartbeats waited behind it,
and followers kept losing their leader.

## Design

The window stays, because small messages need it on lossy links. Large ones pass through `TransferQueue`, which the real and the simulated transport share. It
writes paced fragments into the one stream, so a small message waits only for bytes in flight. With a second stream, a large message could overtake a connection's first.

Heartbeats that overtake have a cost: Raft repeats a probe at each answer, which would queue 256 KiB every 50 ms. A large probe is therefore sent empty.

## Steps

Real QUIC in virtual time, over 30 ms with Wi-Fi's jitter.

| Rate control | 1 MB at 2 Mbit/s | Longest queue | 300 kB, no cap | 20 MB, no cap |
| --- | --- | --- | --- | --- |
| Grow by e per round trip, then per 10; reduce to 0.65 | 9.8 s | 94 ms | 279 ms | 12.4 s |
| Per 1.8, then 25; reduce in proportion to the queue | 5.6 s | 62 ms | 361 ms | 15.3 s |
| Per 2; measure loss over 64 packets, not 24 | 5.6 to 12.3 s | 57 ms | 380 ms | 10.8 s |
| Per 2, then 18; three round trips between reductions | 4.6 to 4.9 s | 57 ms | 370 ms | 10.0 s |

The cost is on fast lines: unpaced, 300 kB takes about 160 ms, and 20 MB the same 10 s. In a scaled-down `wan-transfers`, speech between sites was 98.3% on time with the first row. With the third, one remote
source per relay, and speech that waits for transfers to yield, it was 99.97%, and the slowest change took 10 s instead of 5.
With the fourth row and another seed it was 98.1%; we have not separated the two causes.
