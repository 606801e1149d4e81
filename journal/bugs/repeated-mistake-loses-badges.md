# After a repeated mistaken restore, a repair with no option loses the badges

**Found by** an independent test of [the fix that caused it](later-restore-revives-removed-users-badge.md).

**Symptom.** A foreign backup was restored twice. The own backup was restored without `--revive-removed-users`, and then with it. A user had no badge.

**Cause.** The second restore is not marked as foreign, so it counts as a repair.

**Fix.** Each record of displaced credentials has a stored flag, which the restore of a backup that is no ancestor sets. Only then does the last restore count as a repair.
The flag is a new field that only a cluster with a foreign restore writes.

**Tests.** `backups/repeated-mistake-loses-badges`, an expected failure before.
