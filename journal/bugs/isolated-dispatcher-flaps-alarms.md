# A dispatcher behind an isolated relay counted as a listener for 1 s in every 5

**Found by** an independent test of the fix of [isolated-dispatcher-misses-emergency](isolated-dispatcher-misses-emergency.md), which caused it.

**Symptom.** She heard nothing, but her talkers' partition alarm cleared every 5 s, some bursts had no cue, and acknowledged alarms returned.

**Cause.** Her poll of the other site was an ordinary session, which counted for presence and supervision. A sender's offers did the same.

**Fix.** `Attach` marks the session of a discovery. It counts as unreachable until it becomes the primary, and carries no supervision records until it has a role.

**Cost and limits.** One optional field. A relay of 0.2.0 still counts such a session as present.

**Tests.** `alarms/isolated-dispatcher-flaps-alarms` in `testing/processes`.
