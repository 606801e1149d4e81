# A mute is never in effect for a dispatcher who powered off at a cut-off site

**Found by** an independent test of [the fix that caused it](discovery-makes-join-in-effect.md).

**Symptom.** A dispatcher's headset started at a cut-off site, and powered off in order before the line returned. `mute --wait` then exited with 5.

**Cause.** Control nodes saw only her discovery sessions, as those of a headset that fell silent, and never her close.

**Fix.** Open; none was built. Clearing that state at a discovery's close would hide a headset that still runs. The earlier fix stays, because this errs towards "not in effect".

**Tests.** The expected failure `changes/discovery-leaves-headset-running`.
