# A loss just after a line's outage gets no alarm at another site

**Found by** an independent test of [an earlier fix](ended-fallback-hides-lost-joiner.md).

**Symptom.** Within a minute of a fallback's end, a worker lost Wi-Fi up to 1.5 s after a line had returned, and joined a lift. The other site's member got no alarm in 4 of 6 runs.

**Cause.** By reading: a report within 3 s of a trunk's return is taken for a queued one, and is not repeated.

**Fix.** Open; none was built. Forgetting the close of a user who is still reachable some seconds later may end it.

**Tests.** The expected failure `history/loss-after-outage-is-unalarmed`.
