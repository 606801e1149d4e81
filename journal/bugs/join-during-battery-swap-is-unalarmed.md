# A headset is not warned of a lost member who joined during its restart

**Found by** an independent test of the fix of [battery-swap-forgets-lost-member](battery-swap-forgets-lost-member.md).

**Symptom.** A worker who was cut off was moved into a lift during Anna's battery swap. The others got the member alarm, and she did not.

**Cause.** The first report after a start counts only the lost members whom the headset had before.

**Fix.** None was built. Counting each lost member would repeat acknowledged alarms, and alarm a new shift for each pulled battery of the last one.
Storing the channel's whole member list, and counting the lost members who are not in it, could decide it.

**Cost and limits.** The rest of the crew is warned.

**Tests.** `a_headset_is_warned_of_a_lost_member_who_joined_during_its_restart` is an expected failure in `crates/headset/tests/engine/known_issues.rs`.
