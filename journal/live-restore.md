# A restore as an ordinary change

## Problem

Up to 0.2.1, `ctl restore` put the whole backup into one log entry. Each node decoded it, took it as the new state, copied the running
fields back one by one, and started a lineage. That had four kinds of fault.

- **A forgotten field rolled back.** Each new table needed a line in the merge. Most of the restore bugs in [bugs/](bugs) are such a line.
- **A new lineage stops speech.** Every grant is void, so each burst had a gap of up to 0.3 s, and a headset with the new lineage was silent
  behind a relay that had missed it. `--wait` waited for every headset that had ever fallen silent.
- **Another cluster's ids replaced this one's.** Recordings, certificates and emergencies then named other people. Copies of the displaced
  routes, badges and audit log patched that, for four mistakes in a row; the fifth revived revoked headsets.
- **"Own or foreign" was guessed** from shared tokens, stored in a log sentence, and parsed back.

## Options

| Option | Verdict |
| --- | --- |
| Keep the merge, but stay in the lineage | Not built. Relays advance only by deltas, and a snapshot of 90,000 users blocks a slow line. |
| One log entry with the backup, from which each node derives the change | Not built. The derivation would be frozen by the replay rules, and would hold back later entries. |
| Several changes, such as additions, then routes, then removals | Not built. A crash would leave half a restore. |
| **The node that takes the request derives one change** | Chosen. It is staged, checked, audited, awaited and undone as any other. |

## Decisions

- **The difference comes from the undo builder.** It already orders swapped names, namesakes and merged patches. The backup's routes are
  translated to the running ids, and compared as if they were the routes before a change.
- **A removed user returns under its id.** With a new id, `--revive-removed-users` is impossible, because a certificate names the id, and
  recordings, schedules and SCIM records would need a link between ids. So an addition may state its id. The costs: the user's unused enrolment tokens
  must be dropped, and its badge serial must skip every earlier value, or a rollback of the control disks would match an old hash.
- **Every addition states its id,** also a new one. Lines and SCIM records can then refer to it. A concurrent addition makes the change fail, and
  the node derives it again, up to five times, each under a key of its own.
- **The cluster id is not enough to match by id.** After a rebuild from an older backup, or in a copy of the cluster, the same id can be two
  people, and the restore would hand one person's headset to the other. Only the ids that the last common revision of the two audit logs had assigned are shared.
  Later entities are matched by number or name, and keep only ids that this cluster has never assigned. A first version matched by name throughout
  unless the backup was an ancestor; two renames then gave one person's headset to another.
- **Credentials come from the audit log, never from the backup.** A revival replays the log since the backup, and takes each user's headsets at
  the removal. A mistaken restore is a removal like any other, so there is no limit on mistakes and no copy of displaced state.
- **Schedules stay.** The old rule, "the backup's, unless cancelled since", needed a record of every cancellation, and had two open bugs. A cluster
  with no users still takes the backup's accounts, schedules and webhooks: that is the only way back if the CA's key is lost.
- **History is not imported.** Another cluster's audit log, emergencies and roll calls hold its ids. `--restore-disk` keeps them.
- **Only a recovery starts a lineage.** The manual used to ask for `ctl restore` after a rebuild in which the relays had lost their disks too, to get
  one. The verification now starts it. Starting one after every `--restore-disk` is simpler, but costs a gap where the relays prove that none is needed.

The old merge is in `state/replay/restore/`, because released logs hold such entries. Their sentences are parsed once, when a released checkpoint is decoded.

## Cost

`tools/control_benchmark.py --steps restore` moves 90,000 users back, returns 9,000, and reverts a rename, a removal and a patch of channels, while another client mutes.
These are single runs with all 13 nodes on three shared cores, and 0.3.0 in the dev profile.

| | Restore | Slowest mute |
| --- | --- | --- |
| 0.2.1 | 4.2 s | 3.5 s |
| One staged change | 9.7 and 10.4 s | 0.63 and 0.68 s |

The restore itself is slower: one node derives and tries the change, and every node then prepares it. Patches had to become preparable, or one of them made the whole restore
hold the log. Preparing the inverse with any edit of channels was wrong at seed 178: a swap of two names has a temporary name, which derives from the hash at the commit.

## Limits

A change has at most 500,000 operations, so a backup of 200,000 users with three channels each does not fit into an empty cluster. It is refused
whole, and `--restore-disk` takes it.

## How it was checked

`state/restore/tests.rs` draws 600 pairs of routes from five names and seven numbers, with guests, lines, devices and patches, and restores an ancestor, a
divergent backup or a foreign one. The result must equal the backup by name, and enrol no headset. `changes/random-faults` restores under faults while
everyone talks; it no longer has to select the talk channel again afterwards. A staged restore must equal an unstaged one; both properties held on 15,000 seeds.

`failover/isolated-dispatcher-loses-local-voice --case restore` used to fail only under load. Pausing each process in turn found the cause: a stall of the isolated
relay for 0.6 s made the headsets fall back, fetch the new lineage, and stay silent behind that relay (3 of 3 runs of 0.2.1; none of 21 with a shorter or another pause). The case now has that stall.
With 30 runs at once on three cores, 1 of 360 still lost 3 s, with no cue; passing runs had up to eight gaps of under 0.2 s from lack of CPU time, which is its likely cause.
