# The baseline

The tag `baseline` is commit 65f87b4, the first on which the load test gave valid runs with no violation at the port's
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
