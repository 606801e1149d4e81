# A restore ran a cancelled schedule after every user was removed

**Found by** an independent test of the operator's tools. The schedule muted a user.

**Cause.** A cluster with no users counted as a new one.

**Fix.** A cluster that descends from the backup, and shares a token or node key with it, is never new.

**Test.** `a_cluster_whose_users_were_all_removed_keeps_its_cancellations` in `crates/control/src/state/restore_tests.rs`.
