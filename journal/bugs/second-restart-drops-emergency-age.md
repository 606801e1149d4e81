# A second restart dropped the running age of an undelivered emergency

**Found by** an independent test of the fix of [restart-drops-running-age-of-emergency](restart-drops-running-age-of-emergency.md).

**Symptom.** After a press out of reach, a restart, 20 s of running and another restart, the emergency was recorded 20 s late.

**Cause.** A restored alert had no timer until a relay attached, so its age was not stored.

**Fix.** Its offers begin 1 s after the start.

**Cost and limits.** Each restart still loses the time while off, and up to 1 s before.

**Tests.** `a_second_restart_keeps_the_age_of_an_undelivered_emergency` in `crates/headset/tests/engine/emergency_voice.rs`.
