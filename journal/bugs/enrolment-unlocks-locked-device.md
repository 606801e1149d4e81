# A new enrolment unlocked a signed-out device

**Found by** an independent test of the clients. A unit that was signed out while out of range spoke as its last holder after a
new enrolment.

**Cause.** The holding outlived the unit's identity, and its lock.

**Fix.** See [spare-token-inherits-holder](spare-token-inherits-holder.md).

**Test.** `a_pooled_device_has_one_unit_which_starts_with_no_holder` in `crates/control/src/state/restore_tests.rs`.
