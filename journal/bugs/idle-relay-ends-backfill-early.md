# An idle relay ended the copy to a new disk early

**Found by** an independent test of the [copy to a new recorder disk](replaced-recorders-lose-recordings.md).

**Symptom.** At a site with three relays, the new disk missed speech that two of them still held for the partner.

**Cause.** One relay that the partner heard vouched for the others of its site.

**Fix.** One relay no longer vouches for the others.

**Tests.** `recorders/idle-relay-ends-backfill-early` in `testing/processes`.
