# A bridge's lines

## Problem

A caller or a radio must hear and talk in a channel, with no change to relays. Callers must hear each other, be muted one by one, and appear by name in
the audit log and in recordings. A new call to a channel should need no control majority, and a bridge must not be able to act as a person.

## What a call is in the routes

| Option | Why not |
| --- | --- |
| One user for each line, one headset for each call | The gate never plays a user's own speech, so two callers would not hear each other. A mute would silence all of them |
| One user for each line, and the bridge mixes its callers | One name for all, no mute of one caller, and a second mixer |
| A new user for each call | Every call needs a majority, and a certificate; user ids are never reused, and tables are indexed by them |
| A pool that grows on demand | A burst of calls outruns it, and it needs the fixed pool below anyway for the time without a majority |
| **A fixed pool of users, the line's *slots*** | Chosen. An idle slot has no connection, so it costs one speaker entry in its channel's views, and lists omit it |

A slot is a person with the profile `Line`, which already keeps it off rosters and out of safety-critical channels. That check also covers the channel to which a slot
returns after its call; the first version missed this, and a patch made during a call would have made the call's end fail for ever.

Only two operations are new: `SetLine` and `SetLineCall`. Everything else in a line's changes is a rename, join, leave or unmute, derived by `line_changes.rs`. So name histories,
`explain`, exports and undo need no rule for lines. A call renames its slot, which puts the caller on every screen and into recordings. The name starts with the line's, never with the
caller's text. Settings live in the routes, not in the control state, so relays restore them after a rollback, and a slot's view carries its own rules.

## Certificates

A slot's headsets are exactly the bridges' node ids; the editor keeps that so, and refuses `AddHeadset`. Removing a bridge therefore revokes its headsets in the same change.
Any control node certifies a bridge's key for (slot, that bridge), and for no other user. The bridge stores the certificates, and fetches new ones with a new key whenever its own
certificate or the CA's rotation changes. They have no certificate record, as a browser's have none, so a rotation does not wait for them.

## Calls are reconciled, not requested

A bridge takes a call on its own authority. Four times a second, and at each change, it sends every control node its whole set of calls. The leader makes the routes match.
No request can be lost or repeated, a bridge that restarts reports an empty set, and a call that began without a majority gets its name when that returns.

- A report ends a call only if it is from a revision that has the call, so an overtaken report ends nothing.
- A drop is a flag on the call, which also takes the slot out of its channel: the gate cuts the caller at once, whatever the bridge does. An incoming call that the routes lack is
  recorded again, so it outlives a restore or a rollback. An outgoing one ends, because a bridge may not choose a call's channel.
- A dial names the bridge's run, so a restarted bridge does not dial again.
- A slot that still has an earlier caller's name is not reused, because recordings would attribute the speech wrongly.
- Two bridges start at different slots, and tell each other which are busy. If both still take one, the call that the routes do not record goes silent, and ends.
- A slot without a call refuses a mute and any change of its channels, which its next caller would inherit. Resetting it afterwards would undo an acknowledged change.
- A line with an emergency number has one more slot, `#0`, and that call is exempt from the bridge's `max_calls`. Borrowing another line's slot fails when all are full, and dropping a caller might drop the fire brigade.
- Bridges report their allowed prefixes, so a number that none can dial is refused, or is a problem in the status, before an emergency needs it.

The engine is driven directly. `HostedClient` would treat a line's digital silence as a dead microphone, and serializes each event to JSON.

## Radios

`half_duplex.rs` maps one 20 ms block of each input to one of each output, with no clock. Its property tests label every block, and check on random schedules that speech leaves exactly one
lead late, that each block is transmitted or its talker gets a cue, and that nothing from the radio returns to it.

The busy cue is mixed into the line's own speech. A cue that only the talker's headset plays would spare the other listeners two beeps, but needs a flag in every view, and released headsets would lack it.

**Loops.** Two bridges on one line are one user, whom the gate never plays to itself, through a patch either. Two *lines* on one radio network are the real risk: speech goes out on one and comes back
on the other, now as that line's own. An origin in the stamp cannot help, since it does not survive the air. So a radio ignores other radios, unless both name their networks and the
talker's network has no second line. Then speech can enter a network only through a line whose network leads to no further radio, or leave it only through the line that is deaf while it transmits.
The list of ignored talkers is part of the slot's user, and is computed in the change that adds a line, so no view has the new speaker without it.

See [the lease](radio-leases.md) for takeover.
