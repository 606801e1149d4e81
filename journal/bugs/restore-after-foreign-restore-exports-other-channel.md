# Speech under another cluster's backup was exported as another channel's

**Found by** an independent test of [the fix for foreign restores](foreign-restore-exports-other-channel.md).

**Symptom.** After this cluster's own backup was restored again, speech from between the two restores had the wrong channel.

**Cause.** That speech has the other cluster's ids, which were resolved with this cluster's audit log.

**Fix.** Those lineages are not resolved with it.

**Tests.** `exports/restore-after-foreign-restore-exports-other-channel` in `testing/processes`.
