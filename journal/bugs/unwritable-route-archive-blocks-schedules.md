# An unwritable route archive held back schedules

**Found by** an independent test of [the route archive](trimmed-audit-log-hides-recordings.md).

**Symptom.** With a full audit log and a read-only `route-archive`, a due schedule stayed pending.

**Cause.** The copy's result was part of the audit archive's status, for which scheduled runs wait.

**Fix.** Its failure is logged, and changes nothing else.

**Cost and limits.** The cluster's status does not show that failure. The node tries again each second.

**Tests.** `schedules/unwritable-route-archive-blocks-schedules` in `testing/processes`, which failed before.
