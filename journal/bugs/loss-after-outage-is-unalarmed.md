# A loss just after a line's outage gets no alarm at another site

**Found by** an independent test of [an earlier fix](ended-fallback-hides-lost-joiner.md).

**Symptom.** Within a minute of a fallback's end, a worker lost Wi-Fi up to 1.5 s after a line had returned, and joined a lift. The other site's member got no alarm in 4 of 6 runs.

**Cause.** By reading: a report within 3 s of a trunk's return is taken for a queued one, and is not repeated.

**Fix.** A report is outdated only by a close from at most 3 s before the reporter's outage. An earlier close says nothing about a silence in it.

**Cost and limits.** A loss is still missed if a fallback ends within those 3 s, or during the outage.

**Tests.** `alarms/loss-after-outage-is-unalarmed`, an expected failure before.
