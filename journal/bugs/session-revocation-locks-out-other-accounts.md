# Ending one account's sessions ended all on a cut-off node

**Found by** an independent test of [the fix for revoked tokens](revoked-token-acknowledges-emergency.md). Another dispatcher saw
no emergencies there.

**Cause.** The version's digest named no account, so its adoption had to end every session.

**Fix.** The digest identifies the account. The entry says so in a new field, so stored entries replay as before.

**Limit.** Before rules version 3, or after 16,384 unseen versions, everyone must still sign in again on that node.

**Test.** `testing/processes/cases/access/session-revocation-locks-out-other-accounts.py`.
