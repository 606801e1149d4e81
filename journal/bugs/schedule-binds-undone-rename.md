# An undone rename sent a scheduled roster to the wrong crew

- **Found by:** an independent test of the fix of [schedule-loses-track-of-user](schedule-loses-track-of-user.md),
  which caused it.
- **Symptom:** A roster was to create Night. Crane was renamed to Night, and that was undone. The roster joined its
  people to Crane. A user's rename, and a restore, had the same effect.
- **Cause:** The first entity that got an unbound name kept it, even if that change was reverted.
- **Fix:** `NameBinding` keeps the assignments of a name, and drops one that an undo, a restore or a rename reverts. In a
  roster, an entity that existed under another name at the submission is bound only while it has the listed name.
- **Rejected:** Ignoring all renames would lose a channel that an earlier schedule renames. Skipping the reverted audit
  records needs the backup's revision, which a restore does not store; the restored routes are compared instead.
- **Cost:** After a restore, a schedule with an unbound name replays the audit log when it is shown or run.
- **Test:** `reverted_change_does_not_affect_a_roster`,
  `roster_ignores_an_existing_channel_that_had_its_name_temporarily` in `crates/control-server/src/scheduler/tests.rs`.
