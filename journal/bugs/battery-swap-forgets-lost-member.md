# A member who was lost during a battery swap gave no alarm

**Found by** an independent test of the core.

**Symptom.** Anna powered off in order, Ben was cut off, and she restarted and talked with no member alarm. After a crash she got it.

**Cause.** A power-off stores no healthy members, because they may leave in order meanwhile.

**Fix.** It stores them in a separate optional field. The next start expects those whom the relay reports as lost.

**Cost and limits.** One more write at that start. The loss must be under 5 minutes old.

**Tests.** `a_member_who_is_lost_during_a_battery_swap_alarms_once_the_headset_is_back` in `crates/headset/tests/engine/supervision.rs`.
