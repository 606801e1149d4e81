# After a repaired mistake, a restore revived a removed user's badge

**Found by** an independent test of [an earlier fix](second-repair-omits-badges.md).

**Symptom.** Another cluster's backup was restored, and then an own one. A user was removed. The restore of a newer own backup, with no option, let that user's badge sign in.

**Cause.** The record of displaced badges outlives the repair, so each missing user counted as displaced.

**Fix.** Without `--revive-removed-users`, displaced badges return only if the last restore was a foreign one.

**Cost and limits.** A user whom only the newer backup has needs that option for the badge.

**Tests.** `backups/later-restore-revives-removed-users-badge`.
