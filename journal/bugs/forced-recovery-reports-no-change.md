# `ctl recover --confirm` exited with 1 after it had recovered the cluster

**Found by** an independent test of the core. A line between two of three sites was cut.

**Cause.** The excluded node discarded its log with its tokens, and its rejection ended the command.

**Fix.** A rejection is ignored once another node accepts changes. Until then it still ends the command, because the rejecting
node may be the one that has a majority.

**Test.** `forced-recovery-reports-no-change` in `testing/processes`.
