# A mute in a cut-off lift needed no confirmation

**Found by** an independent check of clients' records against the promises.

**Symptom.** One of the lift's two members was a visiting dispatcher. After 15 s of the cut, the other's mute got 200, not 428.

**Cause.** That of [the early "in effect"](discovery-makes-join-in-effect.md): she no longer counted as last heard by an unreachable relay.

**Fix.** The same.

**Tests.** `changes/discovery-skips-confirmation` in `testing/processes`, which failed before.
