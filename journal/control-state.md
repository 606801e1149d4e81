# What the control group replicates

## Audit log in the state

The audit log must survive compaction and reach a replaced node. Keeping it in the replicated state gives both with no second
transfer protocol, but each checkpoint then encodes all of it, on the node's only thread.

Encoding time with 9,000 users, three alternating runs:

| Option | 20,000 records, 4 MB | 400,000 records, 66 MB |
| --- | --- | --- |
| Copy the records into one protobuf message; look each key up in a tree | 85, 44, 56 ms | 985, 1,163, 979 ms |
| Encode the records in place; keep keys in insertion order | 29, 21, 23 ms | 405, 291, 369 ms |

The two edits were measured together. The pause is still close to the 400 ms election timeout when the log is full. Requests survive
an election, and compaction waits until the Raft log has an eighth of the checkpoint's size, so the pause becomes rarer as it grows. Storing
audit records under their own disk keys would remove it, and was not built.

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
