# After a restore, audit search omitted changes and `explain` said "not routed"

**Found by** an independent test of the operator's tools. The restore had undone a removal or a rename.

**Cause.** The audit log keeps undone changes, and the history of names knew no restores.

**Fix.** At each restore, every user and channel gets the name that it had at the backup's revision.

**Test.** `backups/restore-breaks-name-history` in `testing/processes`.
