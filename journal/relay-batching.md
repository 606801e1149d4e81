# When a worker wakes

## Problem

On a virtual machine, a wake-up costs more than the datagram that causes it: `finish_task_switch` led the profile, at 10.6%.
Polling at an interval shares one wake-up among many datagrams, but small crews have a p99 delay target of 1 ms.

## The interval

Teams, two relays, two runs each. This series used a receive model that adds about 0.15 ms to each p99.

| `batch_interval_us` | CPU per pair in process, µs | Delay p50 / p99, ms |
| --- | --- | --- |
| 0: wake on arrival | 16.2, 17.9 | 0.29-0.32 / 0.48-0.56 |
| 300 (adopted) | 12.6, 12.8 | 0.57 / 1.05-1.07 |
| 600 | 11.0, 11.5 | 0.80-0.82 / 1.61-1.66 |

The p99 grows by twice the interval, because a frame may pass both relays of the site.

## When to poll

| Rule | Dispatch, CPU per pair in process, µs |
| --- | --- |
| After each wake-up that found a datagram | 7.2, 7.4 |
| Only while more than one datagram arrives per interval (adopted) | 6.6, and 5.7 in a run whose frames shared datagrams |

The first rule makes a lone ping cost two wake-ups: its own, and a poll that finds nothing.

## The coordinator

Each QUIC connection had its own liveness deadline. Rounding the deadlines to 250 ms moved teams from 13.9-14.0 to
12.6-12.8 µs. Processes differ by about 1 µs, so that is an upper bound of the gain.
