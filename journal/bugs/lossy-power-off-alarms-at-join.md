# An orderly power-off under loss alarmed the next joiner

**Found by** an independent test of the latest fixes.

**Symptom.** A lift's members powered off in order under 5% loss, and the next joiner got the member alarm.

**Cause.** After a lost close, the fix of [member-cut-off-before-join](member-cut-off-before-join.md) took the member for cut off.

**Fix.** A joiner expects only the lost speakers who joined with it or later.

**Cost and limits.** A joiner is not warned of an earlier member who is already lost; the rest of the crew is. A user whose close
was lost still alarms if moved into a lift within 5 minutes.

**Replaced** by the fix of [lost-joiner-is-unalarmed](lost-joiner-is-unalarmed.md), which removes the first limit. The second is [narrower](ordinary-power-off-alarms-joiner.md).

**Tests.** `a_power_off_whose_close_is_lost_does_not_alarm_a_later_joiner` in `crates/headset/tests/engine/supervision.rs`.
