# A restart dropped the whole age of an undelivered emergency

**Found by** an independent test of the core.

**Symptom.** An emergency was pressed out of reach, and the headset restarted 20 s later. It was recorded 19 s late.

**Cause.** The alert was stored only when it changed, so its stored age stayed 0.

**Fix.** It is stored with each offer, until a relay has it.

**Cost and limits.** A write each second meanwhile. The time while off, and up to 1 s before, is still lost.

**Tests.** `a_restart_keeps_the_age_of_an_undelivered_emergency` in `crates/headset/tests/engine/emergency_voice.rs`.
