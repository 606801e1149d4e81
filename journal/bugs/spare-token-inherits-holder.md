# A second unit started as a pooled device's holder

**Found by** an independent test of the clients. A unit enrolled with a spare token spoke as the holder, with no badge.

**Cause.** Each of a device's headsets acts as its holder, and a device could have several.

**Fix.** Enrolling a device revokes its earlier unit and its other unused tokens, and signs out that unit's holder, in one
version.

Only signing out was rejected: the next badge on one unit would unlock the other. Only replacing the unit was too: a forgotten
token would cut off a working crew member.

A device that got two units before the upgrade keeps both until it is revoked or enrolled again.

**Test.** `a_pooled_device_has_one_unit_which_starts_with_no_holder` in `crates/control/src/state/restore_tests.rs`.
