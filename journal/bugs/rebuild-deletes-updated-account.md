# A rebuild deleted an edited account

**Found by** an independent test of backup and restore. An account whose sites had changed after the backup was gone.

**Cause.** The relays' list could only say that the old record was no longer valid.

**Fix.** The account gets its current rights; see [rebuild-revives-recording-right](rebuild-revives-recording-right.md). If its
password changed, no password matches until an admin sets one, and the administration log says so.

`each_kind_of_revocation_survives_a_rollback` expected such an account to be absent. It now counts the accounts that have a
password, and also requires the same names as before the rollback.

**Test.** `a_rollback_keeps_the_edits_of_accounts_and_tokens` in `crates/control/src/state/restore_tests.rs`.
