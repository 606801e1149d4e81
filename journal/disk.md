# The disk: one redb file and a runtime record

## Problem

State machines need atomic, synced batches, and must know at start whether the disk may have lost a synced write.

Each batch is one redb transaction that also stores a write counter. After the sync, a current node copies the counter to
its runtime directory. The cases below needed more than that.

| Case | What would go wrong | Decision |
| --- | --- | --- |
| `runtime_dir` is on a real disk by mistake | The record survives a reboot, perhaps rolled back with the data, and an old disk passes as current | The record holds the kernel's boot id |
| A crash between the sync and the copy | The restarted node acts on a batch that no record covers | Opening a current disk updates the record first |
| A crash in mid-commit, with no reboot | The new process reads a commit that is only in the page cache | Opening syncs the file first |
| A sync fails | Linux marks the pages clean, so they would read back as if stored | Opening drops the file's cached pages |
| Any write fails, as on a full disk | redb refuses each later transaction | The next write opens the database again; a lock on the directory spans the gap |
| A crash while the file is created | The node might never start again | The file gets its name only when it is complete |
| The file is corrupt | Deleting it automatically could destroy the last copy | The node refuses to start, and names the remedy |

## Tests

redb's storage back end is replaced by one in memory. It fails from a random operation on, and then keeps a random 80% of
the unsynced 512-byte sectors, and either file length. Over 400 such power losses, each reopened disk held all confirmed
batches, and the interrupted batch whole or not at all. redb's default one-phase commit with checksums is therefore
enough, and we did not measure its two-phase commit. Another 400 interrupt batches that start with a [compaction](storage-growth.md).

The third and fourth rows of the table come from reasoning about the kernel, and have no test.
