# A scheduled batch lost track of a user

- **Found by:** an independent test of the control API.
- **Symptom:** A batch failed as a whole if a user that an earlier schedule created was renamed or removed, or if the
  batch added a namesake before it used a number. If another person took the name, that person was moved.
- **Cause:** Only names that existed at the submission were bound. Ids became names as of the start of the batch. A
  removed channel stood for any channel that had its name at the run.
- **Fix:** A schedule stores its revision, and `bind_later_names` finds in the audit log the first entity that got each
  unbound name. `NameTranslator` follows the batch's own additions and renames. Operations on a removed channel, or on a
  missing user, are skipped and listed.
- **Rejected:** Skipping each name that is missing at the run would not follow the rename, nor notice that another
  person has the name.
- **Cost:** A channel that is removed and added again by hand no longer takes over pending schedules. A schedule of
  release 0.2.0 has no revision, so its unbound names are still resolved at the run.
- **Test:** `batch_follows_a_user_that_an_earlier_schedule_creates`,
  `batch_keeps_a_number_unambiguous_after_it_adds_a_namesake`,
  `batch_skips_a_removed_channel_whose_name_has_passed_to_another` in `crates/control-server/src/scheduler/tests.rs`.
