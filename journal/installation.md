# Following the installation page

## Problem

The hardened units had never run under systemd, and a sandbox setting can break a node that works by hand.

## Runs

| What | Where | Result |
| --- | --- | --- |
| The package, and steps 4 to 6 | Eight hosts and an operator's, 1 vCPU and an MTU of 1,500 each. They had no systemd or SSH, so each unit's command ran as its user | 13 healthy nodes. A tone between two sites had no gap of 10 ms in 40 s, while every node restarted in turn |
| The package with live units, over SSH | A minimal Debian 12 under emulation, with three control nodes and three relays | Restart, SIGKILL, a new node, both bypass paths with the drop-in, reboot and removal worked. The runtime record survived each restart. `systemd-analyze security` gave 1.5 |
| `cargo install --locked --git` | 8 vCPUs, with vendored crates | With default features it ran the demo. With none, on a host without CMake or ALSA's headers, it built in 111 s and ran a cluster |

The page omitted the operator's own machine, the build requirements, and that a new cluster waits for every control node. It listed the
monitoring ports as reachable, although the example binds them to loopback.

The emulated machine was starved of CPU at first, and `ctl` then reported that no control node was reachable. It succeeded later, with no change.
