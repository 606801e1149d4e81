# A large change that stops no small one

## Problem

`tools/control_benchmark.py` moves each of 90,000 users with one roster, while another client mutes them one by one. In 0.2.1 the slowest
mute took about 4 s to take effect. On a 2 Mbit/s line, a mute behind 6,500 joins took 5 to 27 s. Versions have one order, so the mute waited
three times: while the control nodes applied the roster, while it crossed the line, and while each relay applied it.

The roster's 4.4 MB take 3 ms to hash and 20 ms to sync, so those are no limit. The time goes to cache misses: dozens of lookups in persistent
B-trees for each move. Figures below are from a busy 32-vCPU virtual machine unless they say *quiet*.

## Designs

| Design | A mute waits | Verdict |
| --- | --- | --- |
| A. Make the change cheaper, and leave it in the log's order | 0.75 to 0.95 s on control nodes (from 1 to 2 s), and then the relay's share | Kept, because every other path gains; but it cannot reach 300 ms, and does nothing for a slow line |
| B. Stage the bytes ahead, and commit a reference | On the slow line, 0.33 s at most (`wan-transfers`, simulated) | Kept. Alone it leaves A's wait |
| **C. B, and prepare the result against a base** | 60 to 75 ms on control nodes and 50 to 120 ms on relays, quiet, hashing included | Adopted |
| D. Reserve a later version, so that even the hashes are ready | Nothing that grows with the change | Not built: versions would have gaps, which audit segments, request digests and 0.2.1 relays all exclude |
| E. Let a mute take effect ahead of its version | Nothing | Not built: a view has one revision, so "in effect" would need a second order |

`cargo bench -p quayvox-control` runs A and C side by side. A is still the path of a change that cannot be prepared.

**Staging** is a compression layer under the state machines, not a kind of log entry. A connection whose far end holds the payload replaces
those bytes, in any bulk message, by a range, and the far end restores them. So no stored format changed, there is no staged state to recover
after a crash, and a node of 0.2.1, which never answers an offer, just gets whole messages. Staging entries in the Raft log would have blocked
the log's stream, which is the thing to avoid.

**Preparation** rests on a roster's operations each touching one user. The result for a user whom nothing has changed since is known, except for
the version, which is in every user's record and so in every leaf of the content hash. That is why the commit stays linear: it writes the
version into 90,000 records, and hashes them on six threads. The operations of the other users run through the ordinary code at the commit, with
all its checks. A prepared change is only a cache: two property tests compare it with the ordinary path, byte for byte, and any doubt or rejection falls back to that.

## Each step

| Step | Gain |
| --- | --- |
| `Usage` keeps an upper bound on every view's size, and visits listeners only when the bound passes the limit | Changes to a channel of 56,000: 23 to 1,990 a second on 5 cores. A restart, which replays them: 5.5 to 0.9 s |
| Staging and preparation | Slowest mute, all 13 nodes on 5 cores: 4.6 to 0.67 s |
| Names in a hash trie, one lookup of the user and channel for each membership, and no search for namesakes in an inverse without a rename | Preparation: 1.0 to 0.7 s |
| A large audit record is compressed by a job, not by the next large change | Commit: 200 to about 75 ms |
| The audit log's base advances lazily | A full log replayed the evicted roster inside a commit. Not timed by itself |
| Former headsets of a large change are derived on demand | 86 to 238 ms on the Raft thread, before the delta left |
| A relay appends a large delta without compacting its database, and encodes its snapshot in a job | Write: 220 to 37 ms |
| A checkpoint waits 1 s after a large entry | Its 200 ms write no longer adds to the commit's |
| A fixed `M_MMAP_THRESHOLD` | Peak memory, quiet: 559 to 392 MB. It gained nothing at 9,000 users ([control-state.md](control-state.md)) |
| A roster's names are resolved on several threads | The roster, quiet: 1.7 to 1.45 s |
| A replay hashes only the last signed revision and later ones | A restart, quiet: 2.1-2.3 to 1.25-1.34 s |
| Credentials are issued on several threads, and their record is staged | No gain shown: `ten-times` takes 24 s to add its users, and was not timed to the end before |
| Also `M_ARENA_MAX=2` | 349 MB, but 3,300 instead of 5,100 changes a second. Not kept |

## Renames, removals, badges and enrolments

At first these applied unprepared, and a first sync held a mute for 1.3 s. They break the premise of one user for each operation: a rename
renames a namesake, an addition's id depends on the earlier ones, and a badge has one owner.

| Option | Verdict |
| --- | --- |
| Group the operations that share a name or number, and repeat a whole group at the commit | Not built: renames among common names chain into one large group, and an addition cannot be repeated without the earlier ones |
| Replay the concurrent changes on the prepared result | Not built: it needs a proof that each pair of operations commutes |
| **Settle all identities in the preparation.** The commit repeats a changed user's operations by id, without names, and then copies the prepared name | Adopted. A concurrent edit of an identity voids the preparation |

The control node prepares the badges too. It leaves two things to the commit: headsets' records, which have its time, and the inverse of a rename, whose temporary names derive from its hash.

The property tests ran 30,000 and 20,000 cases once. Seed 4537 found a fault that rosters had too: if the remainder returned a channel to its state in the base, as by ending
a call that began after the preparation, that channel was missing from the affected ones. A relay then computed another hash, and fetched a whole snapshot.

## Hundreds of speakers in a lift

`limits/large-batch` puts 800 offline speakers into each of 187 safety-critical channels. The slowest mute took 640 to 915 ms, for two reasons that each grew with offline members:

- Such a channel was never summarized, "because supervision names its speakers", so each headset got 25 kB ahead of the mute. But supervision takes names from the member list, and needs only
  rights from the view. All channels now follow one rule. The one difference is that a summary omits a muted speaker, whom supervision then treats as any listener.
- The coordinator refreshed all 150,000 members in one input. It now yields after 2,000, and a member with no headset has no entry in the member log.

## 20,000 moves in 10 s

They reached 750 a second on real processes, and only with WAN jitter. **Wrong guess:** QUIC takes reordering for loss. The limit was in the
load test's TCP proxy, which had a window of ten segments and gave each write its own segment: ten requests for each one-way delay of 15 ms.
TCP puts the writes that wait for the window into one segment. With that modelled, all 20,000 are acknowledged, with a p99 of 268 ms (quiet).

Then only 96.5% of speech was on time, in the simulator too, against 99.9% in 0.2.1. A busy control node bundles 100 moves into each update, and
a relay took each bundle for a roster, whose views it [spreads over 300 ms](view-delivery.md). That protects an access point from a burst, but
a stream has no quiet time to spread into. After 125 ms of such bundles, their changes now count singly.

The simulator then met the scenario's targets, but real processes had 96.6 to 97.2% on time, and a p99 to effect of 1,360 to 1,540 ms. The threads' scheduler statistics showed why: the 13 servers
saturated their 11 hardware threads, while the load test reserved 21 for 14 headset threads. It divides the cores after a warm-up that has no changes.

Of the servers' CPU time, forwarders took 29%, control nodes' main threads 20%, coordinators 15%, and control nodes' application 11%. Two costs stand out, and neither is fixed: a control node
clones and publishes its whole state after each wake-up (38% of that thread), and hashes every revision, although it signs only some (75% of application).

The load test now gives servers the idle cores when a scenario has a stream of changes. With that and [mimalloc](allocator.md), a quiet run had a p99 of 259 ms to acknowledge and 187 ms to effect,
and 99.33% on time. Before both, `--threads 14` had given 263 ms, 190 ms and 99.31% in one run, so the cores are the gain. A run from which the host withheld 105 CPU seconds had 3,141 ms, 4,751 ms and 95.2%.

## Failures

- At first a node held at most 8 payloads, each for 2 s after its commit. A script's series of changes then met the 1 s timeout for silent nodes.
- The pacing of large updates counted the whole delta, although only a reference left, and so delayed each further subscriber by 290 ms.
- Searching every position of a message for a payload's blocks was a fifth of a relay coordinator's time in `limits/large-batch`. It now samples.
- Huge pages for `malloc` gained nothing.

## What stands in the way

Measured at `6c234bb9` on one machine of 32 vCPUs, in single runs unless a range is given.

| Target | Measured | In the way |
| --- | --- | --- |
| A mute within 300 ms, in `limits/large-batch` | 321 and 352 ms, from 643 and 915 | The commit is linear in the change, for the version and the hash, and here has 150,000 users; design D removes that. The view then waits for its slot |
| The same during a sync of 90,000 rows | 414 ms if all are new, 308 ms with 25% of each change | The same, with twice the operations. A checkpoint or a relay's snapshot is also one write, of 200 ms, which a mute's write waits for. The shares were not measured |
| The same during a roster; that roster within 1.5 s | 136 to 287 ms; 1.23 to 1.41 s, in four | Met |
| That sync within 3 s | 3.26 and 3.78 s beside a stream of mutes; it was 3.08 and 2.98 s unprepared, with none | The operations apply twice in turn, in the planner and in the preparation, and the commit now waits for the slowest node's preparation |
| 99.5% on time in `limits/moves-20000` | 99.33%: 98.96% on site, 99.97% between sites | Unknown. More cores and a faster allocator left it the same, and only the shorter deadline is missed |
| A control node's peak of 350 MB | 429 and 435 MB on the node that took the files; 322 to 359 MB on the four others | The parsed roster, its plan and the preparation coexist on that node |
| `ten-times` adds its users in 8 s | 31 s, from 24: 15 s for three changes, and 15 s for 25,000 credentials. With 19 servers, 3.6 s | Its 125 servers share the machine, and each prepares every change. Each of the ten entries for credentials waits for the slowest, with 25 to 88% of the CPU idle. Preparation and the allocator changed together, so the cause of the rise is not isolated |

The console's board met its targets with 25,000 real headsets (`console_benchmark.py large-board`): the first view took 1,725 ms, and 1,776 at most, and a mute was shown after 72 ms, and 166 at most.

Freeing the previous large change's base when the next preparation starts was not measured by itself.

- A preparation that edits identities is void after a concurrent edit of one, and patches and sites are not prepared.
- With staged batches, the crowded cell of random seed 770108 collapses 9 s after the last batch, and passes without them. The cause is not known; no promise is violated.

[Results](../docs/results.md#control-group) has the final figures.

## The first design against 0.2.1

`tools/control_benchmark.py` with 90,000 users, on a machine of 32 vCPUs: three runs of each build, not in turn, with two rosters in each.

| Measure (target) | 0.2.1 | `959f59ff` |
| --- | --- | --- |
| Slowest mute to take effect during a roster that moves everyone, ms (300) | **2,994-3,467** | 181-254, and once **339** |
| The same during their import; during 56,000 joins | **1,649-2,714**; **1,351-1,453** | 154-210; 108-112 |
| That roster, s (1.5) | **3.27-3.67** | 1.37-1.48, and once **1.53** |
| Import, s | 3.3-3.6 | 2.1-2.3 |
| Changes a second, to a small channel; to one of 56,000 users | 4,214-4,485; **38-43** | 4,799-5,459; 4,601-5,166 |
| Restart of a control node, s (1.5) | **2.18-3.36** | 1.25-1.34 |
| Its peak memory, MB (350) | **596-685** | **382-418** |

The rest are single runs, of that build or `74dfae93`. With 200,000 users and default timeouts, the import takes 5.3 s, the roster 3.7 s and a restore 7.9 s; the slowest mute
during the roster takes 460 ms, a control node 808 MB, and the refusal of a further user 0.08 s. Behind 6,500 joins on a line of 2 Mbit/s, simulated, the slowest mute takes 329 ms.
`ten-times` adds and enrols its users, on 125 servers, in **24 s** (8).

In `tools/people_benchmark.py`, a sync of 90,000 rows (target: 3 s) takes **3.08 s** if all are new, 2.98 s with 25% of each kind of change, 0.91 s with 0.5%, and 0.72 s with none.
A shift of 45,000 people takes 0.86 s, and its replacement 1.04 s.

| Scenario | Simulated | Real processes |
| --- | --- | --- |
| `limits/large-batch` | Slowest mute 45 ms | 99.996% on time; slowest mute **915 ms** (300) |
| `limits/moves-20000` | Meets its targets | All are acknowledged. **97.2%** on time (99.5); p99 **657 ms** to acknowledge and **1,363 ms** to effect (300). With `--threads 14`: **99.1%**, **2,240** and **761 ms** |
