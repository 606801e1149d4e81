# A pooled device that was lost just after a handover did not count as lost

**Found by** an independent test of the fix of [lost-joiner-is-unalarmed](lost-joiner-is-unalarmed.md), which caused it.

**Symptom.** Ben took Anna's device, was cut off 5 s later, and was moved into a lift. It had no alarm.

**Cause.** Anna's departure stayed on the session for 10 s, and made his silence look planned.

**Fix.** A change of the session's user clears it, and it lasts 5 s.

**Cost and limits.** A loss within 5 s of a lock that the same holder undoes is not counted at a join.

**Tests.** `a_holder_who_is_lost_just_after_a_handover_alarms_the_lift_that_he_joins` in `crates/headset/tests/engine/pooled_devices.rs`.
