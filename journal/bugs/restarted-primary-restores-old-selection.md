# One relay's restart restored a selection that a crash had outdated

**Found by** an independent test of the latest headset fixes.

**Symptom.** The headset talked on its previous channel, although its standby knew of the lost selection.

**Cause.** Only a relay that attached before the first view could discard the selection.

**Fix.** One that attaches within 3 s of the first can too, unless a channel was selected or the holder has changed since.

**Cost and limits.** Speech before the standby attaches still goes to the previous channel.

**Tests.** `either_relay_reveals_a_lost_selection` in `crates/headset/tests/engine/talk.rs`.
