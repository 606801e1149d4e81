# A restore locked pooled devices

**Found by** an independent test of the clients. Each device whose holder signed in after the backup fell silent until a new
badge.

**Cause.** A restore continued from the backup's version, and stamped each holding with it. A headset takes a lower stamp for an
earlier holder, and a higher one for an operator's sign-in.

**Fix.** Under rules version 3, a restore takes the version after the greater of both histories. A holding keeps its stamp unless
the restore ends it. Headsets are unchanged.

Keeping the stamps alone was rejected: they would exceed the current version, so the holder's next sign-in would conflict.

**Cost.** Versions no longer return to the backup's. `restore_starts_a_lineage_and_keeps_the_running_nodes` expects the new
number.

**Test.** `a_restore_changes_the_version_of_a_holding_only_if_it_ends_the_holding` in `crates/control/src/state/restore_tests.rs`.
