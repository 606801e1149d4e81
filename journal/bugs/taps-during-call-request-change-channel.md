# Three taps during a call's request changed the talk channel

**Found by** an independent test of the clients.

**Symptom.** A call waited for a majority, and its user pressed the talk button three times. That selected another crew, and cancelled the call with no cue.

**Cause.** A pending call has no channel, so the taps counted as those that select one when there is none.

**Fix.** A pending call counts as a talk channel.

**Tests.** `calls/taps-during-call-request-change-channel` in `testing/processes`, which failed before.
