# A joiner was not warned of a member who was lost before the join

**Found by** a review of the fix of [lossy-power-off-alarms-at-join](lossy-power-off-alarms-at-join.md), and an independent test of the core.

**Symptom.** A worker who was cut off was put into a lift one version before the others, or as a listener. Nobody got the member alarm.

**Cause.** A relay could not tell a loss of contact from a power-off whose close was lost, so a joiner expected only the speakers who
joined with it.

**Fix.** A headset announces its power-off on each safety-critical channel until three pings are answered, and that record reaches both of
its relays. Each now notes it, and does not count the silence that follows as a loss. A joiner expects each lost member again.

**Cost and limits.** A member whose battery was pulled in the last 5 minutes alarms each joiner. The limits of
[member-cut-off-before-join](member-cut-off-before-join.md) remain. A headset that starts, or signs in, as a member is no joiner, [except towards its former crew](battery-swap-forgets-lost-member.md): the previous
shift is usually off then.

**Tests.** `a_joiner_is_warned_of_an_earlier_member_only_if_that_one_announced_no_power_off` and
`a_lift_that_is_assembled_around_a_lost_member_alarms` in `crates/headset/tests/engine/supervision.rs`.
