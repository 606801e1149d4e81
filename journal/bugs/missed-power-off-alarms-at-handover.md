# A missed power-off gives a false alarm at a later handover

**Found by** an independent test of [the fix that caused it](new-speaker-misses-lost-listener.md).

**Symptom.** A listener powered off while the listen-only driver was out of coverage, and both relays restarted. When either got the speak right, the driver had the alarm.

**Cause.** Only a relay's memory replays a departure, so the driver takes the listener for lost. A speaker in that position had the alarm before.

**Fix.** Open; none was built. Keeping only the members whom a relay reports as lost would drop the true alarm after the same restarts. The earlier fix stays, because a missing alarm is worse than one that must be acknowledged.

**Tests.** The expected failure `a_power_off_that_was_missed_across_relay_restarts_does_not_alarm_a_new_speaker`.
