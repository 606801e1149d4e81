# After `answer` on a second headset, its status lacked the call

**Found by** an independent test of the clients.

**Symptom.** A user answered an active call on a second headset. Speech went to the call, but the status had no talk channel.

**Cause.** `answer_call` refreshed the routes only for a ringing call.

**Fix.** It refreshes them in both cases.

**Tests.** `calls/answer-on-second-headset-keeps-old-status` in `testing/processes`, which failed before.
