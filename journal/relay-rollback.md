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
