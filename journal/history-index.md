# An index and checkpoints for questions about the past

## Problem

With 9,000 users and a full audit log of 430,000 moves, `explain`, `effect` and an old `undo` took 3 to 10 s of CPU time, past the default timeout of `ctl`.
There were three causes:

1. A past snapshot was replayed from the start of the log. `explain` did that once more for each open emergency, so a question about the present was slowest in one.
2. `explain` decoded the whole log to list a user's changes, and `undo` did so twice, to look for renames and for repeated operations.
3. If the user had changed since, `undo` replayed every later change, to see whether one had touched the same membership.

[The last section](#a-full-audit-log) has the times before and after. The background thread costs about 3 s of CPU time for a full log; in a load test of very large batches it took a tenth of all CPU time.

## Snapshots

| Option | Result |
| --- | --- |
| Keep snapshots in memory, sharing structure | Over a long log every user changes, so little is shared: about 5 MB each at 9,000 users (estimated). Not built |
| Checkpoints in the replicated state, or on disk | They would survive a restart, but enlarge every backup, or need a format, a checksum and a rule for a full disk. Not built |
| **Compressed snapshots in memory, derived by a background thread** | Kept. The interval is at least twice a checkpoint's size, so together they take at most 32 MiB at any number of users |

A checkpoint is used only if the next record's base hash matches, so one from a history that a recovery has replaced is ignored. After a restart the thread replays the log
once; until it has passed a revision, a question about that one is as slow as before.

## Index

Each segment of 64 KiB gets a sorted list of hashed topics: the names that it mentions, defines or patches. A key is equal for all spellings and namesakes, so the index can
only select too much, and the existing code still decides what matches.

## Undo

The index and the checkpoints were not enough for the third cause. A user who has been moved 48 times has a candidate in every twentieth segment, and a
checkpoint for each would replay most of the log. So the replay now omits the moves, mutes, calls and sign-ins of other users. Their routes become wrong, but no conflict depends on them. If an operation that
is kept then fails, the whole replay runs. A test compares the two replays on random logs with renames, removals, patches and pooled devices.

## Explain at a past time

With all of the above, `explain --at` still took 2.2 s. It lists the route's changes within 30 s of that time, and so replayed whatever else happened then, which at a shift change is
everyone's move. It now omits other users' moves and mutes too. A rename, or a pooled device as one of the pair, still takes the exact replay.

## A full audit log

`tools/history_benchmark.py --batch-size 80`: 9,000 users and 430,000 moves, on 4 vCPUs. Each range is of the slowest command of a run, with the start of `ctl`, in ms (target 500).
`33698cb2` has 8 commands on each of seeds 1 to 3; 0.2.1 has 2 on each of two seeds, because a third ran out of time. After a restart, a node needs some seconds to index its log.

| Command | 0.2.1 | `33698cb2` |
| --- | --- | --- |
| `explain`, during three emergencies | **12,400-13,100** | 186-286 |
| `explain --at` | **3,800-4,700** | 205-250 |
| `effect` | **2,100-2,500** | 65-77 |
| `undo` | **5,900-6,500** | 88-131 |
