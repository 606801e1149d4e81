# Above 32 headsets, a power-off hid the failure of the user's other headset

- **Found by:** an independent test of the supervision fixes, on real processes. No release had the bug.
- **Symptom:** A driver powered one headset off, and the other crashed 1 s later. The talker got no alarm.
- **Cause:** Relays report presence by user, and one headset's departure marked any absence of its user as planned for 4 s.
- **Fix:** `Reachability::multi_headset_members` names the users with several headsets. Their absence is planned only if it is reported
  within 500 ms of the departure. An orderly exit closes its connections at once, whereas a failure needs the presence timeout of 1.2 s.
- **Failed attempts:** None.
- **Cost:** One optional field. If such a user's last headset powers off, and its close is lost or late, the crew gets a false alarm.
- **Replaced by:** [presence for each headset](second-headset-hides-failure-in-large-channel.md), which has no such cost.
- **Test:** `crates/headset/tests/engine/supervision.rs`:
  `a_power_off_over_the_headset_limit_does_not_hide_the_failure_of_the_users_other_headset`.
