# A restored user's removal could not be undone

**Found by** an independent test of the preceding fix. The user never had a badge.
Another test found that `explain` treated such a user as a badge holder.

**Cause.** The restore raised each returning user's badge serial, which undo takes for a badge.

**Fix.** It raises only a serial that is not zero.

**Test.** `the_removal_of_a_restored_user_with_no_badge_can_be_undone`.
