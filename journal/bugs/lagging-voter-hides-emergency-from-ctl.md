# With no majority, `ctl alert list` was refused although a node served it

**Found by** an independent test of the fixes to recovery. 5 of 16 listings failed after a power cut.

**Cause.** The fallback could select the node that had just refused, until the deadline.

**Fix.** It prefers a node that has not refused.

**Test.** `lagging-voter-hides-emergency-from-ctl` in `testing/processes`.
