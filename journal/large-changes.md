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

The simulator then meets the scenario's targets. Real processes do not: 97.2% is on time, and the p99 to effect rose from 433 to 1,363 ms (one quiet run each).
The 13 servers share about 11 hardware threads there, so CPU is the likely limit. That is not confirmed: with 14 harness threads, 99.1% is on time and the effect takes 761 ms, but the acknowledgement 2,240 ms.

## Failures

- At first a node held at most 8 payloads, each for 2 s after its commit. A script's series of changes then met the 1 s timeout for silent nodes.
- The pacing of large updates counted the whole delta, although only a reference left, and so delayed each further subscriber by 290 ms.
- Searching every position of a message for a payload's blocks was a fifth of a relay coordinator's time in `limits/large-batch`. It now samples.
- Huge pages for `malloc` gained nothing.

## What stands in the way

- The commit is linear in the change, for the version and the hash; design D removes that.
- A checkpoint or a relay's snapshot is one write, of 200 ms at 90,000 users, and a mute's write waits for it.
- Removals, renames and enrolments are not prepared.
- In `limits/large-batch` on real processes, the slowest mute takes 915 ms. A safety-critical view lists all 800 offline speakers, which is 25 KB for each headset,
  and a relay's coordinator visits every member to refresh it.
- With staged batches, the crowded cell of random seed 770108 collapses 9 s after the last batch, and passes without them. The cause is not known; no promise is violated.

[Results](../docs/results.md#control-group) has the final figures.
