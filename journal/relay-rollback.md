# A relay that restarts behind its headsets

## Problem

A relay applies a revision after 25 ms even if its disk is slower. After a power cut it may hold older routes than its headsets. With no control
majority, it then forwarded a moved user's old channel, which the headset's gate refused, and not the new one. Nothing sounded an alarm.

## Options

| Option | Verdict |
| --- | --- |
| Apply only what is synced | A slow disk would delay a mute, and an old disk would still roll back |
| Believe the channels that a headset claims | Any headset could listen to any channel |
| A Merkle proof under the control group's signature | No relay could misstate it, but a leaf holds 15 other users, and the path is about 2 KB. Not built |
| **The relay signs the user's own rights** | Chosen. One signature for each change to that user |

A statement overrides one user in a copy of the snapshot that is used only for forwarding. Views, the disk and peers' catch-up use the
verified snapshot. Peers get the statement too, because the talker's relay must know the listener's channel, and the listener's relay the talker's right.

A relay that misstates rights cannot make a headset play anything, but could withhold speech. So statements count only while a relay is recovering
or reaches no control majority.

The first version put the statement, with its certificate, into every `Attach`. Now a relay asks for it when it finds itself behind, so an ordinary
attachment carries nothing more. A headset that was enrolled after the relay's revision waits one round trip. Statements omit channel and speaker
names, because 256 channels would otherwise exceed a headset's 16 KiB message.

## Result

On-time share of `relay-rollback` from 13 s to 40 s, when the control nodes return:

| | Before | After |
| --- | --- | --- |
| Simulated | 19.5% (one seed) | 100% (four seeds), and already from 11 s |
| Real processes, with a stale disk in place of the slow one; one run each on a busy machine, both marked invalid | 19.6% | 100% |

A headset that restarts too has no view, and a recovering relay still refuses it. Its stored view could predate other users' mutes.

## Waiting for evidence

A recovering relay forwarded at once, and became current from the first current node that it heard. Random seeds showed four flaws.

| Flaw | Seeds | Change |
| --- | --- | --- |
| Headsets reattach sooner than a paused or partitioned node answers | 14986 | It forwards no channel for 1.5 s, or 5 s if it knows that routes are missing. Headsets attach meanwhile, so alerts pass and statements arrive |
| The first control node to answer lagged | 14402, 47723 | It needs a current peer, or the newest revision of a control majority. A minority counts only after that wait |
| A recovering control node held the revision, and kept it to itself | 37455, 44607; `liveness` in 1679, 5487 and others | A signed revision is committed, so any node supplies it. The signature is now stored with the commit index, not after a quiet second, and a replay stops at it |
| After the wait, a lagging minority was believed, although refused headsets had shown newer views | 114735 | Such a view rules the minority out |

Refusing headsets during the wait was the alternative. Their backoff would have prolonged it, and emergencies would have waited too. The wait costs 1.5 s only when
no current peer and no majority answers, as in `relay-rollback`.

Two kinds of silence remain while a damaged majority waits for an operator. If only headsets still hold a revision, a listener that missed it cannot play a talker whom it
moved, because promise 2 forbids that. And a relay that restarts after a failed write of routes refuses restarted headsets, like a rebooted one. Counting it as current was
tempting, since it has each revision that it confirmed, but its disk may have been full for days. A failed write of alerts alone no longer has that effect (seed 29031).
