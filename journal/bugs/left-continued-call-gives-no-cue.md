# A talker in a continued call that the other party left got no cue

**Found by** an independent test of the latest fixes.

**Symptom.** After a hang-up out of coverage, a restart and a continuation, with no majority, the talker was not heard and got no
cue.

**Cause.** The frame's channel was compared with the call's old id.

**Fix.** One function names the call that the headset hides, for its routes and for the notice.

**Cost and limits.** None.

**Tests.** `a_continued_call_stays_hung_up_after_a_restart_without_a_majority` in `crates/headset/tests/engine/calls.rs`; the case
`left-continued-call-gives-no-cue`.
