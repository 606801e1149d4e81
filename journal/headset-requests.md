# Requests from headsets, calls and the device lock

## Problem

Calls and sign-ins are routing changes that a headset starts. Each may be lost, repeated or applied late, while the user has already pressed the
button or handed the unit on.

## Transport

The headset repeats one request at a time to both relays, and refuses it after 3 s. Relays keep no state, and move to the next control node every 250 ms.
The nonce is the idempotency key.

- Parallel requests fail: a sign-out followed at once by a badge conflicts with itself. In a queue, each takes its base version from its predecessor's reply.
- A control node checks a request before the log, so that wrong badges cost no write. A lagging node would then reject what another accepts, so it
  rejects only after a read barrier. For the same reason, a rate limit is not a final answer.
- A refusal by timeout may still apply. The headset ends such a call when it appears, and stays locked for such a sign-in.

## The lock

| Rule | Result |
| --- | --- |
| Unlock at the next change of holder | A delayed sign-in of the previous person unlocks the unit for the next one |
| Unlock on the reply | The holder cannot undo a stranger's badge without a majority |
| **Unlock while the last badge's digest is that of the accepted sign-in, and the view has that sign-in's version** | Kept |

A change of holder with no unanswered sign-in comes from an operator, and unlocks too. The digest is salted PBKDF2 with only 256 iterations, because the
audio thread computes it. It keeps a badge out of plain sight, but someone with the state file can search a short number.

A locked unit sends the departure records of a power-off, and starts a new stream when it is unlocked, because members ignore a departed stream. A unit
that is signed out from elsewhere can send none, so the relay marks its last record as a departure, as for a revoked headset. That check at first
knew only personal headsets, so a pooled unit whose battery died counted as revoked, and its crew got a cue instead of the alarm.

## Idle calls

The first rule counted only frames that the voice detector took for speech. A test that held the button with a steady tone lost its call after 30 s, as a talker
in loud noise would. Counting every frame never ends a call with an open microphone. Now any sound counts in a burst's first minute, and only speech after that.

Only the headset that is in the call ends it. The same user's second headset does not hear the first, so it would end a long monologue.
