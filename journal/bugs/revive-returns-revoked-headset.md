# Reviving a removed user brought back a revoked headset

**Found by** an independent test of backup and restore. After a revocation, a removal and `restore --revive-removed-users`, the
stolen headset talked.

**Cause.** A removed user got all of the backup's headsets.

**Fix.** The restore replays the audit log from the backup, and gives each removed user the headsets of the time of removal. A
user whose removal is not in the log gets none.

Tombstones were considered. They would not cover removals under the previous release.

**Cost.** With that option, the restore takes time in proportion to the changes since the backup.

**Test.** `a_revived_user_has_the_headsets_and_badge_of_the_time_of_removal` in `crates/control/src/state/restore_tests.rs`.
