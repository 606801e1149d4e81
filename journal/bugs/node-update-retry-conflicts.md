# A retry of `node update` was a conflict, although it had applied

**Found by** an independent test of the operator's tools. It followed a move from a DNS name to an IP address.

**Cause.** The operation that clears the name depended on the node's present status, which the first run had changed.

**Fix.** The command looks its key up in the audit log, and repeats what the first run sent. 

**Test.** `node-update-retry-conflicts` in `testing/processes`.
