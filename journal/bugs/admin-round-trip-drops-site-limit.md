# A period as admin removed a site limit

**Found by** an independent test of access rights. The account returned as dispatcher of all sites.

**Cause.** Only a viewer had to state sites on becoming a dispatcher.

**Fix.** An admin must too.

**Cost.** A script that makes an admin a dispatcher needs `--site` or `--all-sites`.

**Test.** `an_admin_becomes_a_dispatcher_only_with_stated_sites` in `crates/control/src/state/restore_tests.rs`.
