# Above 32 headsets, one of a user's headsets stood in for the other

**Found by** a review of the supervision fixes. A headset that failed while its user's other one ran caused no alarm. Powering the
last one off caused a false alarm if its close was lost.

**Cause.** Presence was by user, so headsets guessed from timing which headset an absence belonged to.

**Fix.** Relays' presence names each working headset by its device tag. `Reachability` lists the online and offline headsets of
users who have several, and a departure covers exactly its own headset.

**Cost.** About 8 more bytes for each headset in a presence message. Behind a relay of 0.2.0, only the user's absence shows, and
it always alarms, as in that release.

**Test.** `a_second_headset_does_not_stand_in_for_the_first_over_the_headset_limit` and
`a_user_who_powers_both_headsets_off_over_the_limit_causes_no_alarm` in `crates/headset/tests/engine/supervision.rs`.
