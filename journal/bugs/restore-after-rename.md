# A restore revoked a renamed user's headset and badge

**Found by** an independent test of backup and restore. A user who was renamed or renumbered after the backup lost the newer
headset, the badge and the device.

**Cause.** The merge identified users by name or number, which are editable.

**Fix.** `State::descends_from` looks for the backup's revision and hash in the audit log. If the log no longer reaches it, the
same lineage and a shared token or node key prove it. Users of such a backup are matched by id.

Comparing the CA was rejected: after the restore of another cluster's backup, or a forced recovery that lost users, one cluster
has given an id to two people. Names still decide for any other backup, which includes an own one of an earlier lineage that the
audit log no longer has.

**Test.** `a_restore_keeps_the_headset_badge_and_device_of_a_renamed_user` in `crates/control/src/state/restore_tests.rs`.
