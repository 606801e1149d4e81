# A new disk missed speech that relays still held for its partner

**Found by** an independent test of the [copy to a new recorder disk](replaced-recorders-lose-recordings.md).

**Symptom.** That speech kept one copy, although the copy had ended.

**Cause.** The partner answered before relays had delivered its backlog.

**Fix.** A partner answers only once it has that backlog.

**Tests.** `recorders/backfill-misses-partner-backlog` in `testing/processes`.
