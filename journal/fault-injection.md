# Injecting faults into real processes

**Problem.** Loss, delay and partitions must reach voice, QUIC and HTTPS with no privileges, on one machine
and on many, and the servers must be the shipped ones.

| Option | Verdict |
| --- | --- |
| `tc netem` in network namespaces | Needs privileges, and has no per-headset outages. Not built. |
| A hook in the servers' sockets | Test code on the audio path, and its CPU time counts as the relay's. Not built. |
| One proxy for everything | Doubles the system calls for 260,000 Wi-Fi datagrams a second. Not built. |
| Wi-Fi at the headsets' own sockets, and a proxy between servers only | Chosen. The proxy carries about 24,000 datagrams a second in `shift-change`, and takes 0.2 to 0.3 cores. |

The proxy has one socket per node. A datagram from A to B's proxy socket leaves from A's proxy socket, so each
server sees its peers at their advertised addresses. The same rule works across machines if each has a
socket for every node: a datagram then crosses exactly one proxy. The cost is an extra hop within a site.

## Several machines

Independent shards of one seed would need no connection, but the talk schedule depends on when each change is
acknowledged. So one coordinator runs the director, and a local run is the same code with one worker.

Whole sites go to one machine. On our virtual machines, traffic between machines passes a user-space tunnel:
`dispatch-failover`, with one site, was 94.0% on time when split over four machines and 99.86% on one (a
slightly later commit). Virtual machines also differ. Of 16 that ran the same quarter of `peak`, 15 had at most
0.2% late timers, and one, whose hypervisor took 40% of its time, had 26%. We choose machines by that short
run before measuring.

## Child processes

Servers must die with a supervisor that is killed. `PR_SET_PDEATHSIG` in `pre_exec` makes Rust use `fork`,
which would stall every load thread while the page tables are copied, at the very moment that a relay
restarts. The child sets it itself instead, when an environment variable names its parent.

Ports come from below the ephemeral range. Otherwise one of 2,500 headset sockets could take the port of a
killed relay. Probing a random port was not enough: with 18 clusters starting at once, one start in about 75
failed, most likely because two chose the same port before either node had bound it. Each port is now also
reserved by an abstract socket name.
