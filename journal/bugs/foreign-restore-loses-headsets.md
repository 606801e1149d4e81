# After a mistaken restore, the own backup did not bring headsets back

**Found by** a tester's reading of the code. After another cluster's backup, `--revive-removed-users` gave no headset to a user
whose id that backup had, and gave the others their revoked ones.

**Cause.** The first restore replaced the audit log, which shows the headsets at a user's removal.

**Fix.** Such a restore stores the headsets that it removes, and that option revives exactly those.

**First attempt.** It matched by lineage number and user id. An independent test repeated the foreign restore with the option, and Anna's
headset became Carl's (`testing/processes/cases/backups/repeated-restore-gives-headset-to-other-user.py`). The backup must now be this
cluster's, and the user must have the same number or name.

**Cost.** The state keeps a copy of the replaced routes until then.

**Limit.** Audit records after the own backup do not return. [Badges do](advised-restore-revives-lost-badge.md).

**Test.** `own_backup_revives_exactly_the_headsets_that_a_foreign_restore_removed`.
