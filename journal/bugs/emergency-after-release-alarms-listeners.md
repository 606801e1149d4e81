# An emergency just after a release gave a false member alarm

**Found by** a review of [emergency-cuts-priority-lift](emergency-cuts-priority-lift.md).

**Symptom.** A signaller released the talk button, and pressed the emergency button 0.1 s later. Listeners outside the crew got
the member alarm.

**Cause.** Any burst that ended within 300 ms before the emergency's first frame counted as cut.

**Fix.** The transmitter names the burst that the open microphone ends, if there is one.

**Cost and limits.** None.

**Tests.** `an_emergency_just_after_a_release_gives_no_member_alarm` in `crates/headset/tests/engine/supervision.rs`.
