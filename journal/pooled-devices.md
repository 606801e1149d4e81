# Pooled devices

## Problem

A port has about 3,000 headsets for 9,000 people. A certificate named a user, so each handover needed an enrolment and a revocation.

## What a certificate names

| Option | Cost | Result |
| --- | --- | --- |
| A new certificate identity and a new entity, `Device` | A second path through enrolment tokens, renewal, CA rotation, revocation, alerts and the content hash | Rejected on reading; not built |
| A sign-in adds the device's headset id to its holder | The effect tracker needs no change. But a revoked personal certificate with that id would work again, and `user revoke` would revoke the rack's device | Rejected |
| A device is a user of kind `Device`, with a `holder` | Lists, rosters and the board must omit devices, and labels share the users' namespace | Chosen |

A device with no holder is then an ordinary user with no channels, so it connects, has a view and raises alerts with no new code. A device with
a holder has the holder's view. A sign-in or sign-out raises `changed_at` of both, so the view's version never falls when the view changes owner.
Browser users are a third kind, for the same reason.

Relays report the certificate, not the holder. "In effect" needs that: it waits for the *device* to confirm, whoever its relay believes holds it.

## Delayed sign-ins

A request can wait on a headset that is out of reach, or in the connection of a relay that is cut off. If it applied late, it would sign its user
out of the device that they have taken since. Three checks cover the places where it can wait:

- The headset sends the version of its last change of holder.
- The relay adds its own version, which is compared with the user's last sign-in or sign-out.
- The request's age is compared with the time of that sign-in. The headset's view cannot serve here: its version is that of its own last change, which may be days old.

We first meant to compare the user's `changed_at`. At a shift change, the roster moves the same people who are signing in, so that would refuse sign-ins
for no gain. The reverse holds too: sign-ins and calls raise `changed_at`, and made a dispatcher's edit, and the undo of a mute, conflict. `User::edited_at` hides them from those checks.

## Badges

Routes reach every relay's disk, and badge values are short, so their hashes stay in the control state. The routes hold only a counter of each user's badge changes.
A hash is valid only with its counter, so a rollback of every control disk cannot revive a lost badge; it loses the new one instead.

The hash is an HMAC whose key is in the state. A key outside backups would be stronger, but the only such secret is the CA's key, which rotates, and the badges cannot be hashed again.
A slow hash would have to run on the Raft thread, and buys little against 32 bits.

## Cost

With 9,000 users and 3,000 devices, 50 headset processes made 2,000 sign-ins in 90 s, with no speech, on one shared machine. In that one run, all applied, and the time from
the badge to the new view was 8.8 ms (median), 11.8 ms (p99) and 36 ms (maximum). Each control node used 0.17 cores. So sign-ins are not batched, and each has its own version.

## Restore

Restoring a backup's holders would give a worker the routes of whoever held the device last night. A restore keeps the running holders and badges, as it does headsets.

## Assignment without a badge

`device assign` is the sign-in's own operation, made public. The device already took a holder whom none of its requests explains as an operator's choice. Two things were missing:

- The check of a dispatcher's sites covered the user, but took the device for a side effect.
- A badge that timed out before its commit still counted as unresolved, so the next assignment left the device locked. Such a request never applies, and now counts as refused.

After a commit whose reply was lost, the device still cannot tell who signed it in, and stays locked until the next badge or assignment. The list shows that.
