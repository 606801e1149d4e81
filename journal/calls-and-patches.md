# Calls and patches as routes

## Calls

A call is a channel with two speakers, so relays, the gate and the checkers need no second kind of audience.

It is not in `User::channels`. There, rosters would end it, undo would restore it, and it could become a crew for alerts. A 0.1.0 headset
could also select it by itself, and send a signaller's speech to the caller. In a field of its own, that headset never sees it. It computes its
view's version from the slices that it knows, so each edit of a call also raises `changed_at` of both parties.

Calls take ids from 2^30 up, which keeps channels' ids at one or two bytes in each frame.

Headsets end an idle call. If both are gone, the leader ends it after 90 s in which no relay reported speech on it.

## Patches

Only a burst that began under a patch may cross it.

| Option | Result |
| --- | --- |
| Join each member to the other channels, listen-only | Bursts in progress cross, supervision alarms at the patch's end, and rosters undo it |
| Renew each speak right when a patch starts | Cuts every burst on those channels |
| A patch version in each frame | A new frame format |
| The grant is the later of the speak right and the newest patch; a frame crosses a link if its grant is at least the link's version | Chosen. No new bytes in a frame, and no burst is cut |

Each pair of channels has its own version. With one per patch, adding a third channel would stop the bursts between the first two.

A 0.1.0 headset stamps its `speak_since` and nothing else. In the first version it heard a patch, and was never heard across it, with no sign of that. Now a view states the
user's own `speak_since` as the patch's version, and the true value in a new field. That headset ends its current burst with a cue when a patch starts, as at a move.
The version stays when the patch ends, so that the end cuts nothing.

The end of a patch raises `changed_at` of every member. A headset stores its view only then, and "in effect" depends on that while a relay is cut off.

## Calling dispatch

A worker does not know who is on duty, so `call-dispatch` names no one.

| Option | Result |
| --- | --- |
| The headset or its relay chooses | A view has no dispatchers, and a relay knows only its own sessions |
| The control node that takes the request logs one name | No new log entry. But of two simultaneous callers, one is refused as busy while another dispatcher is free |
| Ring every dispatcher | A call has two parties, and its callee hears it before answering. That is a channel |
| The control node logs up to 16 candidates, and the log takes the first who is free | Chosen. Presence is soft state, so it must not be read while an entry applies |

The candidates would get the caller's emergency, are not muted, and have a headset online with a working microphone and earpiece. One who answers an emergency comes last. The site's own come first, and take turns.
The headset names the callee who last failed to answer, so a second press escapes an empty desk. It does not move on by itself: the callee may be listening without having answered.

A call is a route, so it needs a majority. Without one it is refused in 3 s. The emergency, which needs none, is the way to reach a dispatcher then.
