# Each unmute alarmed again for a speaker's replaced headset

**Found by** an independent test of [the fix that caused it](second-headset-hides-lost-headset.md).

**Symptom.** A speaker's headset died, he signed in on another, and a listener acknowledged the alarm. It returned at each unmute or handover to him.

**Cause.** The dead headset's entry stayed while its user was present, and became a speaker again with him.

**Fix.** An acknowledged, silent entry leaves when its user loses the right, if another of his headsets is online.

**Cost and limits.** If both the replacement and the handover fall within a listener's own outage, that listener gets one false alarm.

**Tests.** `an_unmute_does_not_repeat_the_acknowledged_alarm_for_a_speakers_replaced_headset`, which failed before.
