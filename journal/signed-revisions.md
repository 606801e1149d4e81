# Signed revisions

## Problem

Nodes repair each other, so one node's bad data spread. The chain hash covers a snapshot's history and not its content: a snapshot
with a flipped membership kept its hash. Any relay could send a peer a delta of its own making. And a follower whose chain hash differed
from the leader's recovered *from the leader*, so a damaged leader overwrote two intact nodes.

## The content hash

| Option | Result |
| --- | --- |
| SHA-256 of the encoded snapshot | Encodes 4.9 MB for each change at 90,000 users. Not built |
| XOR, or a 256-bit sum, of entity hashes | A relay that chooses many entities can solve for any value. Not built |
| A lattice sum of 2 KiB | Sound, but expands each entity to 2 KiB, and needs a new hash library. Not built |
| **Merkle trees over ids**, 16 ids to a leaf and 16 children to a node | Below. It needs only SHA-256's collision resistance |

`benches/change_cost.rs`, dev profile, three runs on a busy machine:

| Users | Applying one move | Updating the hash for it | Hashing everything | Encoding and decoding |
| --- | --- | --- | --- | --- |
| 9,000 | 15-23 µs | 49-64 µs | 9-11 ms | 32-47 ms |
| 90,000 | 31-34 µs | 84-92 µs | 136-175 ms | 473-538 ms |

A speak right is hashed with its user, so that a mute in a channel of 5,000 speakers costs one leaf. That opened two ways to forge, both
found while designing it and both tested: a speaker who is no member is in no leaf, so a channel's leaf has its number of speakers; and of
two records with one id, the first left its listeners behind, so decoding refuses repeated ids.

The trees live beside the snapshot, not in it. Audit replays and previews then pay nothing.

## Who signs, and when

The CA key signs. Every control node already holds it, so a node's own key would protect nothing more, and would add a certificate to each
update, which expires while the signature is still on a disk. A signature names its CA, for a later rotation.

Each node broadcasts the hash of every revision that it applies, and signs its newest one that a majority matches. Putting hashes into the
Raft log would have cost a second commit and sync for each change.

A change is acknowledged only once it is signed. Otherwise an acknowledged mute could stay unpublished for as long as a majority is down.
This adds a round trip at the leader, and I expected it to show. It hardly does, presumably because most requests arrive at a follower, and
already took two round trips. Simulated `shift-change`, one seed, the released build against one that also has other changes:

| ms | Acknowledgement p50, p99 | Effect p50, p99 |
| --- | --- | --- |
| Unsigned | 86.6, 99.4 | 4.3, 24.5 |
| Signed | 88.8, 99.1 | 4.6, 20.2 |

Two tests relied on an acknowledgement before any follower had applied the entry. They now arrange the same race with held messages, or wait
for the commit.

## Cases that needed a rule

- A node that restarts without a majority could not sign, and so could not fill an emptied relay. It stores its last signature, 1 s after the last change.
- A leader whose hash is disputed admits no node. Its copy would otherwise get a second vote.
- Three different hashes have no majority. `recover --confirm` keeps the leader's routes, in a new lineage. The first version then published the last
  revision of the old lineage, which contradicted what relays held; the test's fork check caught it.
- An upgraded relay refuses the unsigned updates of its older distributors. It leaves them out of its ranking, and so subscribes to the control group
  itself. `tools/operate_under_load.py --upgrade-from`, with 17 nodes and 100 headsets: 99.98% and 99.94% on time, with no link alarm. Both runs were
  invalid, because the busy machine made the load generator's timers late.

## Not covered

The hash covers what relays hold. Accounts, schedules and the audit log rely on record checksums. An incremental hash does not notice
a bit that flips in memory in an entity that no change touches.
