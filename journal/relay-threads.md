# Which CPU a relay's threads use

## Problem

At 200 moves per second, the forwarding p99 was 7.5 ms, although each relay had two CPUs for one worker. A profile by CPU
showed the worker and the coordinator on the same one: this kernel packs tasks onto few virtual CPUs. A short scheduler slice
lets a waking worker preempt only while it has not used its fair share. Otherwise it waits for the next tick, up to 4 ms.

## Options

One run each, of one binary with temporary switches, after the [fix of mirror copies](relay-feedback.md). Delays are p99, in ms.

| | During moves | Mix: crews | Mix: last of 500 |
| --- | --- | --- | --- |
| No change | 3.73 | 0.97 | 6.59 |
| Coordinator at nice 10 | 0.99 | 1.05 | 8.45 |
| Worker at `SCHED_FIFO`, which needs a privilege | 0.87 | 1.03 | 8.22 |
| Coordinator on the first CPU, worker on the second (`44cabf8`) | 0.99 | 1.00 | 3.86 |
| The same, and large fan-outs yield to crews (`ca60277`) | | 0.92 | 3.55 |

Only pinning also keeps the worker off the CPU that takes the network's interrupts. It saves CPU too: teams cost 12.2, 13.3 and
12.1 µs per pair, against 12.9, 13.9 and 13.2 in alternating runs.

The first version pinned whenever the CPU count fitted. Relays that share two CPUs, as a local cluster on a small machine
does, would all have forwarded on one. `relay.pin_threads` is therefore off there (`86e5820`). The handshake thread runs only
in idle time, and keeps both CPUs: a storm took 1.64 s with pinning and 1.61 s without.

## The last of 500 listeners

Its p99 in the mix stayed above 3 ms. Removing one part at a time shows where the time goes. Three runs of 6 s each:

| Variant | Last listener, p99, ms | CPU in process, µs per pair |
| --- | --- | --- |
| Default | 3.49, 3.41, 3.32 | 7.0-7.2 |
| `batch_interval_us = 0` | 2.85, 2.59, 2.99 | 9.3 |
| No crew talks; the host withheld CPU time in the first run | 3.52, 2.51, 2.27 | |
| The bare loop, which has no reception; runs of 2 s | 2.58, 2.78, 2.39 | 4.1-4.7 |

So a relay's 250 datagrams and reception take about 1.8 ms, the poll interval 0.6, and the crews' frames in between 1.0. On a
busier host, where the default gave 4.0 to 5.2 ms, not yielding to crews gave 3.4 to 4.5, and huge pages 3.7 to 5.3.
We keep the interval: waking on arrival costs 30% more CPU, and `peak` divides that channel among the sites.

## The forwarder's share of a move

We first suspected work that the forwarder does for each snapshot. Placement alone restored the delay, so that was wrong.
Profiles showed three such costs anyway; their removal was not timed.

| Cost | Change |
| --- | --- |
| Each stream passed the gate again after each snapshot: 6.5% of the forwarder in `ten-times` | A verdict lasts until its channel changes (`e34789a`) |
| Returning the old snapshot woke the coordinator | It waits for the next wake-up (`6af0409`) |
| The liveness sweep read each session: 0.8 ms for 2,500, ten times a second | It reads a dense table (`94f34ca`) |
