# A dead recorder blocked the copy from a healthy one

**Found by** an independent test of the [copy to a new recorder disk](replaced-recorders-lose-recordings.md).

**Symptom.** A new disk copied nothing while a recorder at another site was down.

**Cause.** It waited for each partner in a fixed order.

**Fix.** A partner that does not answer no longer holds back the others.

**Tests.** `recorders/dead-partner-blocks-backfill` in `testing/processes`.
