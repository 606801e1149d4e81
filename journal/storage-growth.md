# What grows on disk, and where it stops

## Problem

In the one-hour soak (18,410 changes), a control node's disk grew from 1.6 to 2.9 MB, and a relay's from 1.05 to 1.54 MB. The
check, a last third at most 10% above the middle third, failed. Was anything leaking?

## Every byte

One node of each role was copied during 18,000 moves of 9,000 users, with random 32-character keys, and its entries summed. In kB:

| After move | 6,000 | 12,000 | 18,000 | Bytes per move |
| --- | --- | --- | --- | --- |
| Control: audit segments | 399 | 734 | 1,085 | 57 |
| Control: checkpoint | 647 | 802 | 880 | 19 |
| Control: blocks on disk | 2,367 | 2,855 | 3,547 | 98 |
| Relay: snapshot | 479 | 526 | 572 | 8 |
| Relay: blocks on disk | 1,319 | 1,319 | 1,450 | 11 |

- A checkpoint gains 13 bytes for each key, and 8 for its digest until there are 16,384. A snapshot gains only the digest.
- Both are replaced atomically, so the file has room for two copies. That gives 57 + 2 × 19 = 95 of a control node's 98 bytes.
- The steps come from redb. It doubles a sparse file, and its allocator moves on to untouched pages before it has reused all
  free ones. Replaying a relay's writes for snapshots of 400, 480 and 560 kB gave a file of 1,708 kB each time, of which 1,445,
  1,581 and 1,708 kB were in use at the end. None grew after 19,580 versions.

So nothing leaks: each byte belongs to the audit log or to a key.

## Growth past the limits

`tools/measure_growth.py` later showed 47.2 to 49.3 MB on a control node and 1.71 to 1.91 MB on a relay, past every limit. Commit
`7750291` has `replay_growth`, which sends the same requests through the real state machine, relay store and database in one process.

| Run | Contents | Blocks on disk |
| --- | --- | --- |
| Control, replay, requests 0.6 to 6 million | 33.5 to 33.6 MB | 52.4 MB throughout |
| Control, three real nodes, 0.56 to 1.5 million | 30.9 to 31.0 MB, as a backup | 48.24 MB on each, throughout |
| Relay, replay, 0.25 to 1.5 million | 696 kB | 1.58 MB throughout, in a file of 2.10 MB |

So nothing leaks there either.

- **Control.** We guessed the allocator, wrongly: nodes with files of 57 and 76 MB used the same number of blocks, and compaction
  saved only 1%. The blocks are the peak of the audit log, two checkpoints and the Raft log. The contents stop growing at about
  request 500,000, and the peak needs two checkpoints of that size, which is the step from 47.2 to 48.2 MB. The second step did not
  recur. It was probably one longer Raft log, which is at most 8 MiB or 5 s of requests.
- **Relay.** We suspected the new snapshot threshold (`c27c9dc`), but at this size it only went from 74 to 66 kB. redb takes the
  smallest free block, and freed pages merge into large blocks, so it prefers untouched pages at the file's end. The bound is the
  file's length, which doubles only when no page is free. Whether it happens depends on the order of writes: not in the replay above,
  but in a third of the soak replays below. That it also caused the 1.91 MB is an inference.

## Compaction

The replay ran the soak's 18,400 moves, with redb's `compact` around each write of a snapshot or checkpoint. The relay's 30 runs
have 8,100 to 11,000 users, and random restarts. Write times are the tenth slowest of 12,000 on ext4, in three alternating runs.

| Policy | Relay, MB | Ratio | Runs over 1.1 | Snapshot write, ms | Control, MB | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| None | 1.14 to 1.40 | 0.99 to 1.24 | 10 of 30 | 2.7 to 5.8 | 3.31 | 1.25 |
| **Before the write** | 1.21 to 1.28 | 1.03 to 1.07 | 0 of 30 | 11.5 to 13.2 | 3.28 | 1.26 |
| Before, and pack the pages | 1.16 | 1.12 | 1 of 1 | | 3.17 | 1.28 |
| After the write | 0.68 to 0.76 | 1.04 to 1.12 | 3 of 30 | 9.2 to 9.5 | 2.39 | 1.29 |

Relays now compact before the write. It costs 9 ms for each snapshot, and a route waits at most 25 ms for the disk in any case.
Compacting afterwards looks smaller only because the second copy exists between two samples: the disk needs that space anyway.
The margin is small, because a relay's contents have a ratio of 1.096 while its digest list fills. Past the limits, two real relays
varied between 1.45 and 1.68 MB with no trend.

Control nodes do not compact. Their contents have a ratio of 1.31, which no policy can undo. At the limits, compaction raised the
slowest write from 0.13 to 1.6 s, on tmpfs and shared cores.

Our first regression test, with snapshots of one size, passed without compaction too. The second limited the file's length, which
still doubles for a while. The present one shrinks a value, and counts blocks.

## Other options

None was built. A control node would need 27 bytes per change to pass the check, and a random key alone has 16.

| Option | Saves, per move | Why not |
| --- | --- | --- |
| Omit the request digest from audit records | 8 bytes | Nodes of two releases would build different segments |
| Store records in columns, and derive keys from them at start | Perhaps half | A new format, and a start that decompresses the whole log, for about 20 MB at the limits |
| Shorter retention, or a preallocated file | | The first weakens a promise, and the second only hides the growth |

## The archive on a full disk

A database at its peak size needs no new block, so on a full file system only the archive would fail. The node logged that, kept
accepting changes, and 32 MiB later dropped records that it had not archived. Equal disks fill at the same time.

Deleting old archive files would lose data too. Stopping Raft on that node would cost the majority a voter. So the node refuses
its own clients' changes once the backlog is 16 MiB: any node that accepts a change has a nearly complete archive.

One change of over 32 MiB also dropped segments before they were due. The archiver now writes those from its previous copy of the
log. Records are still missed if about 64 MiB more follow them within one poll, of 1 s.

With a regular file in place of the directory, a real node refused its 52nd change of 1 MB. After the repair, and one change of
50 MB, each version was in the archive or the log.

## The checks now

The hour ends before any limit but the relays' is reached, so a control disk is not flat in it. We first replaced that check with
budgets, but they were fitted to the run that had failed. It stays, as a miss, and two more checks tell retention from a leak.

- `tools/measure_growth.py` passes every retention limit in the first third of its run, and applies the same 10% to disk, memory
  and descriptors. [The manual](../docs/development/control.md#growth) has its figures.
- The soak has budgets: 1.65 MB for a relay, and 3.1 MB for a control node. Those are the figures of the soak above, plus 0.11 and
  0.2 MB for the whole hour. The ratio allows 0.12 and 0.24 MB in 20 minutes.

An independent review then replaced the control disk's ratio, which tested a flat disk that the manual never promised. The soak now
limits growth after its first third to the documented 100 bytes per change, with the same 10% tolerance. The recorded soak has 90, so a leak of
0.12 MB in 20 minutes fails, where the ratio allowed 0.24 MB above a flat disk. With format 3, 18,000 moves on real nodes gave 83. The
relay's ratio and both budgets stay. `measure_growth.py` now also fails above the install page's 2 MB and 55 MB, which nothing had checked.
