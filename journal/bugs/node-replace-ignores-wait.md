# `node replace` ignored `--wait`

**Found by** an independent test of [the fix for removals](node-removal-in-effect-early.md). It exited with 0 while a cut-off
relay still trusted the old node.

**Cause.** The command never read the effect.

**Fix.** It prints the token, and then waits as other changes do.

**Test.** `testing/processes/cases/nodes/node-replace-ignores-wait.py`.
