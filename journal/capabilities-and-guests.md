# Capabilities, and guests

## Problem

Four new clients arrived together: a worker's page, a guest, a bridge's line and an announcement. The one earlier variation, the console's
voice, was a `UserKind`, tested in 17 files. Four more kinds would each have needed a decision in each of those places. And a kind cannot
describe a page: one person has both a phone and a Linux headset, and a pooled phone has its holder's view.

## Where the limit is stored

Only the last option was built, so the table has no figures.

| Option | Result |
| --- | --- |
| A kind of user | Wrong for pages. A released headset also decodes an unknown kind as a person |
| A bit of the headset's id | Needs no storage, but released ids use all 32 bits |
| A field of the certificate | Survives everything, but every reader of an `Identity` changes, and the control group could not list it or check a join |
| A set of flags for each headset | 2^7 combinations to test, of which six have a use |
| **A stored profile, and one table from profile to capabilities** | A user has a profile, and each headset may have its own. Code tests capabilities |

A headset's profile is set in the version that enrols it, and never changes. A relay therefore reads it once, at the attach, and
a standard headset costs one comparison for each frame. What an admin allows is a flag of the *channel*, which the view already carries. An allowance for each headset would have needed
a path to a pooled device's own record, which its view lacks.

The gate is unchanged. It knows users, not headsets, so the talker's own relays drop the frame, where they also check its identity. They
drop a page's frame whose grant they do not know, instead of holding it: a held frame has lost its session. The first rule, "newer than the snapshot", would have silenced
pages on a cut-off relay that serves them by their stated rights.
The engine applies the same predicate to its own view, so that a burst ends with an error, and supervision calls the page a listener.

"Never in a safety-critical channel" is an invariant of the editor, checked after a join, a patch and a change of the flag. Rosters, undo, schedules and
prepared changes all go through the editor, so none has a check of its own. Evicting the guest instead was rejected: a patch would then have an effect that
its undo cannot revert.

## What remains of `UserKind::Browser`

Crews, evacuations, roll calls, rotation, enrolment and the inverse of a removal had begun to test for a browser, a line and an announcement each in its own way, within an
hour of those being added. They now read `is_staff`, `is_worn`, `hears_evacuations` and `is_enrollable`. That found three gaps: a rotation of the CA would have
waited for an announcement, an operator could enrol a headset as a line, and a guest counted as someone who hears a worker's emergency.
The other tests concern only consoles (their sessions, sites and shared selection), and a capability would only rename them.

## Guests

- **The name carries the mark.** `Bob (guest)` shows on released headsets, in recordings and in exports with no code there, and cannot collide with a staff list. A guest cannot be renamed.
- **One log entry** adds the user, the membership and the token, so no failure leaves a guest without a link.
- **Expiry is in the routes,** not in the certificate. A certificate is checked only at a handshake, so its expiry would not end an open session. Each relay compares the user's expiry with its
  wall clock once a second, and the leader removes the user by the cluster's time. A relay whose clock is behind serves a guest for that much longer only while no majority exists.
- **Expiry waits for danger.** Tried on a real page, the first rule cut a guest off in the middle of its own emergency, and before it could confirm an evacuation. The delay has a bound, so that a
  guest cannot keep access by raising emergencies. Its cost: with no majority, a guest who expired within that bound can attach again during an evacuation.
- **A restore** gives expiry 0 to each temporary user that the running cluster lacks. Without that, `--revive-removed-users` returned an ended guest's phone.
- **A guest's client is untrusted.** Reading each message that a headset can send showed that `OfferAlert` with another user's id raises an emergency in that name, and returns the name.
  Staff need that to carry their crew's alerts between relays; a guest is in no crew, so relays ignore it.
- **Redemption** needs a relay's certificate, and its token names no control node. Anyone on a guest network can cause it, so a rejection or a repetition writes nothing to the log. It is
  idempotent by public key, not by request, because a reloaded page signs a new request.

## Tests

- The checkers' model gives a page no speak right on a lift, and half of the simulated pages ignore their profile. Without the relays' check, 48 of the first 100 such seeds fail as `unrouted`.
- A test reads every endpoint from the router's OpenAPI document, and calls it with a worker's and a guest's certificate and token. Its first run on new endpoints found that a bridge's two parsed
  their bodies before they authenticated.
- A wrong guess: new operations passed the editor's tests, yet relays stayed at the old version, because the operation's tag was missing from prost's list of a oneof's tags. The editor's tests now
  encode and decode each change.
