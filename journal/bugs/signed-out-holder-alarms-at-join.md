# A worker who had signed out in order alarmed the next joiner

**Found by** an independent test of the latest fixes.

**Symptom.** Her headset died, she worked on a pooled device, and signed out. A joiner of her lift then got the member alarm.

**Cause.** The fix of [member-cut-off-before-join](member-cut-off-before-join.md) still counted the dead headset.

**Fix.** A sign-out or an orderly end of a reachable session clears the user's loss of contact.

**Cost and limits.** None.

**Tests.** The case of this name.
