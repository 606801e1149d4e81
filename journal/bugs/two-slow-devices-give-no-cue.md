# A microphone and an earpiece that were too slow only together gave no cue

**Found by** an independent test of the clients.

**Symptom.** With 150 ms at the talker and 130 ms at the listener, every frame expired, and neither was told.

**Cause.** Each device was judged alone; see [output-latency-silences-without-cue](output-latency-silences-without-cue.md).

**Fix.** A listener with an earpiece of over 40 ms sends `NotForwarded` for frames of an inaudible talker that arrive with no time
left to play. Its earpiece still counts as working, so its lifts get no alarm.

**Cost and limits.** One such listener gives the talker the cue, although the others hear the speech.

**Tests.** `a_talker_is_told_when_both_devices_together_are_too_slow` in `crates/headset/tests/engine/playout.rs`.
