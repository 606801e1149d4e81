# An answer that timed out was never repeated

**Found by** a review of the code. After an outage of over 3 s at the answer, the caller stayed in `calling`, and the callee's
other headsets kept ringing.

**Cause.** Only sign-outs and hang-ups were requested again.

**Fix.** A headset that has its talk button in an unanswered call to its user repeats the answer.

**Test.** `an_answer_that_timed_out_reaches_the_caller_after_the_outage` in `crates/headset/tests/engine/calls.rs`.
