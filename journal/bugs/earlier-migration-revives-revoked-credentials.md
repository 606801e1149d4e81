# After a migration, the repair of a mistaken restore revived revoked credentials

**Found by** an independent test of [an earlier fix](advised-restore-revives-lost-badge.md), which widened it to clusters with only a badge.

**Symptom.** A cluster with one test user restored its predecessor's backup. After a later mistaken restore and its repair, a revoked headset
connected, and a replaced badge signed in.

**Cause.** The state had one record of displaced credentials, which the migration took for good.

**Fix.** Each foreign restore adds a record, and a repair takes the oldest that covers its backup.

**Cost and limits.** Up to four copies of the routes in the state. After five foreign restores in a row, the first record is gone.

**Tests.** `a_repair_after_an_earlier_migration_revives_no_revoked_credential`, and the expected failure
`a_repair_after_five_foreign_restores_revives_no_replaced_badge`. Any bound on the copies has such a case.
