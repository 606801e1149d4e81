# After an upgrade, a schedule skipped a channel that was added again

- **Found by:** an independent test of upgrades.
- **Symptom:** Under 0.2.0, a scheduled roster's channel was removed, and then restored by an undo or replaced by an earlier
  schedule. After the upgrade, the run skipped its rows as removed.
- **Cause:** Following names through the audit log replaced the fallback to a channel of the same name, but needs a
  revision, which 0.2.0 did not store.
- **Fix:** Schedules and held-back operations without a revision keep the fallback. It excludes a channel whose id shows
  that it existed at the submission.
- **Cost and limits:** As under 0.2.0, such a schedule follows any newer channel that has the removed one's name.
- **Tests:** `schedule_of_the_previous_release_follows_a_channel_that_was_added_again` in
  `crates/control-server/src/scheduler/tests.rs`.
