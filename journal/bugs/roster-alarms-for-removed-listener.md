# A shift change alarmed the new speaker for the listener whom it removed

**Found by** an independent test of [the fix that caused it](new-speaker-misses-lost-listener.md).

**Symptom.** One change removed a lost listener and gave another the speak right. The new speaker got one member alarm.

**Cause.** The view precedes the report that omits the member.

**Fix.** A new speaker's alarm for a member who was already silent waits 500 ms.

**Cost and limits.** After an unmute, that alarm is 500 ms later too.

**Tests.** `a_new_speaker_has_no_alarm_for_a_lost_listener_whom_the_same_change_removes`, which failed before.
