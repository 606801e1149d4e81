# A listener has no alarm for a speaker's replacement headset whose records never arrive

**Found by** an independent test of [the fix that caused it](new-speaker-misses-lost-listener.md).

**Symptom.** A speaker's headset died on another channel. He signed in on a device whose pings were dropped, and which was then cut off. Speakers got the alarm, and a listen-only member did not. In 1 of 10 runs the speaker had none either; that was not traced.

**Cause.** Listeners now keep the dead headset's entry, with another channel selected, so no entry is made for the returning user.

**Fix.** Open; none was built. The earlier fix stays, because its bug needed only one lost headset and a handover.

**Tests.** The expected failure `alarms/returned-speaker-without-records-has-no-alarm`.
