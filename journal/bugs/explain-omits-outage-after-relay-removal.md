# `explain` omitted a link outage within 30 s before a relay's removal

**Found by** reading. The listener had been out of reach.

**Cause.** One topology was used for the whole window, so the removed relay's missing records made presence unknown.

**Fix.** Each topology applies for its own interval, as in a timeline.

**Test.** `timeline/explain-omits-outage-after-relay-removal` in `testing/processes`.
