# After a repeated mistaken restore, a repair with no option loses the badges

**Found by** an independent test of [the fix that caused it](later-restore-revives-removed-users-badge.md).

**Symptom.** A foreign backup was restored twice. The own backup was restored without `--revive-removed-users`, and then with it. A user had no badge.

**Cause.** The second restore is not marked as foreign, so it counts as a repair.

**Fix.** Open; none was built. It needs a stored flag in the record of displaced credentials. The earlier fix stays, because a removed user's working badge is worse than a badge that must be assigned again.

**Tests.** The expected failure `evidence/repeated-mistake-loses-badges`.
