# A roster's key applies twice in a rolling upgrade

**Found by** an independent test of the upgrade from 0.2.0.

**Symptom.** An upgraded node applied a roster. Its retry reached a node of 0.2.0, applied again, and reverted a move made in between.

**Cause.** 0.2.0 looks up the key with the file's digest appended, and [this build stores it without](roster-retry-applies-again.md).

**Fix.** Open; none was built. Storing the earlier form until all control nodes are upgraded would bring that bug back for the same time. The upgrade steps now say to apply no roster meanwhile.

**Tests.** None in CI, which has no build of 0.2.0.
