# A rebuild revived a token's recording right

**Found by** an independent test of backup and restore. After `--restore-disk`, the token exported audio again.

**Cause.** The relays' credential list identified a token by its secret alone.

**Fix.** The list, which is signed with the routes, also has the rights of each account and token that was edited. An adoption
applies them.

Changing the token's digest was rejected: adopting a list of the previous release would delete tokens.

**Cost.** Relays hold the role and site ids of edited accounts, under a digest of the name. An edit from before the upgrade is not
in the list.

**Test.** `a_rollback_keeps_the_edits_of_accounts_and_tokens` in `crates/control/src/state/restore_tests.rs`.
