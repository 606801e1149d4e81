# A foreign restore that an unreleased build logged replays differently

**Found by** an independent test of the restore fixes.

**Symptom.** A cluster on `8abe58b` restored another cluster's backup. A later build replays that log entry with a different result.

**Cause.** The [rules for such a restore](foreign-restore-loses-headsets.md) changed after `8abe58b`, and both builds write
[rules version 3](rules-version.md).

**Verdict: not fixed, and no release is affected.** 0.2.0 writes version 2, whose rules are unchanged, and `8abe58b` was never released.
A version for each unreleased commit would keep those commits' bugs in the code for good. The changelog says how to leave such a build.

**Test.** `a_restore_entry_of_rules_version_2_keeps_the_backups_version` covers the released rules.
