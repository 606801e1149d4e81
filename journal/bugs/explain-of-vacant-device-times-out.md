# `explain` for a vacant device timed out on a full audit log

**Found by** an independent test of [the fix that caused it](explain-denies-burst-of-vacant-device.md).

**Symptom.** It took 6 to 7 s, not 1.3 s.

**Cause.** Each burst's holder came from two replays of the whole log.

**Fix.** `RouteWindow` notes the holders in the walk that it already makes.

**Tests.** The tester's script passes. No test in CI covers the time.
