# An unenrolled relay kept a removal from taking effect

**Found by** an independent test of [the fix for removals](node-removal-in-effect-early.md). `node remove --wait` exited with 5.

**Cause.** The effect waited for every listed relay.

**Fix.** It omits those that have never enrolled, for every change.

**Test.** `testing/processes/cases/nodes/unenrolled-relay-blocks-node-removal.py`.
