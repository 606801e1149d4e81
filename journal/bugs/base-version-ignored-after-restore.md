# `base_version` detected nothing after a restore

- **Found by:** an independent test of the control API.
- **Symptom:** An unmute with a version from before a restore overwrote a later mute.
- **Cause:** A restore reused version numbers, and a `base_version` at or above the current one was not checked.
- **Fix:** A restore now continues above both versions. `check_base_version` makes a version above the current one, or
  below the lineage's first, a conflict, both before the proposal and, from rules version 3, when the entry applies. An
  undo or effect query for a version of an earlier lineage is a conflict too.
- **Rejected:** A lineage in each precondition would not protect existing clients.
- **Cost:** A forced recovery that loses versions gives their numbers again, so such a number is a conflict only until
  the new lineage reaches it.
- **Test:** `versions_from_before_a_restore_or_above_the_current_one_are_conflicts` in
  `crates/quayvox/tests/ctl/identity.rs`.
