# A schedule applied operations ahead of held-back ones

- **Found by:** an independent test of the control API.
- **Symptom:** A batch replaced a safety-critical channel in use, and joined the next crew. The replacement was held
  back, so that crew joined the running lift; the confirmation then left the new channel empty.
- **Cause:** An operation counted as dependent only if it failed without the held-back ones.
- **Fix:** `DeferredOperations` also holds an operation that uses an entity or name which a held-back one renames or
  removes, sets the same membership, mute, patch or settings, or removes what a held-back one uses. Held-back names
  follow renames by id. At the confirmation, the name of an entity that could not be added denotes nothing. A channel
  that an earlier schedule replaces means the new one in a later schedule.
- **Rejected:** Holding back everything after the first such operation would stop a whole shift change for one lift.
- **Cost:** More operations can wait for a confirmation. A later schedule's operations on a replacement that is still
  held back are skipped and listed.
- **Test:** `held_back_operations_keep_the_crew_and_then_give_the_result_of_the_batch`,
  `confirmation_joins_nobody_to_a_channel_that_took_the_name_of_a_held_back_one`,
  `batch_means_the_channel_with_which_an_earlier_schedule_replaces_one` in
  `crates/control-server/src/scheduler/tests.rs`.
