# A loss of contact outlives a return and a power-off that a partition hid

**Found by** an independent test of the fix of [third-relay-omits-lost-joiner](third-relay-omits-lost-joiner.md), which extended it to other sites.

**Symptom.** Workers were lost, returned behind a partition, and powered off in order. Moving them into a lift within 5 minutes of the loss gave a false
member alarm at the site that was cut off, in about half of the runs.

**Cause.** Only a presence that shows the user as reachable clears a loss. The complete presence of a new connection omits a detached user.

**Fix.** None was built. Dropping the losses at each complete presence would hide real ones, and a missing alarm is worse than a false one.
A complete presence that carries recent losses and closes, with their ages, could decide it.

**Cost and limits.** The crew acknowledges the alarm.

**Tests.** `a_return_and_a_power_off_behind_a_partition_do_not_alarm_at_a_later_join` is an expected failure in `crates/headset/tests/engine/known_issues.rs`.
