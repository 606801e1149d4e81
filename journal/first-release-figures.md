# Measurements of 0.1.0

The manual once had figures on ten pages, from several commits and machines, so no two could be compared. It now has
[one page](../docs/results.md). These are the earlier runs, with their misses. They do not describe later releases.

## Results

All machines are AMD EPYC virtual machines. [Scenarios](../docs/development/scenarios.md) defines the figures, and [scale](#scale) has those
for ten times the port and for 1,000 relays.

### The port, on real processes

`quayvox loadtest scenarios/NAME.toml --seed N`, from seed 1 up; `tools/acceptance.py` runs them all. The commit is `75be001`, and
the machine has 16 vCPUs of a shared host. No run had a violation. Bold figures miss their target.

| Scenario (runs) | Figure | Target | Measured |
| --- | --- | --- | --- |
| `peak` (4) | On time on site, % | 99.9 | 99.935-99.998 |
| | Between sites | 99.9 | 100.000 |
| | Worst group, and worst site | 99.9 | 99.917-99.998 |
| | First and last frames | 99.9 | 99.953-100; **99.766** for last frames in one run |
| | `listener_p1` | 99.5 | 99.85-99.95; **99.41** in that run |
| | Datagrams per pair | 1.8 | 1.74-1.76 |
| | Relay CPU per pair, µs | | 15.1-16.9 |
| `relay-faults` (5) | On time, % | 99.8 | 99.977-99.997 |
| | Worst event's gap, p99, ms | 60 | 20-40; **80** at a pause in one run |
| | Longest gap, ms | 200 | 40-100 |
| `dispatch-failover` (3) | On time, % | 99.8 | 99.978-99.986 |
| | Worst event's gap, p99, ms | 60 | 20 |
| | Longest gap, ms | 200 | 40-60 |
| | Relay CPU per pair, µs | | 10.6-12.7 |
| `peak`, 10 ms devices (1) | On time on site, % | 99 | 99.943 |
| `peak-clean` (1) | On time, % | 99.99 | 100.000 |
| | On-site delay, p50, ms | 51 | 47.1 |
| | Datagrams per pair | 1.5 | 1.41 |
| `shift-change` (1) | On time, % | 99.8 | 99.998 |
| | `ack_ms`, p99 | 150 | 108 |
| | `effect_ms`, p99 | 150 | 37 |
| `bursty-wifi` (2) | On time on site, % | 93.3 | 93.62; **92.26** in an invalid run |
| | `failover_count` | 10 | 0 |
| | Audio back after a roam, p95, ms | 100 | 45-54 |
| `control-faults` (3; two on 32 vCPUs) | On time, % | 99.8 | 99.938-99.995 |
| | Next acknowledgement after a leader crash, ms | 1,500 | 589-628 |
| | The same after a majority's return | 3,000 | 502-628 |
| | Gap at its relay crash, p99, ms | | 20; 120 in one run |
| `maintenance` (1) | On time, % | 99.9 | 99.995 |

[The journal](baseline.md) compares the scenarios with the baseline, commit `65f87b4`.

**A host that withholds CPU time breaks these figures.** It withheld 97 and 130 CPU-seconds in the runs of `relay-faults` and
`bursty-wifi` that missed, and 164 in the worst of `control-faults`. The `peak` run that missed had one bad period of under 2 s, and
the load test's own timers were up to 121 ms late.
Stopping every process for 180 ms causes [gaps of about 300 ms](host-stall.md) (p99).

`tools/operate_under_load.py` adds, drains, removes and replaces nodes, takes a backup and restarts every node, under `peak` with no
WAN delay. One run on 32 vCPUs was 99.969% on time, with a longest gap of 80 ms.

#### Server load

In those `peak` runs:

| Node | CPU, of one core | Peak memory | Sent to other servers |
| --- | --- | --- | --- |
| Relay, one of two at its site | 22% to 40% | 41 MB | 3.0 to 4.6 Mbit/s |
| Control node | 4% to 6% | 42 MB | 0.1 Mbit/s |

### Separate machines and real faults

At `5a12229`, five control nodes (2 vCPUs) and 16 relays (3 vCPUs) ran on 21 machines in four sites, 30 ms of round trip apart.
`quayvox loadtest scenarios/existing-cluster.toml --cluster`, reduced to 100 talkers, loaded them for 300 s from eight further
machines, with a clock error of 5.6 ms.

The faults were: a site cut off, a one-way partition, and all four sites apart; power loss, which discards unsynced
writes, on one relay, on all control nodes and on two whole sites; a paused relay; a destroyed relay; and a destroyed
control node that returned with an empty disk. No step needed an operator beyond starting the process.

The run was valid and had no violation: 4,182 changes were acknowledged, 335 refused and none unknown. The 15 surviving relays'
logs held 62,844 applied versions, each in order and with one hash per version.

It was 89.5% on time; pairs across a partition count as missed, and all Wi-Fi traffic crossed user-space tunnels. The share was
99.1% between faults, but **stayed near 87% after the two sites' power loss**. `8a74ed6` fixes the
[probable cause](headset-failover.md); the run has not been repeated with it.

### One-hour soak

`scenarios/soak.toml --seed 1` at `7c130c0`, on 16 vCPUs: 165 events, 18,421 acknowledged changes and 525 million pairs. The run had
no violation, and its longest delay was 283 ms. It was **invalid**: the host withheld CPU time, and 1.6% of the load test's timers were
late. It was 98.63% on time, and 99.999% in the median second. Its faults overlap, and some stop every relay of a site.

| Greatest of any node, in each 10 minutes | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Relay memory, MB | 59 | 49 | 67 | 67 | 64 | 70 |
| Relay disk, MB | 0.89 | 1.07 | 1.11 | 1.16 | 1.20 | 1.23 |
| Relay descriptors | 19 | 19 | 20 | 19 | 19 | 19 |
| Control memory, MB | 43 | 42 | 42 | 41 | 41 | 43 |
| Control disk, MB | 1.6 | 1.8 | 2.2 | 2.4 | 2.6 | 2.9 |
| Control descriptors | 27 | 27 | 26 | 26 | 26 | 26 |

A figure counts as flat if the last third's peak is within 1.1 times the middle third's. **The control nodes' disk use is not, so
`tools/acceptance.py soak` reports a miss.** An hour's changes do not reach the retention limits of audit records and keys, at
which both kinds of disk [level off](#storage-growth).

## Scale

`ten-times` has 25,000 headsets on 40 sites, with 222 moves a second. `thousand-nodes` has 1,000 relays. Both meet their
targets in the simulator. On real processes, `thousand-nodes` meets its target, and **`ten-times` misses its on-time and CPU
targets, and its gap target in one run of three**.

```sh
quayvox simulate scenarios/ten-times.toml --seed 1
quayvox loadtest scenarios/ten-times.toml --seed 1 --workers 54 --listen 192.0.2.1:7500
quayvox loadtest scenarios/thousand-nodes.toml --seed 1 --workers 40 --listen 192.0.2.1:7500
```

The workers were 8-vCPU AMD EPYC virtual machines on shared hosts, chosen from 60 for their speed, and 2 to 3 ms of round
trip apart. They ran under `nice -n 10`, because their network is carried by a process on the same cores. Ranges cover three
runs: the scenario's seed, 1 and 2. Every run below was valid and had no violation. Bold figures miss in at least one run.
The commit is `5a12229`.

| Run | On time, %: all | Worst group | Worst site | Gap p99 at the crash, ms | `effect_ms` p99 |
| --- | --- | --- | --- | --- | --- |
| `ten-times`: target | | 99.8 | 99.8 | 60 | 200 |
| Simulated | 99.999 | 99.999 | 99.998 | 0 | 73-74 |
| Real | 99.69-99.81 | **99.56-99.76** | **95.7-99.3** | **40-80** | 117-121 |
| `thousand-nodes`: target | 99.8 | | | | |
| Simulated | over 99.999 | 99.999 or more | 99.997-99.998 | 0 | 33 |
| Real | 99.94-99.996 | 99.75-99.99 | 99.42-99.98 | 0-20 | 50-53 |

Two properties of these machines cost `ten-times` frames. Its larger sites span several workers, whose
[delay](../docs/development/loadtest.md#several-machines) adds to the scenario's. And hosts withhold CPU time: in the worst run, the worker with
the most late timers lost 2.4 of its 8 vCPUs. The largest site by itself (3,400 headsets), on one 32-vCPU machine, is
99.97-99.99% on time in 14 s around the crash, with a gap p99 of 20 ms (`54a602a`). Neither whole scenario has run on
dedicated machines.

### Relay CPU

The target for `ten-times` is 1.3 times `peak`, on machines of the same group.

| Run | µs per pair | Ratio of medians |
| --- | --- | --- |
| `peak`, `--workers 4` | 13.8-15.6 | 1 |
| `ten-times` | 33.2-34.3 | **2.2** |

A relay of `ten-times` serves about half as many pairs, but stores and applies every move, and sends speech to 39 other sites.
The moves gather users in channels that span sites. The [journal](relay-scale.md) has a profile.

### Growth

`thousand-nodes` on 5 sites of 2 relays, 10 of 10 and 40 of 25, one run each, plotted by `tools/scaling.py`. Idle runs
have no talkers or events. All runs have 5,000 headsets, so one of ten relays serves 1,000 sessions, and one of 1,000
serves ten.

| Median / maximum | 10 relays | 100 relays | 1,000 relays |
| --- | --- | --- | --- |
| Control node CPU, the leader included (% of a core) | 10.2 / 11.1 | 20.3 / 24.4 | 30.3 / 34.7 |
| Peers per relay | 14 / 14 | 32 / 36 | 109 / 115 |
| Idle relay: datagrams/s to servers | 88 / 96 | 56 / 68 | 116 / 128 |
| Idle relay: CPU (% of a core) | 11.8 / 14.7 | 1.9 / 3.3 | 1.4 / 2.6 |

A relay's peers are its own site's relays, about two per other site, and the control nodes.

## Relay performance

`make bench` runs the relay, a bare send loop and Debian's Mumble server 1.3.4, and ends with a table of the targets. It needs
root, 32 idle CPUs and about 22 minutes. `make bench BENCH_ARGS="cost --workloads dispatch"` runs a part; each section below
gives its arguments. A *pair* is one 20 ms frame and one listener.

The figures were run in parts on a 32-vCPU AMD EPYC virtual machine: `cost` at commit `7c130c0`, and the others at `75be001`.
Those marked † are from `8a74ed6`, and those marked ‡ from a slower 32-vCPU machine on a shared host. No physical network card was measured.

### Method

Servers and clients run in two network namespaces, on separate CPUs, joined by a lossless veth pair. Each side pays for
receiving its own packets. Our clients are the real headset engine. Voice is encrypted, and each delivery is checked for
its content and its recipient. The bare loop only sends one datagram per pair, so it is the lower bound of a send path.
Clients share threads and sockets, so a client's NACK timer waits while its thread has earlier datagrams to read.

- **CPU** is all busy time of the server's CPUs: both relays, standby work, heartbeats and the kernel's reception. It comes
  from `/proc/stat`; distrust a machine on which it falls below the time in process, which each run also prints.
- **Delay** runs from the talker's send call to the listener's kernel.

| Workload | Clients | Channels | Talkers | Pairs per second |
| --- | --- | --- | --- | --- |
| Teams | 2,500 | 600 | 400 | 63,000 |
| Dispatch | 501 | 1 | 2 | 50,000 |
| Terminal: the busiest site of `peak` | 1,117 | 190 crews, and channels of 150 and 167 | 129 | 55,000 |
| Mix: the whole port on one site | 2,500 | the dispatch channel, and 480 of Zipf sizes | 400 | 118,000 |

### CPU per pair

`cost`. A site has two relays, with one worker and two CPUs each. Microseconds, as the median and range of three runs:

| Server | Teams | Dispatch | Terminal | Mix |
| --- | --- | --- | --- | --- |
| Mumble | 22.8 (22.6-23.8) | 7.4 (6.9-7.5) | | Past its saturation |
| Relays, `socket` | 11.5 (11.4-11.8) | 6.2 (4.9-6.4) | 8.8 (8.4-9.4) | 8.0 (7.9-8.3) |
| Relays, `af_packet` † | | 4.8 (4.7-5.2) | | |
| Relays, `af_xdp` | 9.0 (8.6-9.1) | 4.1 (4.0-4.2) | | |
| Bare loop, `socket` | 4.7 (4.7-4.8) | 4.2 (3.7-4.3) | | |

Dispatch costs less in a run where the two talkers' random phases let their frames share datagrams.
[The journal](relay-send-path.md#where-the-excess-goes) accounts for the time above the bare loop.

### Saturation

`saturation`. One server has eight CPUs. The relay has eight workers and seven copies of the population. A load is sustained if
three consecutive runs of 3 s deliver 99.9% with a p99 delay of at most 10 ms. One channel in seven has priority.

| Workload, server | Sustained pairs per second | At twice that, ordinary: delivered, p99 | Priority |
| --- | --- | --- | --- |
| Teams, Mumble † | 63,000 | | |
| Teams, `socket` | 555,000 | 63.7%, 142 ms | 100%, 11 ms |
| Teams, `af_xdp` | 905,000 | 58.4%, 176 ms | 100%, 11 ms |
| Dispatch, Mumble † | 75,000 | | |
| Dispatch, `socket` ‡ | 2,600,000 | 94.0%, 61 ms | 89.6%, 23 ms |
| Dispatch, `af_xdp` | At least 1,925,000 | | |

The last search was cut short: three consecutive runs passed at 1,925,000, 2,175,000 and 2,450,000. On teams, `af_xdp` still delivered
every pair at 1,135,000, with a p99 of 25 ms. The load generator was about 88% busy at the highest of these loads. At twice the dispatch
load it was saturated, and its own sockets dropped datagrams. A busy relay sends several talkers' frames in one datagram: 2.2 at the sustained
dispatch load on `socket`.

At half the sustained team load, pausing the relay for 15 ms delayed no frame by more than 23 ms. These links are lossless; on lossy
ones headsets send more NACKs, and [recovery is slower](#the-port-on-real-processes).

### Targets

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| CPU, teams, `socket` | 0.5 of Mumble's | 0.502 (0.495-0.510) | 1 of 3 runs |
| CPU, dispatch, `socket` | 1.2 of the bare loop's | 1.49 (1.17-1.68) | 1 of 3 runs |
| CPU, dispatch, `af_xdp` | 0.5 of Mumble's | 0.56 (0.55-0.58) | no |
| Saturation, `socket`: teams and dispatch | 8 times Mumble's | 8.8 and 35 | yes |
| Saturation, `af_xdp`: teams and dispatch | 20 times | 14, and at least 25 | dispatch only |
| Terminal: delay of crews, p99 | 1 ms | 0.85 ms (0.84-0.86) | yes |
| Terminal: delay to a dispatch frame's last listener, p99 | 3 ms | 1.34 ms (1.30-1.40) | yes |
| Mix: delay of crews, p99 | 1 ms | 0.88 ms (0.87-0.89) | yes |
| Mix: delay to the last of 500 listeners, p99 | 3 ms | 3.35 ms (3.27-3.67) | no |
| `storm`: 2,500 headsets connect to two relays at once ‡ | 2 s | 1.58-2.16 s | 5 of 6 runs |
| Voice of 2,500 others meanwhile ‡ | On time | All delivered; p99 at most 11 ms, maximum 16 ms | yes |
| Memory of a relay with 2,500 headsets | 120 MB | 79 MB | yes |
| `moves`: a relay's CPU per move at 9,000 and 90,000 users ‡ | Within 2 times | 1.09 ms and 1.20 ms | yes |
| Forwarding at 200 moves per second ‡ | No pause | All delivered; p99 1.05-1.48 ms, against 1.04-1.17 without | yes, but over 1 ms |

With `relay.batch_interval_us = 0`, the last of 500 listeners [meets its target](relay-threads.md#the-last-of-500-listeners),
for 30% more CPU.

These figures need a quiet host. [The journal](relay-benchmark.md#a-second-machine) has worse ones from a slower machine.

### Faults on the bypass paths

`faults` runs load tests across the veth pair, over IPv6, once each. Each run was valid, and had no violation.

| Scenario | `af_packet`: on time; worst event's gap p99, maximum | `af_xdp` |
| --- | --- | --- |
| `relay-faults` ‡ | 99.998%; 20 ms, 20 ms | 99.995%; 20 ms, 40 ms |
| `dispatch-failover` † ‡ | 99.871%; 60 ms, 80 ms | 99.936%; 40 ms, 60 ms |

### Threads and sizing

Each worker has its own socket and a share of the headsets. One thread runs all workers until it is 75% busy or 4 ms behind, so
spare workers cost little. While datagrams keep arriving, a thread reads its sockets once per `relay.batch_interval_us`. From a
talker with a lossy link, a frame may pass both relays of the site, and so wait for two intervals.

Two cores and one worker per relay suffice for a terminal, and for the mix. For more load, raise `relay.workers`, and give the
relay one CPU more than that, for example with systemd's `CPUAffinity=`. It then pins each worker to a CPU, and its other
threads to the first one. With exactly one CPU per worker it pins only the workers, and lowers the other threads'
priority. Otherwise it pins nothing.

## Audio quality and client figures

Speech is wideband Opus (SILK) at 24 kbit/s, in 20 ms frames. There is no noise suppressor: those
tried add 6 to 10 ms for little gain in intelligibility.

Figures are from a 32-vCPU AMD EPYC (family 26) virtual machine with no sound card, on a shared host.
CPU use is also measured on an idle one of family 25, with the highest CPU weight on its host.
The reference link is the Wi-Fi link of `scenarios/peak.toml`, with 5% loss each way.

### Speech through real clients

`tools/measure_speech_quality.py` sends 34 s of recorded speech between `quayvox headset` processes,
each on the reference link, and kills a relay after 4 s. No WAN delay is added between the sites.

| Wideband PESQ | Three seeds in turn | Three seeds at once |
| --- | --- | --- |
| Codec and limiter alone | 4.37 | |
| On site | 4.38, 4.36, 4.38 | 4.36, 4.37, 4.37 |
| Between sites | 4.31, 4.36, 4.38 | 4.38, 4.21, 4.37 |
| On site, through PulseAudio devices, with no relay killed | 4.38, 4.29, 4.35 | **4.07, 3.94, 3.79** |

The target is at most 0.1 below the codec. When the machine stalls the client, devices drop out and
the last row misses it. The peak above 12 kHz, where a click would show, was then -37 to -39 dBFS, and
otherwise -48 to -52 dBFS, against -49 for the codec and limiter.

### Levels and voice activation

From `tools/compare_audio_options.py`, offline, with synthetic steady noise:

| Case | Result |
| --- | --- |
| Eight talkers, each peaking at full scale | Output peak 0.85; PESQ 4.60 against their plain sum |
| Start of a synthetic "stop" clipped by voice activation | 0 ms down to 0 dB SNR |
| Start of six synthetic commands, such as "hoist" | 0 ms down to 20 dB SNR; mean 3 ms and at most 46 ms at 10 dB |
| Start of ten recorded utterances | 0 ms down to 20 dB SNR; mean 14 ms and at most 258 ms at 10 dB |
| Time open in noise alone | 0% if steady; at most 5% if it swells by ±5 dB, or in synthetic diesel and wind |

Use push-to-talk or an open microphone where noise is loud: in strong gusts at 0 dB SNR, voice activation misses a fifth of
the speech. Clatter, water and other voices open it. It warns once it has been open for 30 s longer than closed.

Gain control brings the wearer's speech to between -26 and -16 dBFS, with at most 18 dB. It follows a quieter voice only
over minutes, unless that voice follows a press of the talk button.

### Alarms

From `cargo test --release -p quayvox --test headset -- --include-ignored --show-output`, at least
three samples each:

| Event | Time | Target |
| --- | --- | --- |
| Link alarm, after either direction of the reference link is cut | 981 to 1,001 ms | 1.1 s |
| Warning that a member of a safety-critical channel was killed | 0.95 to 1.3 s | 2 s |
| Warning that a member's microphone or earpiece failed | 0.43 to 0.92 s | 2 s |
| Warning that a member joined with a failed microphone, on loopback | 22 to 46 ms | 2 s |
| Emergency on the reference link, with all control nodes and the primary relay killed | at most 50 ms | 500 ms |
| From starting `ctl mute` or `ctl move` until silence, on loopback | 18 to 24 ms | 150 ms |

Fallback to another site took 393 to 455 ms. `quayvox simulate tools/link_alarms.toml --seed N`, for
seeds 1 to 6, gave no false link alarm in 3,000 headset-hours on the reference link.

### CPU, memory and device delay

A client that talks and hears three talkers on the reference link, three runs on each machine of
`cargo test --release -p quayvox --test headset measures_a_client -- --ignored --nocapture`:

| Audio | Share of a core, family 25 | Family 26 | Peak memory | Reported device delay |
| --- | --- | --- | --- | --- |
| WAV input; output decoded and discarded | 3.4 to 3.8% | 5.8 to 7.0% | 17 MiB | |
| WAV input; output to a pipe | 3.5 to 3.6% | 6.1 to 7.3% | 17 MiB | |
| PulseAudio, 5 ms period, by its own or an ALSA name | 3.5 to 4.3% | 6.0 to 10.5% | 17 MiB | 6.5 ms; 1 ms more after each dropout |
| PulseAudio, 10 ms period | 4.0 to 4.7% | 6.9 to 11.0% | 17 MiB | 11.5 ms |
| ALSA backend, on the plugin for a sound server other than `PULSE_SERVER` | 11 to 26% | 23 to 37% | 21 MiB | 7 to 12 ms |

Memory meets its target of 30 MB. **CPU meets its target of 5% only on the first machine, and not through
ALSA's plugin**, which runs threads of its own. On the second machine an empty wake-up costs 47 to 90 µs.
The terminal screen adds 0.3 points there. A physical sound card has not been measured.

Through PulseAudio, an echo test measured 54.7 to 55.5 ms from mouth to ear, within 0.2 ms of what the client
reported. A 10 ms period takes on-site speech to 61 ms on the reference link.

## API

Five control nodes, each on its own 2-vCPU AMD EPYC virtual machine whose disk syncs in 1 to 6 ms, with 16 relays, 9,000 users and no
added network delay. Each change is one move over HTTPS, from the client of `tools/measure_growth.py`; three runs of 10 s at commit `5a12229`.

| Concurrent writers | Acknowledged changes a second | Median latency, by node | p99 latency |
| --- | --- | --- | --- |
| 255 | 5,904-6,591 | 33-55 ms | 61-130 ms |
| 1,000 | 7,747-9,653 | 82-190 ms | 154-510 ms |

This measures the same on one machine:

```sh
cargo test --release -p quayvox --test ctl -- --ignored --nocapture measure_change_throughput
```

With `measure_board_cost`, 50 consoles that connect at once have their snapshot within 192 ms at 9,000 users (290 kB), and
within 285 ms at 90,000 (3.2 MB).

## Console

`QUAYVOX=target/release/quayvox .venv/bin/python tools/console_benchmark.py MODE` drives Chromium, and
times each action to the frame that shows its result. The browser reaches its control node over
loopback. The machine is a 32-vCPU AMD EPYC virtual machine, whose other cores were busy.

`shift-change COUNT` runs that scenario, with 2,500 headsets online, its WAN delay and 20 changes a
second. The roster moves every user. Each cell is the range of three runs' slowest samples, on 16 cores.

| Milliseconds | Target at 9,000 users | 9,000 users | 90,000 users |
| --- | --- | --- | --- |
| Board usable, empty cache | 1,000 | 716-773 | 1,051-1,185 |
| Search | 50 | 35-45 | 42-90 |
| Talk button to "talking" | 300 | 134-139 | 126-164 |
| Roster preview | 1,000 | 231-278 | 1,075-1,372 |
| Roster acknowledged | | 597-877 | 5,620-5,686 |
| From there to in effect | 1,000 | 756-779 | 2,692-3,102 |

`idle COUNT` times the other features with no voice load. Medians of three, for 9,000 / 90,000 users, on 4 cores:

| Milliseconds | Page | API | `ctl` |
| --- | --- | --- | --- |
| Mute acknowledged | 44 / 31 | | |
| Roster preview | 141 / 852 | 68 / 515 | 95 / 906 |
| Roster applied (`ctl`: and in effect) | 212 / 1,565 | | 154 / 1,893 |
| Export as CSV | | 20 / 135 | 26 / 196 |
| Export as XLSX | | 69 / 676 | 85 / 907 |
| Audit page; audit search | 49 / 181 | 32 / 243 | 44 / 188 |
| Audit export | | 53 / 344 | 69 / 692 |
| Explain | 45 / 244 | 24 / 275 | 28 / 242 |
| Cluster status | 49 / 57 | 6 / 8 | 11 / 12 |

`streams COUNT --time-scale 0.15` sends the requests of that many consoles during the scenario. Fifty
raise their control node's load from 10% of a core to 19%, and each receives 27 kB/s. They do not
lower the on-time share. In six alternating pairs of runs on a quiet 32-vCPU machine, it was 99.9986% to
99.9992% with them, and 99.9982% to 99.9992% without.

With `revocation`, a listener's audio ends 10-25 ms after the request to revoke its headset, and 10-15 ms
after the request to mute the talker (ten times each, on loopback).

## `ctl`

Whole commands, against five control nodes and eight relays with no headset online, on the [API benchmark's machine](#api).
Medians of five runs; `apply` ran once.

```sh
cargo test --release -p quayvox --test ctl -- --ignored --nocapture measure_command_times
```

| Command | 9,000 users | 90,000 users |
| --- | --- | --- |
| A single change, `status`, `user show`, `token add`, and other small commands | 16-33 ms | 16-31 ms |
| `explain`, `audit`, `audit --search` | 24-29 ms | 56-98 ms |
| `backup`, `channel list`, `audit --output` | 34-39 ms | 160-267 ms |
| `effect` of a change to every user | 42 ms | 378 ms |
| `user list` | 64 ms | 622 ms |
| `apply` that adds every user and channel | 189 ms | 1.6 s |
| `restore` | 217 ms | 2.6 s |

With `measure_outcome_times_under_faults`, a change that starts as the leader is killed or paused is acknowledged in 0.35-0.62 s. One
that starts as a majority is killed or paused is refused in 1.42-1.46 s.

## Control group

From a leader's crash to the next acknowledgement takes 411 ms at the median and at most 461 ms, over 200 seeds on simulated
1 ms links (`--lib during_an_election -- --nocapture`). The [API section](#api) has the throughput.

### Storage growth

`tools/measure_growth.py` sends 2,500 requests a second for 9,000 users, with no voice, and passes every retention limit at about request
500,000. On a 32-vCPU AMD EPYC virtual machine:

| Greatest of any node, in MB, up to request | 250,000 | 500,000 | 750,000 | 1,000,000 | 1,250,000 | 1,500,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Control memory | 306 | 336 | 334 | 342 | 339 | 340 |
| Control disk | 29.8 | 47.2 | 47.2 | 47.2 | 48.2 | 48.2 |
| Audit archive | 0.3 | 3.7 | 7.0 | 10.3 | 13.7 | 17.0 |
| Relay memory | 35 | 36 | 36 | 36 | 37 | 37 |
| Relay disk | 1.72 | 1.71 | 1.72 | 1.72 | 1.70 | 1.70 |

Until the limits, a control disk grows by about 100 bytes for each move, for its audit record and key. After them only the
[archive](../docs/operations.md#audit-archive) grows. The database keeps its peak size: the audit log, two checkpoints, and the longest Raft
log so far. A relay compacts its database before it writes a snapshot, and so holds about two snapshots and the deltas between them.

## Seeded bugs

`tools/seed_bugs.py --seed-count 1000` edits one defect at a time into a copy of the source, and runs that many seeds,
unless stated:

| Defect | Checker | Seeds that detect it |
| --- | --- | --: |
| Gate on arrival only | `unrouted` | 1,000 |
| No grant | `unrouted` | 340 |
| High-water mark reset on failover | `duplicate` | 34 |
| A late frame plays in the next slot | `out_of_order` | 432 |
| A frame's age ignores time in transit | `too_old` | 243 |
| Acknowledge before sync | `lost_change`, `version_order` | 26 and 11 of 6,000 |
| Vote while recovering | `lost_change` | 7 |
| An unknown outcome is reported as refused | `refused_but_applied` | 32 |
| A recovering node never becomes current | `liveness` | 613 |

A durability defect needs a crash at the right instant, so a few hundred seeds can miss one.
