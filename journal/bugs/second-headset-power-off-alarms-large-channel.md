# Above 32 headsets, the power-off of a talker's idle headset sounded the alarm

- **Found by:** an independent test of the supervision fixes, on real processes. No release had the bug.
- **Symptom:** The member alarm repeated for a talker who was still heard.
- **Cause:** A departure's record was applied to the user, whichever stream it named.
- **Fix:** For a user with several headsets, the record ends only the burst of its own stream. The user remains a speaker until a report
  shows the absence.
- **Failed attempts:** None.
- **Cost:** That of [the hidden failure](departure-hides-crash-in-large-channel.md).
- **Test:** `crates/headset/tests/engine/supervision.rs`:
  `a_power_off_of_one_of_two_headsets_over_the_limit_alarms_only_if_it_cuts_a_burst`.
