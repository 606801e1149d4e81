# An unenrolled relay blocked the copy to a new disk

**Found by** an independent test of the [copy to a new recorder disk](replaced-recorders-lose-recordings.md).

**Symptom.** A new disk copied nothing while a relay was listed but not yet enrolled.

**Cause.** The partner waited for that relay's backlog, which cannot exist.

**Fix.** It does not wait for such a relay.

**Tests.** `recorders/unenrolled-relay-blocks-backfill` in `testing/processes`.
