# An idle headset ended the call that its user continued on another

**Found by** an independent test of the clients.

**Symptom.** A user answered a call on one headset and took it on another. After 30 s of her speech the first one hung up, and her open microphone went to her crew.

**Cause.** A headset does not hear its user's other headset, so it took the call for idle.

**Fix.** If the user has several headsets, an idle one only gives up the call's talk button, with the cue. The other party's headset still ends the call after 30 s.

**Cost and limits.** If both parties have several headsets, or the other one is off, an idle call stays open until the leader ends it after 90 s.

**Tests.** `an_idle_headset_does_not_end_the_call_that_its_user_continues_on_another` in `crates/headset/tests/engine/calls.rs`, which failed before.
