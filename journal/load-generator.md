# Running thousands of real headsets on a few threads

**Problem.** `peak` is 2,500 headsets, 155,000 pairs a second and about 260,000 datagrams a second. Each
headset needs its own socket and engine, and timers good to about a millisecond, on the machine that
also runs 13 servers. Any lateness of ours is charged to the product.

## Design

- A few threads own the headsets. Each polls its sockets every 250 µs and never blocks on them, so a
  relay's `sendmmsg` does not pay for waking a receiver.
- A datagram's arrival is the kernel's timestamp plus the link's delay, and a headset handles inputs and
  timers in time order, each at its own time. So the polling interval adds nothing on the downlink. Sends
  leave in real time; the link's 2 ms of delay hides most processing lateness.
- We did not try a thread or an async task per headset. Tokio's timers have 1 ms steps.

## What failed

| Symptom | Cause | Change |
| --- | --- | --- |
| 2,500 headsets had not connected after 150 s; one relay counted 50,000 failed handshakes. | About 4 ms of relay CPU per handshake: both the certificate keys and the key exchange defaulted to P-384. Once its queue passed the 3 s timeout, the relay worked only for clients that had given up. | P-256, X25519, and a newest-first accept queue in the product. Here, at most 48 connecting headsets per thread replaced a fixed rate. |
| An 8 s run took 56 to 114 s to stop. | A late thread replayed every missed timer, which made it later. | Timers older than 100 ms are coalesced. The run is invalid either way. |
| 27% to 55% of timers late, with 17% to 26% of the CPU idle. We first suspected the kernel's scheduler. | Every twentieth headset decodes, and headsets went round-robin to five threads, so one thread had all the codec work. | Decoding headsets are dealt out separately. |
| `too_old` violations in overloaded, invalid runs. | A coalesced timer ran before the overdue mix ticks, which were then recorded at its time. | Overdue ticks run first. |

## Tuning that gained little

Half of `peak`'s talkers, 7 s, one 8-vCPU AMD EPYC virtual machine, variants in turn. Busy is the whole
machine, servers included. Every run was 99.996% to 99.998% on time.

| Poll interval | Mix ticks | Threads | Busy, % | Datagrams per pair |
| --- | --- | --- | --- | --- |
| 250 µs | with the next datagram | 5 | 43, 49, 41 | 1.81 to 1.82 |
| 250 µs | each at its deadline | 5 | 41, 53, 48 | 1.81 |
| 500 µs | with the next datagram | 5 | 50, 46, 48 | 1.82 to 1.83 |
| 1 ms | with the next datagram | 5 | 40, 51 | 1.85 |
| 500 µs | with the next datagram | 8 | 46, 51 | 1.84 to 1.85 |

We expected fewer wake-ups to save much, because programming timers was 15% of the load threads' samples.
The differences are inside the machine's noise, and a longer interval costs the product extra NACKs, so
250 µs stays. Deferred mix ticks won two of three rounds. Huge pages for `malloc` showed no gain. What
remains is a flat profile of cache misses and the kernel's UDP path, with no function of ours above 3%.

## The limit

We aimed for `peak` on 8 cores, and for an hour believed that we had missed. The cause was the hosts: the same
quarter of `peak` cost the relays from 8 to 25 µs per pair on virtual machines of one type, depending on
their neighbours.

| Machine | Relay CPU per pair | Late timers | On time |
| --- | --- | --- | --- |
| 8 vCPUs, uncontended host (two machines) | 8.7 and 11.3 µs | 0.00% and 0.01% | 99.998% |
| 8 vCPUs, busier host, same build | 14.5 µs | 9%: invalid | 92.8% |
| 12 of 32 vCPUs, 15 s, earlier build | 19.5 µs | 0.37% | 99.993% |
| The same while compilers saturated the other 20 (`peak-clean`) | 19.1 µs | 19%: invalid | 89.9% |
| Four contended machines of 8 vCPUs, one site each | 22.7 µs | 0.003% | 99.997% |

On a contended host `peak` keeps about 6 vCPUs busy (3.1 for headsets, 2.0 for relays, 0.3 for the proxy), and
threads then wait for a core.
