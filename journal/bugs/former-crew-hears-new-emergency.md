# A former crew member got a new emergency

**Found by** an independent test of the core on real processes.

**Symptom.** After a move was in effect, a cut-off standby relay sent the alert to the sender's former crew.

**Cause.** That relay still used its older routes for attached headsets.

**Fix.** That of [lagging-standby-never-requests-rights](lagging-standby-never-requests-rights.md).

**Tests.** That file's test covers the cause; the emergency has no test of its own.
