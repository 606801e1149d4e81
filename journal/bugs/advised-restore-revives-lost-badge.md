# The repair of a mistaken restore revived a replaced badge

**Found by** an independent test of backup and restore.

**Symptom.** After a restore of another cluster's backup, and then of the own one, a badge that was replaced after that backup signed in
again, and its replacement did not.

**Cause.** The first restore [kept the headsets that it removed](foreign-restore-loses-headsets.md), but not the badges, so the second took the backup's.

**Fix.** It keeps the badge hashes too. The own backup's restore gives each user the badge of that time. It had
[two](earlier-migration-revives-revoked-credentials.md) [gaps](second-repair-omits-badges.md).

**Cost and limits.** One more copy of the hashes in the state. A foreign restore under 0.2.0 kept none.

**Test.** `a_mistaken_restore_and_its_repair_revive_no_replaced_badge`.
