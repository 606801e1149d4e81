# A restore did not size the sites

**Found by** an independent test of the operator's tools.

**Symptom.** After the restore of 5,000 users, two of a site's five relays stayed spares.

**Cause.** Only a delta sized sites, and a restore keeps the running topology.

**Fix.** From rules version 3, a restore sizes them too.

**Tests.** `a_restore_sizes_the_sites` in `crates/control/src/state/tests.rs`, which failed before.
