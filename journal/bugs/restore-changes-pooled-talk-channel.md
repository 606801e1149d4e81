# A restore changed a pooled device's talk channel

**Found by** an independent test of the clients. Speech went to the holder's other crew, with no cue.

**Cause.** The restore raised the holding's version, so the headset reset its selection as at a sign-in.

**Fix.** See [restore-locks-pooled-devices](restore-locks-pooled-devices.md).

**Test.** `a_restore_changes_the_version_of_a_holding_only_if_it_ends_the_holding` in `crates/control/src/state/restore_tests.rs`.
