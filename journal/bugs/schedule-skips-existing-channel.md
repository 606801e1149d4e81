# A schedule skipped rows whose channel and user existed

- **Found by:** an independent test of the fix of [schedule-loses-track-of-user](schedule-loses-track-of-user.md),
  which caused it.
- **Symptom:** A row was skipped after its channel's removal was undone, or if the earlier schedule that was to replace
  the channel was cancelled, repeated, or split in two.
- **Cause:** An undo adds the entity with a new id. A pending replacement erased the stored id, was found only within
  one batch, and was followed only once.
- **Fix:** An audit record stores `undone_version`, by which `NameBinding` follows an undone removal. A schedule keeps
  the id and lists the schedules that replace the name. It follows that many replacements, and skips the name only while
  the last one is held back or suspended.
- **Rejected:** Following any new entity of the same name would move another person. Comparing a change with the
  removal's inverse cannot tell an undo from the addition of a namesake.
- **Cost:** Two optional stored fields. An undo is followed only once all control nodes are upgraded, and not if its
  record was recovered from a relay. After a replacement is cancelled, one that is made by hand counts in its place.
- **Test:** `batch_follows_a_channel_through_each_undo_of_its_removal`,
  `batch_means_the_last_replacement_that_was_not_cancelled`, `reverted_change_does_not_affect_a_roster` in
  `crates/control-server/src/scheduler/tests.rs`.
