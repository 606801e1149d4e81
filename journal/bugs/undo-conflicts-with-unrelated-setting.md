# An undo conflicted with a change to another setting

- **Found by:** an independent test of the control API.
- **Symptom:** The undo of a channel's priority conflicted after its safety-critical flag was set. A user's settings had
  the same fault.
- **Cause:** The stored inverse restates all settings, so they were compared as one value.
- **Fix:** The undo omits the settings that its change left alone, and compares each by itself. Priority and evacuation,
  which imply each other, count as one. Two cases of `undo_reverts_a_change_unless_it_would_overwrite_a_later_one`
  expected this conflict, against the promise that an undo keeps unrelated changes. They now change the same setting
  again, or evacuation after priority.
- **Rejected:** A narrower stored inverse would not correct existing records.
- **Cost:** None.
- **Test:** `undo_of_a_setting_keeps_later_changes_to_other_settings` in `crates/quayvox/tests/ctl/routing.rs`.
