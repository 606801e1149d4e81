# A member who was cut off before the join gave no alarm

**Found by** the simulator, under random faults.

**Symptom.** A dispatcher moved a worker who was out of coverage into a lift. The others heard silence, with no alarm.

**Cause.** Supervision started at the first contact.

**Fix.** A relay lists the members who fell silent there in the last 5 minutes without ending their sessions. When such a member
or the headset itself joins by a change, the headset expects a record from that member, and alarms 1.8 s later. On real processes,
a killed headset alarmed 4 s and 37 s later, and one that was stopped in order did not.

Rejected unbuilt: an alarm for each absent member would sound at most joins, because most users are off shift.

**Cost and limits.** A battery that is pulled within 5 minutes before a join alarms too. No alarm sounds for a member who is off,
was lost earlier, or joins a channel of over 32 headsets. The first two give the relays the same inputs as a member who is off shift, for whom an
alarm is false. A loss at another relay or site [now counts](third-relay-omits-lost-joiner.md).

**Tests.** `the_talker_is_warned_of_a_lift_member_who_was_cut_off_before_the_join` and
`a_joiner_alarms_the_lift_only_after_a_recent_loss_of_contact` in `crates/headset/tests/engine/supervision.rs`.
`the_talker_is_warned_of_a_joiner_who_was_cut_off_over_five_minutes_earlier` is an expected failure.
