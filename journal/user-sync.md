# People from an HR export and from SCIM

## Problem

A port has 9,000 people who join, leave and change terminal, and will not keep a second list of them. In a buyer's trial, a roster could not load badges,
rename anyone or remove a leaver, and after the night roster each gang of 4 had 8 members.

## One planner, and no new operation

`SyncPlanner` turns "this person has these values" and "this person has left" into existing operations, in the order remove, number, rename, add, release
badges, assign badges. In that order any permutation of names and badges is valid in one change; a property test checks that on exports with shared names.
An HR export and a SCIM request differ only in how they find the person. So a sync works in a rolling upgrade, and undo, audit and restore needed no change.

A plain sync has no base version. Its operations name people as `Name (number)`, so a concurrent rename fails the whole change, and a concurrent mute or move
does not. With the state machine's own check, any mute of one of 90,000 people who get a badge would have been a conflict. A preview's version is
compared on the API node instead, on just the fields that a sync sets.

## Held-back leavers

| Option | Why not, or why |
| --- | --- |
| `--confirm` also removes them | A nightly job passes `--confirm` always, and would then cut a lift |
| Skip them, and report it | Nobody reads a nightly job's output, and a SCIM provider sends a deactivation once |
| A stored "leaving" mark, and a task that removes them when the channel is idle | New state, and a gang's channel may never be idle |
| **Schedule their removal for now** | The run holds it back, so the console already asks a dispatcher. A later sync supersedes it as a roster does a move |

The schedule is a second log entry. A retry with the sync's key adds it if it is missing. The leaver keeps the badge, which unlocks a pooled device after a battery swap.

## What a file may mean

- An empty badge or site keeps the value. Clearing it would remove each temporary badge overnight.
- An unknown status is an error. "Suspended" and "Pending" mean different things at different employers, and a wrong guess revokes headsets for good.
- A leaver is matched only by number. An export holds decades of former staff, and their names recur.
- A truncated file usually loses whole rows, which the 1% rule bounds. One that ends inside a row would assign half a badge, so it is refused.
- Of 51 variants of one export, as spreadsheets and editors save it, 38 gave the same plan, and 9 an error that names the row or the header. Three changed the data on
  purpose, and one differed only in the comparing script's locale.

An independent test found five faults in the first version, all in whom a row or a request denotes:

| Case | Before | Now |
| --- | --- | --- |
| A number has a terminated row, and an active one with another name | A rename, so the leaver's headset worked on as the new hire | A removal and an addition |
| The leaver has an open emergency | Cut off in the middle of it | Held back, also by the schedule's run |
| A terminated row has the name of someone with no number | Ignored in silence | A warning |
| First or last name is empty | Renamed to the other | Unchanged |
| SCIM deletes someone whom a file has added again | The person stayed | Removed, if number and name match |

A cut inside a file's last cell still passes: hand-written files lack a final line break too.

## Ending a shift

**Wrong guess.** The first `--replace` kept other sites' members in a channel that has no site, to protect a channel that terminals share. The random-fault model, written from
the feature's one-line description, reported that as a leak on seeds 1 and 2: its channels have no site, as any that `channel add` creates by default. The rule went.
A site's dispatcher still cannot touch other sites' people, and the preview lists everyone who leaves.

The user of a row that a schedule skips is not the previous shift. Otherwise removing one Listen channel would empty that user's gang membership too.

## SCIM

| Option | Result |
| --- | --- |
| No state: `userName` is the employee number, and an inactive user is gone | Providers use an e-mail address as `userName`, and read and reactivate a user after `active: false` |
| The attributes in the routes | Every relay would hold them |
| **A record beside the routes,** written in the same entry as the change | Chosen. It needs rules version 4 |

A record refers to its person by id, and falls back on the number, because an undo adds a removed person with a new id. Concurrent edits of one record conflict on its
serial, and the API node plans again.

`scim2-tester` 0.6.5 first passed 101 of 103 checks. It patches a whole extension and expects to read it back, which fails for a write-only attribute in one, so `badge` is a
top-level attribute. It fills `employeeNumber` with a 36-character UUID, which is no valid number here; such a value is stored, and not assigned. No real provider was run: the forms of
their patches in the tests, such as `"Replace"` with `"False"`, are from memory.

## Speed

The target is 3 s for 90,000 rows. These are the steps of `tools/people_benchmark.py`, but with one control node and one relay, in the dev profile, on two cores of a busy
machine; four runs each. They show where the time goes, and are no measure of the target.

| Step | Seconds | Slowest concurrent mute, one run |
| --- | --- | --- |
| No change | 0.84-0.93 | 0.18 |
| 0.5% each of hires, leavers, renames, moves and badges | 1.04-1.16 | 0.07 |
| All new, with badges | 2.9-3.05 | 1.3 |
| 25% of each change | 3.25-3.75 | 1.25 |
| `--replace`, 45,000 for 45,000 | 1.5-1.7 | |

Nearly all of it is one thread's CPU time, in turn on the API node and in the state machine. In a profile of the all-new sync, 41% was applying the operations, half of that
only to find clashing rows before the commit, and 11% was storing the badges. Parsing took 6%.

| Change | Gain |
| --- | --- |
| Search for repeated badges only if the records' difference has one | Its 7 to 9% of the profile |
| Free the plan after the answer | Its 2 to 4% |
| Omit the badges from the planner's check, and hash them on a second thread | Together, in two runs in turn: all new from 3.02 and 3.05 s to 2.98 and 2.71; 25% from 3.65 and 3.75 to 3.09 and 3.25 |
| Fold Latin-1 names from a table | 1.5% of all CPU time, within the noise; not kept |

Before that pair of changes, one run of the whole benchmark on a quiet machine took 3.08 s for all new, which misses the target, 2.98 s for 25%, and 0.91 s for 0.5%. It was not repeated.

What stands in the way: the planner applies the change once to name the rows that clash. Doing that only after a rejection would save about 0.6 s, but each node would
first try the invalid change. A sync is now [prepared ahead](large-changes.md#renames-removals-badges-and-enrolments); the mutes above predate that.
