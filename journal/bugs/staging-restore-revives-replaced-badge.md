# The repair after a staging copy's restore revives a replaced badge

**Found by** an independent test of [an earlier fix](advised-restore-revives-lost-badge.md).

**Symptom.** The mistaken backup came from a copy of this cluster. After the repair, a user who was removed before the mistake has her
replaced badge, if both restores had `--revive-removed-users`. A renamed user with no number has none.

**Cause.** The copy has the same badge key and users, so the repair takes its records for present ones.

**Failed attempt.** The repair kept a running record only if its user was edited after the mistaken restore. Both cases still failed, and
it was reverted. By reading, the copy's audit log contains the own backup, so the repair counts that as an ancestor and ignores the displaced
badges. Using them for every ancestor would let an old record override later changes; a version for each badge would allow it, and was not tried.

**Test.** The expected failure `a_repair_after_the_restore_of_a_staging_copy_revives_no_replaced_badge`.
