# The baseline

The baseline is commit 65f87b4, the first on which the load test gave valid runs with no violation at the port's
peak load. Later commits are timed against it with the same command and report.

`quayvox loadtest scenarios/NAME.toml --workers 4`, seed 1, full length, on four 8-vCPU AMD EPYC virtual machines, with
one site on each:

| Scenario | On time | Datagrams per pair | Relay CPU per pair | Other |
| --- | --- | --- | --- | --- |
| `peak` | 99.997% | 1.661 | 22.7 µs | On site 99.996%, between sites 100%, `listener_p1` 99.929% |
| `peak-clean` | 100.000% (9 pairs missed) | 1.423 | 21.9 µs | On-site delay p50 48 ms |
| `shift-change` | 99.977% | 1.706 | 25.9 µs | `ack_ms` p99 124, `effect_ms` p99 33 |

Loss repair and the standby's takeover were built together with plain forwarding, so the baseline already has them, and a
comparison with it does not show their gain. The `[repair]` switches of a scenario do; see `loss-repair.md`.

One 8-vCPU machine could not carry `peak` with its 13 servers at this commit: the load test missed its own timers.

## Commit 57c9a43 against it

`peak` for 15 s on one shared 32-vCPU machine, alternately, three runs each:

| | Baseline | 57c9a43 |
| --- | --- | --- |
| On time, % | 99.448 (invalid), 99.996, 99.997 | 99.995, 99.997, 99.997 |
| Relay CPU per pair, µs | 20.8, 15.6, 18.3 | 24.1, 20.6, 20.0 |

The relay optimizations between the two show no gain here: the median is 12% worse, inside the baseline's range. The cause
was not investigated. The load test also changed between them, in how many workers it gives a relay.

## Commit 63cc8bf against it

Full-length runs on a quiet 32-vCPU machine, alternately, seeds 1 to 3:

| | Baseline | 63cc8bf |
| --- | --- | --- |
| `peak`: relay CPU per pair, µs | 17.55, 16.81, 16.75 | 13.16, 12.38, 13.39 |
| `peak`: datagrams per pair | 1.655, 1.652, 1.650 | 1.733, 1.733, 1.729 |
| `relay-faults`: relay CPU per pair, µs | 22.34, 21.96, 21.71 | 17.16, 16.38, 17.19 |
| `relay-faults`: longest gap, ms | 40, 220, 320 | 20, 40, 40 |
| `dispatch-failover`: on time, % | 99.735, 99.729, 99.840 | 99.992, 99.988, 99.984 |
| `dispatch-failover`: datagrams per pair | 1.452, 1.472, 1.546 | 1.614, 1.632, 1.689 |
| `dispatch-failover`: relay CPU per pair, µs | 9.15, 8.43, 8.56 | 9.11, 9.25, 9.46 |

`peak` costs 22% less CPU; `relay-batching.md` has the changes. The higher on-time share costs 5% more datagrams at `peak`,
and 10% more, with 8% more CPU, in `dispatch-failover`.

**Wrong guess.** We thought that 12 cores of their own would isolate a load test from compilers on the other cores. `peak` with
three relays per site fell to 63-66% on time there, before and after these changes alike, with under 1% steal time. The virtual
CPUs probably share physical cores.

## Commit 5a12229 against it

Three scenarios ran alternately on one 32-vCPU machine, seeds 1 to 3. The host withheld up to 534 CPU-seconds from the new code's runs,
and at most 5 from the baseline's.

| | Baseline | 5a12229 |
| --- | --- | --- |
| `peak`: on site, %; relay CPU per pair, µs | 99.996-99.997; 16.6-17.4 | 99.935-99.999; 13.2-15.3 |
| `relay-faults`: gap p99; longest, ms | 20-40; 60-200 | 0-20; 40, and 360; 400 (invalid) |
| `dispatch-failover`: on time, %; longest gap, ms | 99.740-99.846; 100-1,060 | 99.970-99.989; 40-60 |

Five others ran alternately with `--workers 4`, seeds 1 to 3, on 8-vCPU
machines whose steal time was 9% to 15% of their busy time. `shift-change` has only the baseline run above.

| | Baseline | 5a12229 |
| --- | --- | --- |
| `peak`, 10 ms devices: on site, % | 99.925-99.966 | 99.875-99.973 |
| `peak-clean`: on time, %; p50, ms | 99.990-99.999; 47.7 | 99.965-100; 47.0-47.1 |
| `bursty-wifi`: on site, % | 93.59-93.84 | 93.65, 93.70, and 90.91 (invalid) |
| `control-faults`: on time, % | 99.956-99.992 | 99.995-99.996 |
| Acknowledgement after a leader crash; after a majority's return, ms | 567-623; 898-1,637 | 606-867; 651-722 |
| `maintenance`: on time, % | 98.805-99.982 | 99.943-99.999 |

**A suspected regression.** Seed 1 of `relay-faults` had long gaps twice, on two machines: 360 and 620 ms (p99). The second came
a second after a relay's restart, so we suspected the new overload handling. Three replays of its first 26 s had at most 20 ms.
In the failed run, the load test's own timers were up to 179 ms late, and most misses were outside the fault's site or window.
Stopping every process three times for 180 ms gave gaps of that size both before the new handling (p99 560 ms) and with it
(600 ms). A stall of the machine is therefore the likely cause. `host-stall.md` explains why a gap lasted three times the stall.

## Commit 75be001 against it

One run each, on a machine of 16 vCPUs. The new code's `peak` run is the one in which the load test stalled.

| | Baseline | 75be001 |
| --- | --- | --- |
| `peak`, seed 4: on site, %; relay CPU per pair, µs | 99.996; 20.1 | 99.935; 15.1 |
| `shift-change`: on time, %; `ack_ms` and `effect_ms`, p99 | 99.997; 104 and 26 | 99.998; 108 and 37 |

Four runs of 7c130c0 beside a soak, while the host withheld about four CPUs, all missed: `peak` had 98.8% on site, `relay-faults`
(invalid) 94.6%, `dispatch-failover` 98.7% with a gap p99 of 160 ms, and `shift-change` 99.79%.
