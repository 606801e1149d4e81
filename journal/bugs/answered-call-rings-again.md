# A call that was answered with no majority rang again

**Found by** an independent test of [the fix that caused it](second-headset-ends-call-in-use.md).

**Symptom.** A user with two headsets answered with no majority. After 30 s of silence, the call rang again.

**Cause.** The call was active only while it had the talk button, and the idle headset gave that up without a hang-up.

**Fix.** Only a call whose answer is committed stays open.

**Tests.** `calls/answered-call-rings-again` in `testing/processes`, which failed before.
