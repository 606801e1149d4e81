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

## Options

None was built. A control node would need 27 bytes per change to pass the check, and a random key alone has 16.

| Option | Saves, per move | Why not |
| --- | --- | --- |
| Omit the request digest from audit records | 8 bytes | Nodes of two releases would build different segments |
| Store records in columns, and derive keys from them at start | Perhaps half | A new format, and a start that decompresses the whole log, for about 20 MB at the limits |
| Compact the file after each rewrite | The second copy | Several more syncs in Raft's write path, and the peak stays |
| Shorter retention, or a preallocated file | | The first weakens a promise, and the second only hides the growth |

## The checks now

The hour ends before any limit but the relays' is reached, so a control disk is not flat in it. We first replaced that check with
budgets, but they were fitted to the run that had failed. It stays, as a miss, and two more checks tell retention from a leak.

- `tools/measure_growth.py` passes every retention limit in the first third of its run, and applies the same 10% to disk, memory
  and descriptors. [The manual](../docs/control.md#growth) has its figures.
- The soak has budgets: 1.65 MB for a relay, and 3.1 MB for a control node. Those are the figures of the soak above, plus 0.11 and
  0.2 MB for the whole hour. The ratio allows 0.12 and 0.24 MB in 20 minutes.
