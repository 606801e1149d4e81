# Replaying log entries of earlier releases

## Problem

A control node replays its log after each start, and the routes that an entry produced are signed and hash-chained. So every fix to how
a request applies was gated on the entry's `rules_version`: 66 comparisons in 12 files, 15 of them in the 181 lines of the restore.
Most said only `has_version_3_rules()`, so a reader could not tell today's behaviour from history.

## Options

| Option | Verdict |
| --- | --- |
| Upgrade only at a checkpoint, as TigerBeetle does, and delete the old rules | Not built. Released nodes checkpoint only after 8 MiB of log, so their disks hold unapplied entries. |
| A frozen copy of the whole evaluator | Not built. It is the whole `state` module, and most commands never changed. |
| Only name each comparison | Not built. The restore and the change path would still interleave two behaviours. |
| Three mechanisms in `state/replay/` | Chosen. |

1. Fields that old rules did not read are removed from the request once, before it applies.
2. The change and the restore, where the versions differ most, have their own old functions. They share steps with the current ones.
3. Each small difference inside shared code is a named `Rule`, with its first version in one table. These conditions remain at their call sites.

The two flags in `Delta` stay: relays of 0.2.1 read them, and stored deltas have them. Only the replay can clear them.

## How it was checked

- A temporary hook applied the first 150 requests of each control test under each of the rules versions 0 to 3, before and after
  the change, and compared digests of the resulting state and result. All 7,116 distinct cases were equal, 264 of them restores.
- `fixtures/0.2.0.zip` and `0.2.1.zip` in control-server hold a real log, and a backup that the same binary took at its end. The
  replayed state must equal the backup.

## What was deleted with it

Control nodes used to write the older rules until every peer reported the newer ones. Rolling upgrades now start from 0.2.1, which has
version 3, so that negotiation is gone. Heartbeats still carry `rules_version`: the next version needs the negotiation again.
