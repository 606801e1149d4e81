# Verifying stored data, and binding it to its cluster

## Problem

Nodes repair each other, so one node's bad data spread. One flipped bit in a relay's snapshot let a driver hear another
crane. A flipped checkpoint index lost an acknowledged user on all three control nodes. A relay on a test cluster's directory
replaced the port's users. A truncated file ended the process. Status said "healthy" in each case but the last.

## What redb 5.0.1 verifies, from its source

| Open | Behaviour on a damaged file |
| --- | --- |
| Plain, after a clean shutdown | Checks no page. Returns altered values, or panics |
| Plain, after a crash | Checks the last commit's pages. If they fail, it silently opens the commit before |
| With `set_check_integrity_on_open` | Checks every page and does not panic. It has the same silent fallback, and returns all records or none |
| `create` on a file of zero length | Starts a new database |
| Any open for writing | Changes the file |

## Options

| Option | Result |
| --- | --- |
| Only redb's integrity check | Kept as the first step, and the only one that formats 1 and 2 can have. Alone, one flip costs every record, and the simulator cannot run it |
| A checksum in each state machine's records | Rejected: the checkpoint had one, and it omitted the header. Each new record kind could forget it |
| **A checksum below `WriteBatch`**, over cluster id, key and value | Adopted: 16 bytes of SHA-256. Chunks are joined first, so it covers both tables |
| A list of all keys, to find missing records | Rejected: it grows with the log, and each batch would rewrite it |
| **The XOR of all checksums, in a manifest record** | Adopted: constant work per operation. It is computed from the replaced records inside the transaction, because a failed write may or may not be on disk, and a sum kept in memory would then be wrong |
| Two-phase commit, against the silent fallback | Rejected: a second sync in each acknowledgement. Not measured |
| **An unsynced copy of the manifest in a second file** | Adopted: one `pwrite`. A database exactly one commit behind it has lost a confirmed write. After a power loss the copy may be old; the node then counts as rebooted, as before |

The file is verified in a copy in memory, so a foreign or damaged one stays byte for byte as it was. That costs the file's size
in memory twice during the start.

**Salvage.** When redb's check fails, a read-only handle walks the tree from both ends, and the record checksums decide what to
keep. Scanning the raw file would also survive a lost root, but finds deleted records in free pages, and text that users supplied
could pose as a record. We first meant to open the unclean file by reporting a live writer through the lock interface; redb queries
the same interface for protocol conflicts, so the copy's "recovery required" bit is cleared instead. The walk panicked inside redb 1,584 times
in the 6,000 cases below, so it runs under `catch_unwind`, with a read budget. The mark is committed before it starts.

| Damage at a random used offset, 40 records | Cases | Detected | Harmless | Altered value returned | Records kept when detected |
| --- | --- | --- | --- | --- | --- |
| Bit flip | 2,000 | 1,151 | 849 | 0 | 96% |
| Zeroed page | 2,000 | 1,218 | 782 | 0 | 77% |
| Truncation | 2,000 | 2,000 | 0 | 0 | 7% |

Each of the header's 2,560 bits was also flipped, in a crashed and in a closed file, with no undetected change.

**Directories with no cluster id.** A new CA is marked, so its nodes refuse every directory of formats 1 and 2; a reinstall with identical
addresses is otherwise indistinguishable. For an older CA, the stored nodes must agree with the credentials' in name and role, and one in address.
Comparing the file's time with the CA's was rejected: a copy or a wrong clock defeats it. Two older clusters with the same names and
addresses still pass, and only signatures separate them.

## What a damaged control node does

| Option | Result |
| --- | --- |
| Treat its intact prefix as an old disk | Rejected: with a whole log and one audit segment missing, it would become current and keep the gap |
| Discard everything, and act as empty | Rejected: with a damaged majority, the last copies would go |
| **Keep the records, run no Raft, and wait for a leader's checkpoint** | Adopted. Its log counts only in a forced recovery |

Empty and damaged voters now say so in polls. If they are a majority, every copy of a commit may be gone, and relays with slow disks
need not have it either. The group used to resume, and gave the lost versions to other changes. It now waits for an operator, and every
forced recovery starts a new lineage. An old disk cannot know that it is old, so a majority of those still resumes from the relays.
The recovery model was not extended: these rules only make a node wait, or act as an empty one.

A backup with a damaged audit segment, which format 2 could produce, is restored without that segment, and the administration log names the
lost versions. Refusing it could leave an operator with no backup at all.

## Seeded bugs

A damaged node that votes at once loses a change in 39 of 2,000 random seeds. A lost majority that does not wait for an operator
loses one in only 1 of 4,000, because relays usually hold the change; that rule has direct tests instead.

## Review

An operator's mistakes were tried on real clusters, with released data too. Swapped, rolled-back and flipped directories, a lone damaged
survivor, and damaged backups, archives, quality files and headset state all gave the right result. These did not:

| Steps | Result | Now |
| --- | --- | --- |
| One voter lags, two lose their disks, and one of those is restored from a backup | The restored disk counted as intact. The group resumed, and gave a lost version to another change | It counts as lost, unless a majority was restored |
| `--restore-disk` with a test cluster's backup, whose nodes have the same names | Accepted | A backup names its cluster. A released one is compared by topology |
| A control node gets another cluster's `ca-key.pem` | "Healthy", though it signs routes and certificates with that key | Refused at the start. A renewal also verifies the new certificate before it replaces the old one |
| One character of a certificate changes | The node starts, and is unreachable | Refused, with the field's name |
| A relay starts on a released control node's directory, of another cluster | No topology was found under the relay's keys, so it migrated the directory and wrote its own cluster id | The other role's keys are refused |
| A running node's `data_dir` is deleted | "Healthy"; it confirmed writes to the deleted file | Each write fails, and status reports it. It costs one `stat` per commit |

Not changed: damage inside a running node's database is found only at its next start. A credentials file has no checksum over its name, site and seed topology. A restored majority keeps its lineage, so a version
that only the lost disks held can be given again; the manual asks for `ctl restore` if the relays lost their disks too.
