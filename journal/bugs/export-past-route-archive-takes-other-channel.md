# An export that ended after the newest copy took another channel

**Found by** an independent test of [the route archive](trimmed-audit-log-hides-recordings.md).

**Symptom.** An interval began before the audit log, and ended after the newest copy. No copy was used.

**Cause.** One copy had to contain the interval's end.

**Fix.** [Each overlapping copy](damaged-route-archive-refuses-exports.md) counts.

**Tests.** `the_route_archive_has_the_routes_that_the_log_has_dropped`, with an interval across all copies.
