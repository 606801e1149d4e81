# Reviving a removed user brought back a replaced badge

**Found by** an independent test of backup and restore. The lost badge signed in, and its replacement did not.

**Cause.** A removal deleted the badge's record, so the backup's was used.

**Fix.** A removed user's record stays, and signs nobody in. A revived user gets it, or the backup's if the audit log shows no
later change of the badge.

**Cost.** One hash stays per removed user, until the badge is assigned again.

**Test.** `a_revived_user_has_the_headsets_and_badge_of_the_time_of_removal` in `crates/control/src/state/restore_tests.rs`.
