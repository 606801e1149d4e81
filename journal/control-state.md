# What the control group replicates

## Audit log in the state

The audit log must survive compaction and reach a replaced node. Keeping it in the replicated state gives both with no second
transfer protocol, but each checkpoint then encodes all of it, on the node's only thread.

Encoding time with 9,000 users, three alternating runs:

| Option | 20,000 records, 4 MB | 400,000 records, 66 MB |
| --- | --- | --- |
| Copy the records into one protobuf message; look each key up in a tree | 85, 44, 56 ms | 985, 1,163, 979 ms |
| Encode the records in place; keep keys in insertion order | 29, 21, 23 ms | 405, 291, 369 ms |

The two edits were measured together. The pause was still close to the 400 ms election timeout when the log was full.

## Growth

A one-hour soak took a control node from 2.7 to 22 MB of disk. `tools/measure_growth.py` reproduces that in minutes. Each row is
one run on a busy machine, at 100 to 250 moves a second, and includes the rows above it.

| Design | Control disk, MB | Control memory, MB | Relay disk, MB |
| --- | --- | --- | --- |
| One checkpoint value with the whole audit log; 18,000 and 36,000 moves | 9.5, 36.3 | 74.5, 105 | 2.5, 2.7 |
| Compressed segments under their own keys, keys in columns, earlier compaction; 16,000 and 40,000 moves | 5.6, 12.8 | 65.3, 77.0 | 2.9, 2.9 |
| Values split into single pages, and `malloc_trim` every 10 s; 18,000 and 36,000 moves | 3.4, 5.0 | 61.4, 66.0 | 1.5, 1.6 |

- A segment omits the two hashes of each record, which do not compress, and recomputes them when it is read.
- The steps in disk use came from redb, which gives a large value a power of two of contiguous pages.
- **Wrong guess:** a fixed `M_MMAP_THRESHOLD` gained nothing (80 MB at 36,000 moves). One malloc arena gave 61 MB, but 4,280
  changes a second where there were 5,861. Neither was kept.
- The searchable log stays in memory, because the state machine reads no disk after its start. Records that leave it used to
  vanish; each node now archives them while they are still half a log from the end.

## Jobs

Large changes and checkpoints ran on the thread that sends heartbeats. Every batch of entries is now a job on another thread, as
is each checkpoint that is sent or compacted. A size threshold would have missed a small entry that evicts a large audit record. A
node that receives a checkpoint still decodes it on its own thread, but it is a follower.

With 90,000 users, 14 changes of 90,000 moves each (1.3 to 2.8 s, which filled the audit log), the admission of an emptied
node, and a restore, the term never changed. A node then used 610 to 640 MB of memory. With 256 writers, p99 was 58 to 63 ms; an
earlier measurement, on a busier machine, had 257 to 373 ms. The whole-system simulator runs jobs at once; the 40,000 fault
schedules of the control crate delay them by up to 60 ms.

## Undo

Reversing each operation fails for batches: removing a user also ends memberships, and a join may have changed nothing. The inverse is
derived from the two snapshots instead. A property test with 100,000 random batches found one defect: after a chain of renames,
the inverse reused a name before it was free. Such entities now pass through a temporary name.

## Site limits

Operations refer to names, and a batch can rename. So the limit is checked on the entities that differ between the two snapshots.

## Results

The leader sends no reply for a proposed request. The receiving node finds the result under its key when it applies the entry. So an
answer survives the leader's crash, and a client reads its own write on that node. The cost is that a follower with a slow disk answers late.

## Pacing of large deltas

The first version sent each delta to all subscribers at once. With 1,000 relays on 40 machines, batches of 5,000 operations saturated the
control nodes' links, Raft's heartbeats were delayed, and the group had no leader 55 s later. A window of unacknowledged bytes would adapt to the
link, but relays report their version only once a second. Large updates now pass through a leaky bucket, and small ones to up-to-date relays bypass it.
With pacing, and deltas distributed through the sites, the same batches committed on 40 machines; the two were not measured apart.
