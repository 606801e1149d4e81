# The relays' encrypted copy of accounts and schedules

## Problem

After every control disk rolled back, relays returned the routes, but of accounts, tokens and schedules only digests. Nothing revoked came back, and
everything newer was lost: `recovery/rollback-loses-accounts` lost an account, a token, a schedule and a badge. An account with a changed password was disabled.
Each new kind of record needed its own digest rule (357 lines by then), and SCIM users, webhooks, places and plans had none.

## Options

| Option | Result |
| --- | --- |
| One encrypted blob in place of the digest list | Rejected: 90,000 badges are 6 MB, sent again with each edit |
| Its own replication, beside the versions | Rejected: a second signature, catch-up, gossip, store and fork check. A revocation must also be ordered with the routes, by which an isolated node knows that it is behind |
| The leader encrypts each edit before it proposes it | Rejected: only the state machine knows a request's side effects, such as the tokens that end with an account |
| Encrypt in each command's handler | Rejected: a forgotten call is a silent loss, which is how the digests grew |
| **A map of encrypted records in the signed snapshot, from the difference of the state before and after each request** | Chosen |

The tables are persistent maps, so the difference costs what the request touched. Relays have no new logic: a delta has one more opaque field, and the content hash one more Merkle tree.
A relay that alters or drops an entry fails the revision's signature, so an adoption takes the copy as exact, and a revocation is just an absent entry.

The price is that creating a record takes a version, as revoking one did. Sign-ins, certificate checks and log records do not, or each would fail somebody's `expected_version`; they wait for the next one.

## The cipher and its key

Every node must compute the same bytes, so there is no random nonce. The version is no nonce either: a rollback that a relay cannot undo gives it twice. AES-GCM-SIV with the entry's id
as nonce shows only whether a record returns to an earlier value. Ids are keyed hashes. A relay still learns the number and sizes of records, when each changes, and one bit: whether it concerns access.

A random key in the state is lost with the disks that predate it. The key is therefore derived from the CA's key, which no rollback of `data_dir` touches; the key file already kept the secrets of the last 8
retired CAs. Nodes change CAs at different moments, so the leader puts the key in the log, and replaces it only once one CA is left. A stolen control disk thus reads no copy after a rotation.
The key is in backups. Without it, a group that starts from a backup could not write the entries of its own recovery.

## Large edits

Versions apply in order, so a 5 MB plan in a delta would hold a mute back for 20 s on a line of 2 Mbit/s. Records that grant or end access are small, and always go at once. Any other edit of over 32 KiB
enters a backlog, which the leader sends in empty versions of at most 32 KiB, with at most four that a relay has not confirmed. A schedule is two records for that reason: its cancellation must not wait for its roster.

`measure_copy_cost`, with 90,000 users:

| Request | Its delta |
| --- | --- |
| A mute, before and after 90,000 badges | 61 and 62 bytes |
| 90,000 badges | 1.70 MB, of which the copy is under 200 bytes; then 165 batches, and a copy of 5.4 MB |
| One more badge | 135 bytes |

On real processes, on a busy machine and so not as a benchmark, a cluster of 0.2.1 was upgraded, took 90,000 people with badges, and sent that backlog in 46 s. Its control nodes then returned to their
disks of 0.2.1, and took changes 5 s later, with every badge and token. With all five nodes and six busy loops on one core, that recovery had not ended after 120 s:
the check of the relay's snapshot ran at background priority, and each new leader began it again. As an urgent job it ends in 40 s.

A relay that needs a whole snapshot now also gets the copy, which is why that has a limit of 32 MiB.

Until a backlog has ended, a rollback can lose its part; the header of the copy says so, and the loss is reported. The disks' own records then stay, unless they grant access.

## What stays of the digests

`replay/credential_list.rs` cannot be deleted. Its lists are part of revisions that 0.2.1 signed, a log must replay to the same bytes, and a group that still has a node of 0.2.1 must keep writing them. It is frozen, has
lost the cases for records of 0.3.0, and runs only while the state has no key.

## Failures

- A batch's idempotency key was its log position. After a rollback that position came again, the relay had returned the old key, and the backlog stopped for good. The random rollback test found it.
- An oversized record that was omitted still counted as a large edit, and pushed its own log record into the backlog.
- Batches were dated by the leader's own clock. The cluster's time never falls behind the audit log, so one fast host would have run schedules early.
- Relays report their emergencies again after a rollback, which now duplicated the log records that the copy had returned.
