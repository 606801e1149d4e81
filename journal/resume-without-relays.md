# Resuming after a power cut while a relay is dead

## Problem

A rebooted control node cannot tell its disk from an older copy. So after a majority rebooted, the leader asked every enrolled relay for
newer routes before it gave out another version. One dead relay then blocked every mute until an operator ran `ctl recover --confirm`, and
among 1,000 relays one is always dead.

## Options

| Option | Result |
| --- | --- |
| Resume in the same lineage after a timeout | Refuted by the model in 2,909 states: the late relay holds another meaning of the next version, and its headsets would refuse a mute as stale |
| Acknowledge a change only once a quorum of relays has stored it, and wait for an intersecting quorum | Not built. It needs no lineage, but every change would wait for relays of other sites, and a site's outage could block all changes |
| A hardware counter that no disk copy carries | Not built. Virtual machines copy their TPM with the disk |
| Resume in the next lineage | Refuted in 4,726 states: a second rollback gives that lineage twice |
| **Resume in a lineage that is the Unix time, and let a late relay report what it discards** | Chosen |

The time is the median of the relays' clocks, since a power cut can reset one host's. The timeout is 24 s: relays that lost power with the
control nodes have that long to boot, and then no lineage starts.

Three conditions only reduce the chance of a loss, and the model does without them. Half of the relays must have answered. None of them may
have shown the disks to be old, by newer routes, rejections or administration records; and no voter's
database may have a new inode. Otherwise the group waits for all, as before.

The inode came last. With the first two alone, the process case `version-given-twice` would have lost its mute: it restores every
`data_dir` from a file copy, while the only relay with the mute is down. Applying a late relay's operations again was the other way out. It
was not built, because an old unmute or move could override a dispatcher's newer decision.

## What the model found

`resumption_model.rs` has three relays, three changes and three reboots onto any earlier copy of the disks.

The first relay reported its routes only if its revision was beyond the point at which the new lineage left its own. After 926,000 states the
checker lost a change silently: the disks return to a copy from a history that an earlier rollback abandoned, so the lineage includes the
relay's *version* with another change. The relay now also compares the digest of the request that produced that version.

The relay must find the loss, not the leader: a late relay can get the new lineage from a neighbour before it reaches any control node.

## Cost

Promise 1 has one more limit. If every control disk is an old block-level snapshot, and only the silent relays hold a change, that change is now lost and reported;
before, all changes waited for those relays. A new lineage also sends every relay a whole snapshot, and every headset a whole view.

A frame passes only in its own lineage. Only lifts continued a burst across that change, so the first run on two full access points played
4 to 37% for the next 6 s, until each talker had pressed again. Every burst whose right is unchanged now continues. What remains is one
gap while the views arrive: 180 ms at the median and 320 at most, or 78% on time for that second (`one-dispatch-change`, seed 1).

## An independent test

It looked for ways to make the group resume although something had shown the disks to be old, and so to lose the late relay's change. There were three; the second was found by reading, and the others were reproduced.

| Case | Cause | Fix |
| --- | --- | --- |
| A running relay was ahead, and the leader then changed or restarted | Only that leader's memory had the sign. The adoption had removed the evidence | Each voter stores the sign, and its heartbeats pass it on, until the group resumes |
| A `data_dir` was a copy, and its node restarted during the wait | The node records its new inode once it is current, which is before the relays have answered | The same |
| A headset that had the change attached to a running relay | Nothing read its revision | The leader does not resume while a headset's view is ahead of the log |

A headset's report is unsigned. A false one can only make the group wait for the missing relay or an operator, as 0.2.1 always did.

## Why the limit stays

A change that only absent nodes hold leaves the running ones exactly as a power cut just before it would. So no rule can resume after that cut and also keep the change, unless an acknowledgement waits for
half of the relays, which the first table rejects.

Applying the late relay's changes again would not remove the limit either:

- The change would get a second version, and would be missing in between, for as long as the relay is down. Promise 1 allows neither.
- Both histories allocate ids from one counter, so the lost history's user 41 may be someone else in the new one. Its enrolments, badges and schedules cannot be merged by id, nor safely by name.
- Where both have changed a user, one must lose. Where only the lost one has, a mute or a move would arrive hours late and unannounced, perhaps in a lift.
- A relay keeps only its last deltas, and its report is unsigned. It would have to keep the whole discarded snapshot to prove anything.

The report therefore stays, and a dispatcher decides. It now also says when a lost version may have been a revocation, which a relay cannot read. Merging only revocations from a signed discarded snapshot would be
safe, since they are permanent and conflict with nothing; it is not built.
