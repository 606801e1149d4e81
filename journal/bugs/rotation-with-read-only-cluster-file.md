# `ca rotate` reported that nothing had changed, after it began a rotation

**Found by** an independent test of the operator's tools. With a read-only `cluster.json`, it exited with 1 and left two CAs
trusted.

**Cause.** The file was first written after the phase had committed.

**Fix.** Each phase first rewrites the file, so the command fails before any change.

**Test.** `rotation-with-read-only-cluster-file` in `testing/processes`.
