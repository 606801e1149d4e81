# The retry of an applied roster timed out on a full audit log

**Found by** an independent test of [the fix that caused it](roster-retry-hides-skipped-rows.md).

**Symptom.** With 260,000 moves in the log, each retry after 35 s exited with 4.

**Cause.** Deriving the skipped rows replayed the whole log twice.

**Fix.** It starts only from a cached base. Without one, the list is null, and `ctl` says that rows may have been skipped.

**Tests.** The tester's script passes. It takes too long for CI, so no test there covers the time.
