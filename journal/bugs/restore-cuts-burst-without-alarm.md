# A restore cut every safety-critical burst with no alarm

- **Found by:** an independent test of voice on real processes.
- **Symptom:** A restore of the current routes ended a burst whose button was down. Its listeners got no cue.
- **Cause:** A burst continued only within one lineage. Listeners saw the same speak right and a record that said "not talking", as after a
  release.
- **Fix:** The burst continues in a new lineage if the right's id and the channel's name are unchanged. Otherwise it ends, and a listener
  alarms when a record ends a burst whose route is no longer valid. That includes a mute and an unmute that only the talker saw. A restore
  that makes the channel an ordinary one alarms too.
- **Failed attempts:** Comparing ids alone was rejected: in another cluster's backup they can belong to another crew.
- **Cost:** A release whose last frame is in flight at the change of lineage can sound the alarm.
- **Tests:** `crates/headset/tests/engine/supervision.rs`: `a_burst_continues_across_a_restore_of_the_same_right`,
  `a_restore_that_ends_a_burst_sounds_the_alarm`.
