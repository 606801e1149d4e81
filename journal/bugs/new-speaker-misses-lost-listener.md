# A listen-only member who got the speak right had no alarm for a lost listener

**Found by** an independent check of clients' records against the promises.

**Symptom.** A lift's listener was lost, and the speak right then passed to another listener. The former speaker's alarm ended, and the new one talked with none. 0.2.0 does the same.

**Cause.** Only a headset with a speak right kept a silent listener. A lost listener who got the right also kept the role of its last record.

**Fix.** Every headset keeps each silent member who has not departed, and a lost member who gains the right counts as a speaker. An alarm still needs a speaker at one end.

**Cost and limits.** A new speaker gets one alarm for each member who was lost while it listened, however long ago.

**Tests.** `a_new_speak_right_of_either_end_alarms_for_a_listener_lost_before` in `crates/headset/tests/engine/supervision.rs`, which failed before.
