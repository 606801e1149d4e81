# Two restores bound a scheduled row to another user

**Found by** an independent test of [an earlier fix](restores-make-schedule-skip-user.md), which caused it.

**Symptom.** A roster was to create Cy. Dan was renamed Cy, which a restore reverted. After another rename and restore, the roster moved Dan.

**Cause.** The second restore took the reverted binding back, because Dan no longer had his earlier name.

**Fix.** Only the binding to a new entity can return, and not one from a rename.

**Cost and limits.** None.

**Test.** `later_restore_does_not_bind_a_row_to_a_user_whose_rename_was_reverted`.
