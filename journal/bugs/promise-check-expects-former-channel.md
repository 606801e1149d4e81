# The promise check expected a former talk channel

**Found by** a run of `tools.promise_check` with seed 31001.

**Symptom.** A talker was moved from A to B, talked, joined A again, and left B. The headset selected nothing, with its cue. `check_selection` expected A, and reported 21 violations.

**Cause.** Its model predates [selection-falls-to-held-channel](selection-falls-to-held-channel.md). Promise 7 lets only the talker select a channel that the talker already had, so the headset was right.

**Fix.** The model drops the fallback when the talker has it beside the selected channel, or talks on another. It still demands one exact channel at each event.

**Tests.** The same history has no violation now, and the check still detects its mutation.
