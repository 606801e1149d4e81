# One damaged copy of the audit log refused the exports of its time

**Found by** an independent test of [the route archive](trimmed-audit-log-hides-recordings.md).

**Symptom.** After a bit flip in one file, that node refused exports of its time, although the next copy overlapped it.

**Cause.** A query read only one copy.

**Fix.** It reads each copy that overlaps its interval, newest first, until one has the interval's start.

**Cost and limits.** If no intact copy has the start, the node still refuses, and names the file. Its log alone could give another channel's speech, and `ctl` asks the next node.

**Tests.** `the_route_archive_has_the_routes_that_the_log_has_dropped`, which damages each copy in turn.
