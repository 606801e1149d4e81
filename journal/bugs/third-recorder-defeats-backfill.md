# A third recorder defeated the copy to a new disk

**Found by** an independent test of the [copy to a new recorder disk](replaced-recorders-lose-recordings.md).

**Symptom.** Replacing two of three recorders in turn lost the older speech.

**Cause.** A new disk copied from only one recorder, which need not hold that speech.

**Fix.** It asks each partner.

**Tests.** `recorders/third-recorder-defeats-backfill` in `testing/processes`.
