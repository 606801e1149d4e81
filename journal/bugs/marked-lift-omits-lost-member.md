# Marking a channel as safety-critical gave no alarm for its lost member

**Found by** an independent test of the latest fixes.

**Symptom.** A member was cut off 4 s before the change. The crew got no alarm, although a later joiner did.

**Cause.** The retained report of the ordinary channel, which lists no members, counted as the first one after the join.

**Fix.** Only a report with a revision does.

**Cost and limits.** None.

**Tests.** `marking_a_channel_as_safety_critical_alarms_for_its_lost_member` in `crates/headset/tests/engine/supervision.rs`.
