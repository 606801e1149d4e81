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
remains is a flat profile of cache misses and the kernel's UDP path, with no function of ours above 3%. A later profile of
`peak`, on a saturated host, had none above 1.2% of the headset threads, so there is still no single cost to remove.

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

## Separate cores for headsets and servers

On busy hosts, `peak` collapsed on 8 vCPUs while 1 to 2 of them were idle. Late headsets made new connections, and the
relays' coordinators then took up to 2.5 cores for handshakes, from the headset threads. Runs of 12 s on two such
machines, variants in turn, three rounds each. Commit `5cb3918` has the variants.

| Variant | On time, %, worst run first |
| --- | --- |
| Before (`c467b96`): 5 threads, placed by the kernel | 4.7, 5.9, 7.5, 15.7, 19.1, 99.995 |
| 5 threads, placed by the kernel | 35.9, 46.2, 54.0, 64.8, 86.0, 91.2 |
| 8 threads, placed by the kernel | 52.1, 60.1, 87.4, 99.993, 99.996, 99.997 |
| 8 threads, and one relay worker, pinned to each core | 36.7, 50.6, 54.2, 99.960, 99.989, 99.995 |
| 5 threads with a core each, servers on the other 3 | 82.8, 86.5, 87.8, 95.3, 99.972, 99.995 |
| The same, without running talkers first (adopted) | 82.0, 83.7, 92.6, 99.335, 99.432, 99.994 |

We chose separate cores for their worst case. Eight threads gave more valid runs here, at moments when the hosts were
quiet, but collapsed at others, and on two further machines they were worse (60% to 86% in four runs, against 87% to
96% in five runs and 67% in one). No variant makes 8 contended vCPUs enough: the headsets need 3.4 to 4.3
cores and the servers 2.5.

All rows but the first and last ran each thread's talkers before its listeners. We expected that to stop late frames
from causing NACKs. It made no difference, and was removed.

## Smaller savings

Half of `peak`'s talkers on the same machines, in cores; each figure is one run, beside the nearest run without the change.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| The proxy sleeps 200 µs after a datagram, instead of waking for each | proxy 0.34, 0.33, 0.32, 0.33 | 0.24, 0.23, 0.22, 0.25 | Yes |
| Prefetching a device's own 3.5 kB | headsets 2.47, 2.44, 2.50 | 2.34, 2.31, 2.67 | No |
| Also its sessions, talkers and frames | 2.47, 2.44 | 2.18, 2.23 | No: the relays' cost fell by half as much in those runs, and it needs hooks in the engine |
| Huge pages for the generator's heap (`df29037`) | 2.41, 2.38, 2.46, 2.44 | 2.31, 2.33, 2.46, 2.24 | No: the relays' cost moved as much |

Polling is the cost of a lightly loaded thread: five threads for 250 headsets used 0.95 cores, and one uses about 0.4.
The thread count now follows the expected load. Sizing by speech alone was wrong: 1,200 almost silent headsets with 222
moves a second saturated their one thread, so a thread also has at most 200 headsets while cores are free.

Set-up is mostly the product's certificates and handshakes, and was left alone.

## Placement

Machines used to get whole sites, or a split site's headsets in arbitrary ranges. A split site's headsets now run beside
their primary relay. That carried 3,400 headsets on three machines at 89% to 99.7% a second, and at about 20% once a
relay was killed: a third of the site's datagrams then enter one machine, whose link carries about 60,000 a second.

## A tunnel between workers

On newer machines (8 vCPUs, AMD family 26) we read the interface counters, instead of inferring the limit. After the crash,
each surviving relay's machine sent 115,000 to 133,000 packets a second, and its link dropped up to 31,000 of them. So the
link was one cause. We expected packing to remove the gap, and it did not: the machines were short of CPU too.

The largest site of `ten-times` by itself (3,400 headsets, 173,000 pairs a second), with a relay down from 5 to 12 s. The
machines differed between rows, and their speeds vary twofold, so only large differences mean anything.

| Variant | Workers | Gap p99 at the crash, ms | What limited it |
| --- | --- | --- | --- |
| No tunnel | 3 | 980, 11,720 | The link |
| One tunnel thread per worker, with a socket for each remote headset | 3 | 6,420 | That thread, we inferred: the link carried only 18,000 packets a second |
| The headset threads share that work (`10d3580`) | 3 | 3,240 | CPU: 5.7 to 7.1 of 8 vCPUs busy |
| The same, with two thirds of the listeners on other workers | 9 | 9,980 | The two threads beside each relay |
| One socket, with a loopback address for each headset (`195b2da`) | 3 | 4,940 | Not profiled; 15% of timers were late |
| The same, with half of the listeners on other workers | 6 | 880 | The first two seconds: see [handshakes](scale-on-real-processes.md) |
| Paced handshakes (`e0e4136`) | 3 | 220, 480, 860, 900 | Forwarders waited for a core 15% to 27% of the time |
| The same (adopted) | 6 | 100, 160, 1,720 | The same, up to 37% |

The tunnel has a cost. Before any crash, the split site is 99.4% to 99.9% on time in most seconds of the better runs, with
or without it, against 100.0% on one machine. The machines are 2 to 3 ms of round trip apart, and a repair can cross that
distance four times within its budget of 28 ms. We did not subtract that time from the emulated Wi-Fi delay, because it
varies, and the clocks agree only within 2 to 5 ms.

Placement needed two corrections, each found by one full run:

| Placement | Workers | Worst site, % | Gap p99, ms | Fault |
| --- | --- | --- | --- | --- |
| A relay weighs 500 pairs a second (`52bccb1`) | 46 | 76.1 | 60 | Up to six relays on a worker; with 40 sites, each needs a third of a core |
| It weighs 200 more for each site (`d908a93`; 50 s) | 52 | 98.1 | 1,680 | The largest site's relays could share a worker with another server |

## Sizing from the warm-up

The expected load gave `peak` 13 threads. On a 32-core machine with costly wake-ups those runs were invalid, and 20 threads
were valid. A larger constant would waste small machines, where each polling thread costs a fifth of a core.

Headsets now run in shards, about three per core, each with its own sockets and timers. Twice a second during the warm-up, a
worker reads each shard's elapsed busy time, the proxy's, and the servers' CPU time. It divides the cores in that proportion,
starts a thread for each third of a busy core, and deals the shards out again. Moving single headsets was rejected: their sockets,
queued datagrams and access point would have to move too. The plan is frozen for measured time. Servers keep a third of the
cores, or one each if that is fewer, because the warm-up does not show a failover's handshakes.

With 400 headsets on a host whose load average was 68, it chose 6 threads; the run was still invalid (2.6% late). `peak` on an
idle machine, and runs on several machines, have not been measured with it.

Among hundreds of servers the proxy had starved and queued 430 MB. It now gets its cores before the servers start, and drops
datagrams past 32 MiB or 500 ms for each thread.

## What the warm-up missed

On an idle machine of 32 vCPUs it chose 13 threads for `peak`, and three runs were valid at 99.996% or more. We found no machine on which 13 fail, so that case is untested.

In `ten-times` on 8 vCPUs it gave headsets up to six cores, and three relays two. The moves start after the warm-up, and coordinators then delayed workers: the worst site was
60% on time, in a valid run. Servers now keep three of eight cores, and it was 99.0%; that build also had a new NACK schedule.

## Time in the tunnel

The tunnel's 2 ms each way added to the link's 2 ms, so headsets of a split site saw a slow link and doubled their copies. Each datagram now carries its time at the relay, on the
harness's clock, and takes the longer of the two delays. Delay is measured on that clock too, so its error shortens no figure. The largest site of `ten-times` fell from 2.83 to 2.40
datagrams per pair, with no gain in on-time share. A tunnel that is over 5 ms late now counts as late timers; before, it was charged to the product.

## What the benchmark shares

Both use `HeadsetStack`, the cluster launcher and one socket type with many addresses. Their loops stay apart: the benchmark drives Mumble's clients through the same code as
ours, and a link model, mixer and history for each headset would limit it to about a third of its pair rate.
