# A talker in a continued call that the other party left got no cue

**Found by** an independent test of the latest fixes. It needs a hang-up out of coverage, a restart, a continuation and no
majority.

**Cause.** The frame's channel is compared with the call's old id.

**Fix.** None yet.

**Test.** `left-continued-call-gives-no-cue`, an expected failure.
