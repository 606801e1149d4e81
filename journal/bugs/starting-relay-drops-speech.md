# A starting relay passed no frames between its workers

**Found by** an independent test of the latest fixes.

**Symptom.** With four workers and another site down, a failover to a restarted relay lost 1.2 s or more of speech.

**Cause.** The fix of [return-from-fallback-cues-no-listeners](return-from-fallback-cues-no-listeners.md) skipped the loop over
the listeners, which also collects their workers.

**Fix.** Only the report is skipped.

**Cost and limits.** None.

**Tests.** The case of this name.
