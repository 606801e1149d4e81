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

## Several transfers on one line

The fourth row (e381829) was a regression: a growing queue now outlasted the 300 ms that speech waits. The same commit's earlier reaction on a recently
full line then shed speech at each further queue. Scaled-down `wan-transfers` (300 online), percent on time between sites:

| Variant | Seeds 3, 71 | Seeds 4, 5 | Seeds 81 to 84, not tuned on |
| --- | --- | --- | --- |
| With e381829 | 98.57, 98.05 | | 97.96, 99.73, 95.04, 97.84 |
| Its pacer reverted | 99.92, 99.56 | | |
| Its earlier reaction reverted | 99.62, 99.21 | | |
| Both reverted | 99.95, 99.56 | | 99.63, 99.74, 99.86, 99.80 |
| A: reduce again after one round trip if the queue has grown (measured with the earlier reaction only after confirmed congestion) | 99.96, 99.73 | | |
| B: speech tolerates a lossless queue of 60 ms | 99.72, 99.41 | 99.01, 98.72 | |
| A and B | 99.96, 99.88 | 99.96, 99.41 | |
| Also an allowance of at least 14 ms | 99.59, 99.58 | 99.79, 99.89 | |
| Adopted: also reduce by the squared delay ratio | 99.96, 99.66 | 99.90, 99.78 | 98.93, 99.76, 99.46, 99.81 |

The last two rows also include 010d419. No variant reaches 99.9% on every seed; most of the remaining misses follow the batch, when about eight transfers start together.
The slowest change takes 5 to 27 s, and nine changes time out with seed 71.

Reverting is better for ordinary speech here. We rejected it because 1 MB then took up to 12 s of an idle 2 Mbit/s line, and priority speech fell to 98.4% on a full one.

With A alone, 1 MB took over 9.9 s in 5% of 200 runs. At low rates the jitter allowance fell to 9 ms, while round trips stayed 10 ms above the base, probably from
serialization and delayed acknowledgements. The rate therefore kept falling on an idle line. With the 14 ms minimum, the worst of 300 runs took 5.8 s, and 6.6 s with the squared ratio.
