# Recovery of control nodes from old and empty disks

## Problem

Raft assumes that a disk never forgets. A node on a restored or empty disk can vote twice in a term, or elect a log that lacks an
entry that it acknowledged. The disk cannot tell that it is old, so each reboot is treated as a possible rollback. The two
rules are in [the manual](../docs/development/control.md). They were not proved, so they were modelled with `stateright`.

## Options

Each simpler rule is a switch in the model. Most were also applied by hand to the real code, to see which test notices.

| Simpler rule | Model: voters, elections, faults | Result | Test of the real code that fails |
| --- | --- | --- | --- |
| Write the runtime record before the bound is reached | 3, 1, 2 | unsafe | `crash_during_recovery...` |
| A leader writes no runtime record | 3, 1, 1 | unsafe | `leader_that_commits_and_rolls_back...` |
| Campaign below the bound | 3, 1, 1 | unsafe | `node_below_its_bound...` |
| Keep the old disk's term | 3, 2, 1 | unsafe | not tried |
| Run Raft before the polls | not modelled | | `paused_leader_of_an_older_term...` |
| One poll | 5, 1, 2 | unsafe, found after 7.8 million states | `entry_that_arrives_after_the_first_poll...` |
| Never replace the bound | 3, 1, 2 | deadlock | `bound_is_replaced...` |
| Admit before the nonce commits | 3, 1, 1 | the next election violates safety | not tried |
| No admission | not modelled | | `follower_wiped_under_the_same_leader...` |

One poll has no counterexample with 3 voters, one election and two faults. A check of three voters alone would have approved it.

The chosen rules had no counterexample in these searches:

| Voters | Elections | Faults | States |
| --- | --- | --- | --- |
| 3 | 2 | 1 | all 259,217 |
| 3 | 1 | 2 | all 3,233,166 |
| 5 | 1 | 1 | all 1,639,518 |
| 5 | 1 | 2, empty disks only, no admission | all 20,870,280 |
| 3 | 2 | 2 | stopped unfinished |
| 3 | 3 | 4 | 10 million on random paths |
| 5 | 3 | 4 | 3 million on random paths |

Sampling is weak evidence: 20 million sampled states missed the one-poll counterexample.

## What the implementation added

- **A leader's answer to a poll does not count.** Otherwise one rebooted follower would finish its polls before its admission, and its
  new term would depose a healthy leader. A leader that cannot commit the nonce fails its quorum check, and then answers.
- **A rollback epoch.** Nodes finish their polls one by one, so the later ones, and the next leader, may never see a majority
  recovering. The first one raises an epoch that every message carries. The leader checks the relays until an entry clears that epoch.
- **A fence after a forced recovery.** A voter that was left out can return as current, with committed entries at indexes that
  the group has reused. Raft never repairs a committed entry. Messages now name the excluded voters, which discard their logs.
- **Voters come from the best log**, because an old disk may list nodes that were replaced.
- **One connection for each pair of nodes**, so that an acknowledgement of an earlier process cannot arrive after the leader has reset that node's progress.

## Wrong guesses and failures

- Resetting the leader's progress looked necessary for safety. With 3 voters and one fault the model found nothing without it: the
  checkpoint covers all that the node ever acknowledged. The reset stays, because it clears the library's window of unanswered appends.
- The first model did not finish 5 voters and one fault in 20 s. Sorting nodes into a canonical order, forgetting the first poll's
  contents, and merging a leader's resignation into the poll cut the smallest case from 95,256 states to 20,947 together; 5 voters then took 5 s.
- The first paused-leader test passed with the defect applied. The pause was shorter than the silence timeout, so the old leader
  resigned before it reconnected to the recovering node.
- The whole-system simulator found a panic in the library: a campaign after a checkpoint was installed, while the library's applied
  index was still old. That index now advances when the checkpoint is synced, and the node does not campaign before.

## Keys and revocations after every disk rolls back

At first relays held only routes. So a retry applied twice, and a revoked token worked again.

| Option | Result |
| --- | --- |
| Answer *unknown* to a retry that may predate the rollback | Rejected: a plain HTTP client does not say that it retries |
| Match a request against the recovered changes' content | Rejected: a new `mute Anna` equals an old one, and a relay may hold only a snapshot |
| Send accounts and tokens to relays | Rejected: relays would hold password hashes, and could add an admin |
| A list of revoked credentials | Rejected: it grows for ever |
| **Digests of recent keys, and of the credentials that remain** | Adopted: at most 128 KiB of keys in a snapshot, and a relay can only take access away |

The digests are outside the hash chain, and a log entry names the rules that it was written under, so old logs replay
to the same hashes. Failing safe can remove the last admin token, hence `ctl recover --issue-token`. A node that has finished its
polls, but still awaits the relays, used to trust its old tokens for local reads; it no longer does.

The independent check found three gaps in the first version. A restore reset the key digests. A restore revived cancelled
schedules. And an enrolment token was dropped whenever its user had changed, so one shift change voided them all; a
redemption's digest is now its token's.

A restore took headsets from the backup, which revived revoked ones. It now takes them from the running cluster. Only an
operator knows whether a user was removed on purpose, so such a user returns with no headset by default.

## Rejected keys

A rejection takes no version, so relays never saw its key. After a rollback, `mute Bo` could be rejected, and then apply when
repeated after Bo was added.

| Option | Result |
| --- | --- |
| Give each rejection an empty version | Rejected: a failed request would break other clients' `expected_version` |
| Put the digests in the next delta | Rejected: it misses those after the last change |
| Report the newest digest, and fetch only if it is unknown | Rejected: a relay merges two control nodes' lists, so its order proves nothing |
| **Send them to subscribers as their own message, and fetch them from each** | Adopted: at most 64 KiB, and one round trip in recovery |

The independent check broke the first version, which capped the union of the answers: a lagging relay's old digests evicted all the
newest. The union now has no cap, and a recovered node does not send relays the digests that precede it.

A control node of the previous release ignores the entry that adopts them. If it then applied such a retry, the fork check would
make it recover from the leader.

## Requests that are derived from the state

`ctl user revoke` looked up the user's headsets, so its retry was a different request, which it rebuilt from the audit log. A relay's
snapshot brings no audit records, so that failed, as did the retry of an undo. Trusting any result of the key would report success
for a key of another command. The server now derives the operations, and the key's fingerprint covers what the client asked for. A
new operation would have been simpler, but older relays could not apply its deltas.
