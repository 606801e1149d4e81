# Where the time and the airtime go in a shift change

`limits/shift-change-cells` on real processes: 2,500 headsets, 30 on each modelled access point, 400 talkers, and 1,950 changes in 95 s, of which 450 move
dispatch speakers. One machine of 32 vCPUs (AMD EPYC), relays on sockets, seeds 4101 to 4103, the builds in turn. Each run was valid, with no violation, failover
or false alarm. The new build is `37281288`, before views were paced for channels of 9 to 16 listeners.

| | 0.2.1 | New | Limit |
| --- | --- | --- | --- |
| On time, % | 99.83, 99.62, 99.75 | 99.9996, 99.9997, 99.9996 | 100 |
| In the worst second, % | 99.24, 97.09, 95.23 | 99.99, 100, 100 | |
| Pairs missed, of 14.4 million | 23,835; 54,532; 35,642 | 62; 47; 59 | |
| Longest silence, ms | 120-140 | 20-40 | |
| A frame on site: median; p99, ms | 47-54; 58 | 47; 52-54 | 31.5 for the frame, the codec and the devices, plus two hops |
| Between sites | 92-97; 130-138 | 91-92; 122-124 | The same, plus 15 |
| A change is acknowledged: median; p99, ms | 155-156; 180-183 | 155; 179-182 | One WAN round trip, 30 |
| It is in effect this much later | 4-5; 26-33 | 5-10; **92-93** | One hop |
| Airtime: mean; busiest access point, % | 33.5-33.7; 40.4-41.2 | 30.9-31.1; 37.3-38.3 | |
| Wi-Fi datagrams per pair | 0.84-0.86 | 0.78-0.79 | |
| Relay CPU per pair, µs | 14.5, 13.1, 13.5 | 10.8, 10.7, 10.7 | 5.1 on sockets |

Cores in use, from each thread's scheduler statistics over 76 s, as running / of that in the kernel / waiting for a core. The median run:

| Threads | 0.2.1 | New |
| --- | --- | --- |
| Eight relays' workers | 1.36 / 0.88 / 0.24 | 1.21 / 0.79 / 0.21 |
| Their coordinators | 0.69 / 0.24 / 0.44 | 0.39 / 0.12 / 0.30 |
| Their disk threads | 0.07 / 0.05 / 0.05 | 0.06 / 0.03 / 0.05 |
| Five control nodes | 0.82 / 0.21 / 0.50 | 0.78 / 0.20 / 0.51 |
| The load test | 5.44 / 1.49 / 0.22 | 5.09 / 1.38 / 0.35 |

The machine was 73% to 79% idle, waited 0.1% for its disk, and had at most 1% of steal time. It is one machine, so there is no tail of machines.

**Why the last were last.** In 0.2.1 the missed pairs were late, or lost on the air. Now 163 of the 168 belong to a headset that had just
started. The time to effect rose by design: a view [waits for its headset's slot](view-delivery.md). A frame mostly waits in the listener's buffer, for a repair that it rarely needs.

**Not explained.** An acknowledgement takes five WAN round trips in both builds. The airtime was not split by kind of datagram, so its limit is not known.

## The smaller cases

The same build and seeds, on real processes, on 4 to 32 cores each. All 36 runs were valid, and met their targets. The worst of three:

| Scenario | Result (target) |
| --- | --- |
| `one-dispatch-change` | Worst second 100% on time (99.5); in effect within 80 ms (150) |
| `speaker-list-churn` | 100.0% (99.9); p99 84 ms (150) |
| `churn-crash` | 99.91% (99.8); p99 92 ms (300) |
| `all-call-roster` | 100% (99.9); no silence (100 ms) |
| `critical-120` | 99.998% (99.9) |
| `large-critical` | 99.98% (99.9) |
| `large-channel-moves` | 99.995% (99.9); p99 108 ms (150) |
| `outage-cell` | Speech returns in 242 ms at p99 (400) |
| `controller-outage-cells` | 357 ms (600) |
| `saturated-emergency` | A siren within 83 ms (300); 99.4% played (93) |
| `muster` | 99.94% played (98.5) |
| `hidden-crash-small` | 94.8% played (91); silence 920 ms (1,000) |

On four busy cores, earlier builds missed the target of `saturated-emergency` once (1,428 ms) and of `hidden-crash-small` once (1,360 ms).
