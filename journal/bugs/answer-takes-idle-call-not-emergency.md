# `answer` took an idle call instead of an emergency

**Found by** an independent test of [the fix that caused it](second-headset-ends-call-in-use.md).

**Symptom.** A dispatcher's idle call stayed open, because both parties had two headsets. Her `answer` to an emergency went to the call's partner.

**Cause.** `answer` takes any call of the user first.

**Fix.** While the call is idle on this headset, `answer` tries an emergency first. A first attempt failed, because giving up the talk button restarted the idle timer.

**Tests.** `emergencies/answer-takes-idle-call-not-emergency` in `testing/processes`, which failed before.
