# A restore unlocked a pooled device

**Found by** an independent test of the clients. A device that an unknown badge had locked spoke as its holder again.

**Cause.** The restore raised the holding's version, which the headset took for an operator's sign-in.

**Fix.** See [restore-locks-pooled-devices](restore-locks-pooled-devices.md).

**Test.** `a_restore_changes_the_version_of_a_holding_only_if_it_ends_the_holding` in `crates/control/src/state/restore_tests.rs`.
